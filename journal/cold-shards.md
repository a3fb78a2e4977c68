# Cold shards and partitions

## Problem

On `peak` at 100,000 tasks/s, a task cost its owner 37 µs, against 10 µs on four queues. The code is the same. But a shard gets a request about every 5 ms and most
partitions far less often, so their objects have left the processor's caches, and a miss took 160 to 330 ns. An enqueue or completion reads about 40 objects of its shard and
15 of its partition, one after the other. No method had over 2% of the profile.

## Method

The host had up to 15 cores of steal, so runs of real processes showed nothing. *Loop* is one broker with three gateways on a virtual clock and the in-memory store: 171 shards,
83,333 queues with a Zipf distribution, 33 enqueues per step of 2 ms, and handlers of 150 ms. That is the load of one owner thread in `peak`. It overwrites 1 MiB of the cache
before each step, and counts only the owner's thread CPU time. Two builds run in one JVM, in separate class loaders, and alternate at every step, so both meet the same noise.
It has no sockets, no waiting tasks and no store timeouts.

With 8 shards instead of 171, a task took 24.4 instead of 29.6 µs, and with 20 queues as well, 18.0. With three times the tasks per step, it took 23.8 instead of 30.0. So the shards,
the partitions and the small batches each cost about a fifth, which is why fewer shards alone had shown no gain. The figures of different runs differ by up to a half, with the host's load.

## Changes

| Change | Loop, µs per task: before; after |
|---|---|
| Preloading across shards, and the three small changes below | 35.3; 30.3 |
| Retained index rows, and no young objects in partitions | 26.0; 25.5 |
| The log of retired keys without lists, a copy of the digest in each row, and the last partition that was looked up | 24.7; 24.0 |
| A commit refers to the rows that it releases | 25.9; 25.8 |
| Preloading collects a request's objects without reading them, and only a completion preloads the log of retired keys | 24.8; 24.1 |

`CallPreloader` reads the shards, tasks and partitions of 32 calls in short loops. A store request does the same for all its commits before it encodes them, and again
before it releases them. Earlier, preloading covered only the rows of one commit, and most commits have one task.

- A commit no longer takes a pooled buffer for its output. Each message is copied to an array of its own, which lies beside its recipient.
- The lists of a commit's rows are created by its first change, instead of by the previous commit.
- A partition's record is encoded without a builder.

**The resident index.** A shard kept 128 idle partitions in the index that a takeover loads, and `peak` has 488 per shard. So a task of a rarely used queue put a row, and a sweep deleted it
some seconds later: 0.36 mutations per task in the loop, and up to 1.0 in a cluster. They outlived the store's buffers, and such a mutation costs the three replicas about 5 µs instead of 0.45.
Now a shard with fewer than 896 partitions leaves the row in place while the partition is cached, and the loop writes none. Its takeover scans all its partitions anyway, but now also parses the idle
ones, whose first tasks then need no reads. In the loop, the takeover of 171 shards took the owner 196 to 363 ms instead of 47 to 133, with the same scans. A larger shard behaves as before, because its takeover reads three rows for each row of the index.

| Option | Verdict |
|---|---|
| Keep all those partitions resident | Not built. Every survey would visit them. |
| No index row for a partition whose tasks are all combined | Not built. It needs no limit, but each completion would write the shard's totals, and the takeover would have to find partitions through tasks. |

**References in old partitions.** Two thirds of a young collection scanned the old generation's dirty cards, and a heap dump attributed most of them to partitions. Their totals are now
primitive fields, the sets of partitions have no entry objects, and the window of a small ready index exists only while it has a task, in a dense table (`ReadyWindows`).

**The scan for `ackWatermark`.** `GetQueue` scanned the body rows for the oldest unfinished task, at 50 to 90 µs in the store. The checker's samples made that 0.014 scans per task.
The owner now skips the scan if it has counted all unfinished tasks of the partition among the combined ones.

