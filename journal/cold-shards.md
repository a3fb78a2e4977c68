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

## Changes

| Change | Loop, µs per task: before; after |
|---|---|
| Preloading across shards, and the three small changes below | 35.3; 30.3 |

`CallPreloader` reads the shards, tasks and partitions of 32 calls in short loops. A store request does the same for all its commits before it encodes them, and again
before it releases them. Earlier, preloading covered only the rows of one commit, and most commits have one task.

- A commit no longer takes a pooled buffer for its output. Each message is copied to an array of its own, which lies beside its recipient.
- The lists of a commit's rows are created by its first change, instead of by the previous commit.
- A partition's record is encoded without a builder.
