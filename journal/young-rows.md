# Young rows

They were later [removed](store-throughput.md#young-rows).

## Problem

A task has nine mutations, and seven of them cancel within about 20 ms. Each replica still indexed all nine in buffers of up to 64 MiB, and its writer then selected the two that remain.
At 170,000 tasks/s, apply took 3.0 µs per task over three replicas, the selection 2.5, and the group loops 7.6. The goal for their sum was 4 µs. **It is missed: they take 8 to 10 µs**, and the last section says why.

All figures are µs per task, summed over three replicas. They come from `StoreLoadBenchmark`, which drives three store processes without brokers, or from its prototype. It reads one key per 100 tasks, as an owner with filters does.
Unless a table says otherwise, the processes had 6 cores of a machine with a load average of 40 to 110, on which equal builds differ by 10%.

## Options

| Option | Gain | Cost |
|---|---|---|
| Journal rows: the owner writes one row per commit, and a task's rows only after a second | 3 to 4 µs (estimate; the first study measured 5 to 6.5 with the old archive) | Listings, the owner's own scans, backups, moves and the checkers must see the journal, or force it out. A takeover replays it |
| The owner marks a mutation as short-lived, and the store skips it until a read needs it | 1.5 µs (estimate) | A wrong mark loses a row. Every flush of the state must still apply the open window |
| The leader tells the followers which mutations were replaced | 1.5 µs (estimate) | Whether a delete is needed depends on what each replica has written |
| **Each replica cancels in a small table** | About 1.5 µs (measured below) | None outside the store |

Journal rows gain more CPU. The table was chosen because it changes no stored format and nothing that a reader sees, so the existing model test checks all of it. The owner's rows were also being rewritten at the same time.

## Design

`YoungRows` copies each commit into a ring, and a hash table per shard refers to its puts that are still the latest of their keys. Archived puts pass straight to the buffers.

- A delete removes its put from the table. It goes on to the buffers only if a filter says that they or RocksDB may hold an older put.
- A row is promoted to the buffers when the ring or a limit displaces it, and at the end of each range, because the log before that point may then be truncated.
- A read copies the young rows that it needs under the table's monitor, and treats them as the newest buffer.
- `YoungBypass` switches the tables off for eight ranges after one in which a third of the puts were displaced.

A buffer now holds little but archived rows. So each archive segment has about three times as many tasks, and a scan passes no tombstones of finished tasks.

## Each change's gain

The same build with the tables on and off, one group, two runs each, before the bypass existed:

| Load | Tables | Apply | Writer | Archive merges |
|---|---|---|---|---|
| 200,000 tasks/s that live 20 ms | Off | 3.2, 3.1 | 2.5, 2.4 | 1.5, 1.3 |
| | On | 3.8, 3.5 | 1.3, 1.5 | Under 0.1 |
| 150,000 tasks/s that live 500 ms | Off | 2.8, 2.8 | 3.7, 3.8 | 0.3, 0.3 |
| | On | **6.7, 5.9** | 3.7, 3.4 | 0.4, 0.2 |
| A backlog that grows by 80,000 tasks/s | Off | 1.7, 1.7 | 12.1, 12.2 | Not comparable |
| | On | **4.4, 4.5** | 12.7, 11.8 | |

Merges come in bursts, and these windows had 6 s. With the later bound on a range's delay, which makes segments smaller, they averaged about 0.4 µs with the tables. At 30,000 tasks/s the median commit took 0.9 and 1.1 ms with the tables and 0.8 ms without, and its p99 5.1 and 8.5 ms against 5.0 and 6.8 ms.
That is within this machine's noise. `reference` was not timed with this change alone.

| Later change | Before | After |
|---|---|---|
| Prefetches in loops of their own | Apply 4.8 | 4.2 |
| Key filters that start at 128 KiB instead of 2 MiB, and a smaller filter of buffered puts | Their probes 0.88 | 0.40 |
| Parsing without a reader object, and keys compared without a loop (one replica, no log) | 0.72 to 0.81 | 0.52 to 0.70 |
| The bypass, with tasks that live 500 ms; with a backlog (one run, load average 170) | Apply 6.3; 4.4 | 4.3; 2.9 |
| A free page before the ring's oldest record, so that dead commits are not parsed again | 0.6 in a cluster at 30,000 tasks/s | Not timed |

**Long-lived rows therefore still cost up to 1.5 µs more than without the tables.**

## Result on an idle machine

Three alternating runs on 12 cores, of 3 or 4 s per rate. "After" is commit 76a3f887, with the [log's encoding](log-encoding.md) and the archive's changes, which explain much of the writer's gain. The first run before had a contended host.

| | Tasks/s | Loops and log | Apply | Writer and merges | All threads without JIT |
|---|---|---|---|---|---|
| One group, before | 185,000, 289,000, 337,000 | 7.5, 5.7, 5.0 | 3.5, 2.9, 2.5 | 7.2, 6.2, 5.6 | 20.9, 15.8, 13.8 |
| One group, after | **All of 400,000** | 4.4, 4.3, 4.3 | 3.9, 3.8, 3.9 | 1.4, 1.2, 1.2 | 11.0, 10.6, 10.8 |
| Three groups, before | 378,000, 573,000, 592,000 | 7.2, 5.6, 5.4 | 3.4, 3.0, 2.8 | 10.6, 7.5, 6.7 | 23.3, 16.7, 15.5 |
| Three groups, after | 602,000, 605,000, 594,000 | 5.1, 5.2, 5.1 | 4.5, 4.6, 4.4 | 2.2, 2.2, 2.3 | 13.0, 13.1, 13.2 |

The busiest thread is the leader's loop, at 2.3 µs per task, so one group ends near 430,000 tasks/s.

**In the next 4 s at 600,000 tasks/s, every run fell behind:** to 335,000 and 535,000 tasks/s before, and to 429,000, 250,000 and 344,000 after. Two causes were found afterwards and removed, a growing log and full collections (see [the log](log-encoding.md#the-size-of-the-log)).
That rate was not run again, so the disk may be a third.

## Fault tests

`chaos --seconds 90` with store and broker faults passed with seed 7. Later, with seed 11 on cores that other load saturated, it **failed the limit of 32 s on a task's wait**, with 66 s.
Two further runs of that seed at the same time, with the tables on and off, failed alike (109 and 113 s). So the tables are not the cause. The likely one is the lack of CPU, which needs a run on an idle machine.

## What failed, and what remains

- **The guess that a table which fits the cache is cheap was wrong.** With tasks that live 1 ms, so that the tables are tiny, apply took 3.2 µs instead of 3.7. Parsing, hashing, probing and comparing take about 60 ns per mutation and replica
  even then, and the streams of commits evict the tables between entries. The tables only move the writer's work to apply; the gain is in the larger segments.
- Followers that apply every 100 ms instead of every 10 ms saved 0.1 and 0.5 µs, and would lengthen a failover. Not kept.
- Reusing the arrays of decompressed and uncompressed entries gained nothing in two pairs of runs.

What remains follows the number of mutations, about 0.5 µs each, and the bytes. Only the owner can lower either: with journal rows, or by omitting the row of an ordering key whose only task is leased, which a takeover could derive (two mutations of nine).
