# An owner without message objects

## Problem

On `peer-wide` at 100,000 tasks/s, the owners of a7faaf5 took 17.8 of the servers' 66 µs per task. [Tuning](owner-cost.md) had not moved
that. A task's request, rows, results and hand-out were Protobuf messages with builders, strings and map entries, and most of them
were touched again after a read or a commit, when they had left the processor's cache.

## Method

*Loop* is one owner with 8 shards in one thread, without sockets. A stub store answers every read with "absent" and confirms every commit one step
later. Each step passes one frame with a batch of enqueues of 256 B over a million ordering keys, the completions of the previous hand-outs, and a
pull. The figures are the thread's CPU time per task, as the minimum and the median of rounds of 40,000 tasks. **The machine had other load,** so
only large differences count. [The cluster's figures](flat-path-measurements.md) are from an idle machine.

## Changes

| Change | Batch | Before (µs; minimum, median) | After | Allocation per task |
|---|---|---|---|---|
| No message objects (8a5824e5) | 300 | 7.12, 9.55 | 4.38, 6.22 | 11.5 kB, then 4.8 kB |
| Preloading; median of three simultaneous runs | 300 | 5.02, 7.28 | 5.25, 6.90 | Unchanged |
| | 1,500 | 11.64, 13.09 | 10.73, 11.87 | Unchanged |

The first change has five parts, which were not measured separately:

- `CallDecoder` reads enqueues and plain completions in place. Every other request, and an enqueue's rare fields, still go to the generated parsers, so a new field works without a change here.
- A task's keys and body stay the bytes that arrived. They are never decoded to strings and encoded again.
- `RowTable` finds tasks and ordering keys by their 128-bit digest, with open addressing. `SortedEntries` replaces the tree sets of the index windows.
- Rows and index entries are encoded by hand. The stored formats are unchanged: the loop writes 806 bytes per task before and after.
- Results and hand-outs are encoded into one buffer per commit when they are decided, and `CommitOutput` releases them by offset.

**Preloading** reads one field of each object of the next 32 tasks in a short loop, so that their cache misses overlap. It runs where a batch resumes:
after a read, after a commit, and for the completions of a frame. It gained 9% with large batches, and nothing beyond the noise with small ones.

## What is not flat

The plan was to keep tasks in slots of primitive arrays. They are still objects: a `TaskRow` with its record, and a `KeyRow`. One `ShardCall`, one
`PendingHandOut` and, during the read of a new task key, the `EnqueueOperation` survive a wait. Slots would have meant rewriting every
operation at once, while this step kept `TaskLifecycle` and the simulation's checks as they were. **No slot version was built, so its gain is unknown.**

Of the remaining 4.8 kB per task, about 1.9 kB are three copies: the frame to the gateway, the commit's mutations and the body. Two SHA-256 digests
of keys and one of the content take 0.7 µs. The rest of the profile is flat: no method has over 8% of the time.

A new task key still waits for one read, which all keys of a batch share. A filter of task keys at the owner has not been built.

## Wrong guesses

- That a profile of a cluster on the shared machine would do. With other load, the nodes were still compiling after 20 s, and the run measured its own backlog.
- That the hottest line was slow code. `RowDigest.equals` and `TaskRow.getState` led the profile only because they are the first reads of an object after a wait.
