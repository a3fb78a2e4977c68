# Chunks that fit the cache

## Problem

An owner took a whole frame through one stage after the other: it decoded all calls, decided them, leased the tasks at the end of its iteration, and encoded the rows when the
store request left. [Its loop](flat-owner.md) had taken 5 µs per task with batches of 300, and 11 µs with 1,500. So an owner that had fallen behind became slower.

## Method

Two clusters of one broker and one store node ran `peer-wide` at 60,000 tasks/s at the same time, on three cores each, so that both had the same noise from other load. The figures
are the owner thread's CPU time per task in the last 20 s, from one such pair per row. Equal settings in different pairs took between 7.3 and 9.3 µs, so compare only within a row.

| Change | Without (µs) | With (µs) | Kept |
|---|---|---|---|
| Chunks of 128 calls, each decoded, decided, leased and, if its shard's batch is large, encoded | 10.4 | 9.3 | Yes |
| The JVM's default limits on inlining | 8.7 | 7.9 | No: compiling takes twice the CPU |
| Forced inlining of `FieldReader`, `FieldWriter` and `Preloader`, against the default limits | 7.3 | 7.5 | Yes: the same gain for a third of the compiler's time |
| Compact object headers and conditional card marks | 8.1 | 8.2 | No |

The chunks' commit also reads the slots of the row tables ahead. That part was not timed alone.

A thread's batch interval now rises to 4 ms instead of 1.5 ms. On 12 idle cores, 220,000 tasks/s then took 30 instead of 40 µs per task, and the median dispatch 14 instead of 12 ms. These are single runs,
and the host took CPU from the second.

## What failed

- **In a saturated cluster the chunks showed no gain:** the owners took 11.4 µs with them and 11.2 without, in one run each at 360,000 offered tasks/s. The store's leader was the limit there.
- **A window of 16 pages of ready tasks** instead of 2 was meant to keep the backlog of a stall out of the store's reads. At 430,000 offered tasks/s the cluster completed 331,000 with it and 344,000 without. It was removed.
- **Wrong guess: that most of the owner's cost is per iteration.** A fit of two rates gave 4.9 µs per task plus 0.39 ms per iteration. Batches of three times the size then cost the same per task.
