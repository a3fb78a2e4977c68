# What a task costs its owner

## Problem

An owner's thread took 20 to 25 µs per task, and the same code took 8 µs in a loop without sockets. That ended `peer` at 115,000
tasks/s, and kept the owners 75% busy on `reference`. The profile was flat, and [earlier attempts](gateway-threads.md) had gained nothing.

## Roofline

A pointer chase on the 32-vCPU AMD EPYC VM, with other load on it, showed where the time goes:

| Working set | 1 MiB | 4 MiB | 16 MiB | 64 MiB | 512 MiB |
|---|---|---|---|---|---|
| Time per dependent load (ns) | 36 | 166 | 174 | 187 | 243 |

So only the 1 MiB L2 cache helps. A broker allocated 18 kB per task, which replaces that cache every 60 tasks. Each object that a task
keeps across a store round trip then costs about 170 ns to touch again, and 70 of them explain the gap. The number to reduce is
**objects touched after a wait**, more than instructions.

## Options

*Loop* is three brokers' gateways and owners in one thread without sockets, on a busy machine: the 2nd percentile of 20 ms windows,
for two copies of each variant that ran at the same time. *Cluster* is `peer` at 90,000 tasks/s on an idle VM.

| Change | Before | After | Kept |
|---|---|---|---|
| `-XX:AllocatePrefetchInstr=3`. Cluster: cores of the three owners | 2.38, 2.38 | 2.28, 2.25 | Yes |
| The same, dispatch p99 (ms) | 10.6, 11.0 | 9.9, 9.9 | |
| With it, a longer prefetch distance and compact object headers. Cluster: cores | 2.28, 2.25 | 2.26 | No |
| A mutable task record that writes its own fields, one reused row buffer, maps with primitive keys, and the request's ID in the owner's response. Loop: µs per task | 8.7, 8.8 | 8.3, 8.6 | Yes |
| The same, bytes allocated per task | 18,000 | 16,000 | |
| **Standing credits refilled in bulk.** Loop: µs per task | 8.1, 8.6 | 6.8, 7.2 | Yes |
| One reused array per thread for frames, and one check for unknown fields instead of two | | Not measured alone | Yes |

- **The prefetch instruction.** On AMD processors HotSpot prefetches new objects with `prefetchnta`, which is meant for data that is not
  used again. On Intel it already uses `prefetchw`.
- **The refill.** Each hand-out earned its owner two standing credits, which left at once as a pull of their own. An owner therefore held
  over a thousand pulls and served them round-robin, so each task took the pull that had waited longest, and missed the cache on it, its
  worker ID and three map entries, at the owner and again at the gateway. A refill now waits until it is an eighth of the credits
  that stand there. A pool with fewer than 16 standing credits at an owner behaves as before.
- **Wrong guess:** that encoding rows by hand was the large item. It was the most code and gained about 4%. The refill was six lines.
- **Wrong guess:** that the hottest methods of the profile were the cause. Without `-XX:+DebugNonSafepoints`, samples land on the wrong
  inlined method, and a volatile write collects the time of the cache misses before it.

## Brokers and partitions

`peer` with the servers on 12 cores, all of the above, and the store's threads of [before](commit-path.md). One run each, with the rate
rising every 10 s; dispatch p99 in ms. The first run's host was contended.

| Brokers | Partitions per queue | 90,000/s | 120,000/s | 135,000/s | 150,000/s | Completed of 165,000/s |
|---|---|---|---|---|---|---|
| 3 | 12 | 53 | 66 | 834 | Fell behind | |
| 3 | 3 | 13 | 18 | 94 | 114 | 127,000 |
| **4** | **6** | 14 | 20 | 22 | **31** | 114,000 |
| 5 | 10 | 17 | 67 | 28 | 27 | 124,000 |

Three owners are 88% busy near 150,000 tasks/s. With four, the 12 cores are the limit. Beyond the limit throughput falls, because
10,000 keys then queue behind their predecessors, and a successor costs two more rows and is cold when its turn comes.

## Not done

- **Several owner threads in one broker.** A further broker on the same machine has the same effect and needs no code.
- **Socket work and parsing on other threads than the owner's.** It is about a third of that thread, so one partition would still end
  below 100,000 tasks/s, and every task would pay two more hand-offs.
- **Deciding an enqueue before its read, with a condition in the commit.** A duplicate would then have to undo decided state, which
  the lease protocol never does.