One later run of a sixth of `peak`, on 6 cores of a busy host and with a profiler, had no mutation of the resident index and no scan of bodies. A task took 1.2 commits, 6.5 mutations, 0.97 kB,
0.02 point reads and 0.012 scans, and 31 µs of its owner. That build also had other changes, and no run of real processes compares these changes alone.

## Costs and failures

**With four queues and 300 tasks per step, a task costs 6% more:** 7.1 µs before the first change, and 7.5 after it. Each message is copied once more, and cached objects are preloaded.
Skipping the shards and partitions that most calls of a chunk share gave back 0.1 µs.

With the [turns by age](turns-by-age.md) as well, `peer-wide` at 360,000 tasks/s cost its owners 10.6 to 11.2 µs per task, against 9.0 to 9.9 in 0.5.0. The loop with four queues of six partitions showed 6 to 11% more than the *baseline*, the build before the work on many queues.
About 3 points were the turns, 3 the copies of the messages, and the rest was preloading. These changes gave back 4 to 6 points:

- `PreloadBatch` reads a chunk's filter words and table slots after all their indexes are computed. The filter's reads fell from 5% of the profile to under 1%. This was the largest gain.
- A completion preloads the digests of its task and key. A look-up no longer reads them, so they had become misses.
- `CallPreloader` judges from 256 calls whether shards and partitions are cold. One chunk could not tell 24 shards from 171.
- Three smaller ones, each within the noise: the list of changed rows starts at its previous size, `TurnOrder` removes its first position without comparisons, and a message's preload does not wait for its array's length.

| Measurement, µs per task at the owner | Baseline | Before | After |
|---|---|---|---|
| Loop, four queues, handlers of 50 ms | 8.16 | 8.65 | 8.24 |
| Loop, four queues, immediate completions | 6.52 | 7.19 | 6.89 |
| Loop, `peak`, four runs | | 23.8 to 27.5 | 1.6% less to 2.3% more |
| Real processes on 6 cores, `peer-wide` at 60,000 tasks/s, one run each | 8.3 | | 8.5 |
| The same at 120,000 tasks/s, with two owner threads | 8.2 | | 7.9 |

So the loop still has 1 to 6% more than the baseline, and allocates 5.3 instead of 4.5 kB. The baseline has the fixes since 0.5.0, whose cost was not measured. The run at 360,000 tasks/s was not repeated. Its store readers had taken 0.8 to 0.9 µs per task instead of under 0.3.
That did not recur at the lower rates, where they took under 0.15 µs, and the baseline's up to 0.2. The two later changes of scans may have removed it, but its cause was not found.

| Attempt | Result |
|---|---|
| Forced inlining of the preloads, and of the row cache's small methods | 0.5% and 2% less; not kept |
| The JVM's default limits on inlining; compact object headers; conditional card marks; a longer or no prefetch of allocations | Each within 3%, in JVMs whose loops shared one core. **Wrong guess:** JVMs on different cores had shown 15% for the first. |
| A `PreloadBatch` for the slots of the rows that a commit releases | Within 1% on four queues; not kept |
| A completion finds its partition through its task, and lease buckets of 1,024 ms | No gain; not kept |
| No partition record for the creation and lease of a combined task | Not built. It would save 0.85 of 6.7 mutations, or about 1 µs in all, but a takeover would have to count tasks. |
| Holding a commit that has only completions | Not built. A typical shard gets 55 tasks/s, so merging two thirds of those commits would delay them by 10 ms. |

## What stands in the way

A task of `peak` writes 6.7 mutations in the loop: its combined row and that row's deletion, its retained row, its history entry, 1.7 partition records, 0.8 rows of key hashes, and 0.2 for large bodies.
It allocates 7.5 kB, as before, of which 2.8 kB are four copies of its payload. Preloading is now about a third of the owner's time, and no other method has over 2%. The same code takes 7 µs on cached
data. Halving the rest needs fewer objects per task and shard, such as slots in primitive arrays, or larger batches, which cost latency.
