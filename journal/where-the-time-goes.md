# Where the time goes on 12 cores

This entry is about `peer-wide`. [`peak`](peak.md#where-the-time-goes) and [the run of 909 brokers](scale.md) have their own tables.

## Method

An idle 32-vCPU AMD EPYC VM ran three brokers and three store nodes on 12 cores, and the generator on the other 20. Each column is **one run,** over its last 11 to 14 s.
CPU times, and waits for a core, are the differences of `/proc/PID/task/*/schedstat` and `stat` per completed task. The phases are the means of the brokers' histograms, and the
generator's percentiles. There is no long tail of machines, because the load is continuous and equal threads differed by at most a few percent below the limit.

**The limit** is the roofline of 4.5 µs per task: sockets 0.4, digests 0.5, copies 0.15, prefetched tables 0.35, log bytes 0.4, fsyncs and wake-ups 1.3, and the archived rows 1.4.
That is 2.7 million tasks/s on 12 cores. The disk allows fewer: 1.1 GB/s at 620 B on three replicas are about 600,000 tasks/s.

| | Before (c3f71ba0) | After (86187c99) | Beyond the limit (755a7c2b) |
|---|---|---|---|
| Offered; completed tasks/s | 280,000; 280,000 | 400,000; 400,000 | 450,000; 379,000 |
| Time for 10 million tasks (the limit: 3.8 s by CPU, 17 s by the disk) | 36 s | 25 s | 26 s |
| **CPU per task (µs)** | **27.9** | **23.1** | **27.7** |
| Gateways | 4.9 | 3.1 | 4.6 |
| Owners | 10.8 | 9.9 | 10.9 |
| The store's loops; apply; writer | 4.6; 2.8; 2.1 | 3.5; 2.1; 1.9 | Over 2.4; 2.2; 2.2 |
| **Shares of the 12 cores** | | | |
| Computing | 54% | 67% | 88% with the next row |
| Sending and receiving: kernel time of the event loops | 10% | 8% | |
| Disk: the log's thread | 1% | 1% | |
| Idle, in a batch interval or for a commit | 35% | 23% | 12% |
| The busiest thread | The leader's loop, 72% | The leader's loop, 80% | An owner, 72% |
| Waits of runnable server threads for a core (µs per task) | 3.9 | 2.8 | Over 7 |
| **Phases (ms)** | | | |
| A store write, mean | 5.4 | 13.9 | 27.6 |
| From ready to hand-out at the owner, mean | 6.7 | 19.2 | 38.6 |
| An enqueue at the gateway, mean | 9.2 | 27.2 | 69.7 |
| Dispatch, end to end: typical; slowest 1% | 11; 43 | 31; 122 | 278; never |

**Why the last were last.** Before, `reference` had a p99 of 20 to 36 ms, because all reads and writes of the store stalled for 55 to 80 ms every 4.5 s, without a pause of the collector. That
ended with [the store's changes](store-throughput.md), which removed the young rows. In the second column, commits queue at the leader's loop, and each broker pauses for 11 to 23 ms about every 2 s.
The loop's work has since been divided among three threads. In the third column, the cluster followed 430,000 to 450,000 tasks/s for 6 s, fell behind for a reason that was not traced, and did not recover.

## Other traffic

These are single runs of 86187c99.

| Workload | Held | Beyond that |
|---|---|---|
| `peer`, with 10,000 keys | 200,000 tasks/s at 32 µs, p99 22 ms | 151,000 of 270,000 offered, at 72 µs |
| `one-partition` | 70,000 tasks/s, p99 34 ms | 43,000 of 100,000, and 71,000 of 130,000 |

## What stands in the way

1. **A task costs more beyond the limit than below it,** so the rate that survives a disturbance is about 370,000 tasks/s, although the cores would allow 500,000. Refusals take the gateway's parsed
   path, which costs it half as much again, and more tasks are leased in a later commit than their enqueue.
2. **A successor writes about 14 mutations, and a [combined task](combined-rows.md) four.** On `peer`, the store's writer then took 12.6 instead of 1.9 µs per task. Combined rows for tasks that wait
   in memory would remove that. They were not built, because a takeover would have to rebuild each ordering key's row from them.
3. **The owner's 10 µs have no hot spot.** The largest method has 6%, a task allocates 4.9 kB in about 45 objects, and a miss of the cache takes 160 to 330 ns on this machine. [Chunks and inlining](cache-sized-chunks.md)
   gained about a tenth each. A larger prefetch distance for allocations gained nothing (10.85 µs with and without). The rest needs tasks in primitive arrays.
4. **The generator shares the caches.** Under overload it took 37 to 51 µs per task with its concurrent collector and 16 to 23 with the parallel one. Below the limit it took 17 and 15.

## After the combined rows of waiting tasks

[That change](combined-rows.md#tasks-that-wait) removed the second obstacle for tasks that wait under a second. These are single runs of the commit before it and of the change, by the same method.

| µs per task | `peer-wide`, 440,000 offered: before | After | `peer`, 320,000 offered: after |
|---|---|---|---|
| Completed tasks/s | 354,000 | 389,000 | 131,000 |
| Gateways | 5.0 | 4.9 | 9.0 |
| Owners | 11.8 | 11.5 | 21.4 |
| The store's loops; apply; writer | 3.6; 2.7; 2.5 | 3.2; 2.0; 2.3 | 7.9; 6.2; 13.2 |
| All servers | 30.3 | 27.6 | 80.5 |
| The busiest server thread | An owner, 78% | An owner, 79% | The store's writer, 59% |
| A store write; an enqueue at the gateway, mean (ms) | 27; 67 | 24; 60 | 29; 185 |

Before the change, 380,000 tasks/s held for 60 s in one of three runs (2eab628b): the others had a p99 of 2.8 s, and 7% of failed enqueues. After it, 360,000 held in three of three, and no higher rate was tried for 60 s.
A new profile of the owners was as flat as before.

**What did not help a general overload.** `bench overload` delivers about half of the capacity, and these single runs of 12 s tried three explanations. None was kept.

| Variant | Delivered, as a share of the capacity |
|---|---|
| Unchanged | 49% |
| The SDK's window sends its newest call first once the oldest is near its deadline | 46%, with 79,000 instead of 340,000 timeouts |
| The same, with a latency target for bulk work that is 18 ms higher, and no lower target for late leases of combined tasks | 43% |

In the last two, the store's writers were 70 to 83% busy. In all three, more tasks were accepted than delivered, and the generator's threads were saturated. So a backlog on disk is the likely cost, and not the size of a window.
