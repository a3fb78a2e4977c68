# The cost of a task on many queues

A task of `peak` cost the servers 126 µs, against 21 µs on four queues. The goal was 60 µs, and 150,000 tasks/s with one of three machines down.
**Both are missed.** At 100,000 tasks/s it now costs 90 to 110 µs. Three machines of one idle host hold 150,000 tasks/s, but two do not, and three shared virtual machines did not hold 120,000.

## Where the time went before

One run of aaa11fc3 at 100,000 tasks/s, on an idle 32-vCPU host with JDK 25: three machines of 6 cores, and the generator on 14. A profiler sampled one machine and the generator.
CPU times are the differences of `/proc/PID/task/*/schedstat` over 15 s. The phases are the means of one broker's histograms.

| | aaa11fc3 |
|---|---|
| CPU time for a million tasks; the limit, from [the roofline and four TCP segments](peak.md#where-the-time-goes) | 126 s; 16 s |
| **CPU per task (µs)** | |
| Gateways; of that in the kernel | 39.6; 16.4 |
| Owners | 37.3 |
| The store's event loops; encoder; log thread | 16.9; 2.7; 2.6 |
| The store's apply threads; writers; readers; archive and RocksDB | 8.1; 5.8; 3.6; 4.4 |
| The generator | 99 |
| Commits; TCP segments of the servers; of the generator | 0.88; 1.43; 1.25 |
| **Shares of the 18 cores** | |
| Computing | 53% |
| Sending and receiving: the event loops' kernel time, without the log | 13% |
| Disk: writing and syncing the log | 4% |
| Idle, in a batch interval or for a commit | 30% |
| The busiest gateway; owner; loop of the generator | 72%; 68%; 96% |
| **Phases (ms)** | |
| A store read; a write; its `fdatasync` | 3.7; 6.7; 0.5 |
| From ready to hand-out at the owner | 9.9 |
| An enqueue at the gateway | 18 |
| Dispatch, end to end: typical; slowest 1% | 21; 99 |

**Why the last were last.** The load is continuous and even, so no machine is last. Each broker paused for 30 to 47 ms every 2 to 4 s, and the generator's busiest loop was saturated.

The machines were busy, so each part got less to do. No part had a hot spot, and each of the four (gateways, owners, replication and the store's state) had to halve.

## The changes

The parts have their own entries, with each change's gain and the failed attempts: [shared packets](shared-packets.md), [cold shards](cold-shards.md), [waiting tasks](waiting-tasks.md), [log entries](entry-cost.md),
[the store's state](state-cost.md) and [the Java SDK](client-http2.md). For the behavior at the limit, see [turns by age](turns-by-age.md), [retry storms](retry-storms.md), [stalls](stall-backpressure.md) and [a machine's return](gentle-return.md).

## Runs on the way

These ran on an idle host of the same kind, alternating with 85d4e60a. Each build had its own generator, and the new one queues less, so a part of the gain in latency may be its own.
The measured periods were 15 to 20 s. Every history passed its final check, unless a row says otherwise.

| Workload | Build | Dispatch p99 (ms) | Server CPU per task (µs) |
|---|---|---|---|
| `peak`, 100,000 tasks/s | 85d4e60a | 318; 77; 157 | 134; 138; 139 |
| | f267b82d | 31; 24; 26 | 118; 112; 116 |
| `peak`, 150,000 tasks/s | 55f57527 | 72; 47; 49 | 88; 84; 83 |
| `reference` | 85d4e60a | 9.4; 6.1; 6.1 | 286; 270; 277 |
| | 55f57527 | 6.5; 6.5; 6.1 | 258; 259; 253 |
| `peer-wide`, 360,000 tasks/s | 85d4e60a | 67; 50; 45 | 23.6; 22.2; 21.3 |
| | 55f57527 | 113; 1,476; 54 | 25.9; 26.3; 23.7 |

`peer-wide` had regressed, mostly in its owners, and [14058730](cold-shards.md) removed a part of that.

### A machine is killed for 20 s

`FAULTS=kill:1 SETUP_SECONDS=20 WARMUP_SECONDS=35 bin/peak-benchmark --rate 100000`. That is about 85% of what two machines completed under overload.

| | 85d4e60a | 2eada582 |
|---|---|---|
| The p99 of the median healthy second (ms) | 62; 62; 42 | 22; 27; 24 |
| The longest wait after the kill (s) | 13.6; 6.0; 5.2 | 5.8; 5.0; 4.0 |
| Until the p99 stays below three times the healthy one (s) | Over 19; 8; over 19 | 13; 8; 5 |
| The longest wait in the 30 s after the restart (s) | 38; 12.5; 9.9 | 1.9; 0.4; 0.5 |

One run of 2eada582 at 150,000 tasks/s **failed.** The two machines completed 62,000 to 140,000 tasks/s, and 64,000 to 105,000 for the first 21 s after the restart. 1.7 of 11.6 million enqueues failed.

## Where the time goes now

[The manual](../docs/performance.md#many-queues-and-workers) has the whole runs of ad1dec2b. These are the middle 20 s of its second run at each rate, without a profiler. The owners' phases were recorded only [on separate machines](#separate-machines).

| | 85d4e60a at 100,000 tasks/s | ad1dec2b at 100,000 | At 150,000 |
|---|---|---|---|
| CPU time for a million tasks (the limit is 16 s) | 133 s | 104 s | 80 s |
| **CPU per task (µs)** | | | |
| Gateways; of that in the kernel | 44.0; 20.3 | 34.3; 17.7 | 24.3; 10.9 |
| Owners | 37.7 | 32.6 | 25.7 |
| The store's event loops; encoder; log thread | 16.1; 2.8; 3.9 | 16.3; under 0.8; 2.3 | 11.5; under 0.5; 1.4 |
| The store's apply threads; writers; readers; archive and compactions | 7.9; 6.1; 3.4; 5.3 | 3.3; 4.9; 1.5; 5.6 | 2.9; 4.7; 1.4; 4.1 |
| The generator's event loops | 81 | 65 | 50 |
| **Shares of the 18 cores** | | | |
| Computing | 54% | 41% | 51% |
| The event loops' kernel time: sockets, and the log's syncs on them | 17% | 15% | 15% |
| The log's thread | 2% | 1% | 1% |
| Idle, in a batch interval or for a commit | 26% | 42% | 33% |
| The busiest gateway; owner | 81%; 75% | 62%; 60% | 65%; 72% |
| Dispatch in the whole run: typical; slowest 1% (ms) | 19; 125 | 12; 24 | 18; 42 |

The slowest 1% were not traced. A young collection took 10 to 18 ms at a sixth of the load, and the threads' batch intervals add up along the path.

## What stands in the way

1. **A completion has its own packet,** and every second one an acknowledgment. Half of a gateway's time is in the kernel. Merging completions would delay their successors.
2. **There is still about one commit per task,** with 6.5 mutations, 1 kB and 7.5 kB of allocation. Preloading hides some of the owner's cache misses, but its fixed costs still belong to a shard's commit.
3. **The store's event loops cost what they did.** An entry causes 15 wake-ups, about nine of them in its three syncs, and the leader now also applies more on its loop.
4. **Two machines have 12 cores,** and 150,000 tasks/s take 12 on three. Their four owner threads would each need about a whole core.
5. **The slowest machine sets the capacity.** With steal, one saturated broker keeps nearly all of its shards, and enqueues fail although its peers have idle cores.

## Separate machines

**Question for borrowed machines.** One host shares its caches, disk and network stack among the three machines and the generator. With three machines of 8 cores and separate generators, where 0.5.0 completed
under 100,000 tasks/s: what rate holds now, where does the time go, and what do the loss and the return of a machine cost?

**No full load passed: 150,000 and 120,000 tasks/s failed without a fault, and 80,000 held only until a machine was killed.** Each figure is one run of ad1dec2b with default settings, on shared virtual machines whose traffic passes through a tunnel.
Each of three generators had its own queues, which is easier on the busiest queue. Every run reached its final check, and none had a violation. The three below failed it for enqueues that timed out, which makes their p99 infinite, and the first also for its longest wait.

| Offered tasks/s | Completed | Dispatch p50; p99 (ms) | Longest wait (s) | Failed enqueues | Steal per server (cores) |
|---|---|---|---|---|---|
| 150,000 for 60 s | 140,800 | 66; infinite | 20 in the warm-up, then 61 | 186,055 (1.5%) | 0.6; 0.2; 0.3 |
| 120,000 for 60 s | 113,400 | 80; infinite | 17 in the warm-up, then 61 | 180,688 (1.8%) | 0.8; 0.2; 1.8 |
| 80,000: 30 s before a kill | 80,400 | Median second: 31; 121 | 1.8 | 0 | 0.5; 0.2; 0.4 |
| The 20 s with a machine down | 66,600 | Median second: 354; 8,300 | 20 | 0 | 0.4; down; 0.1 |
| The 50 s after its restart | 73,800 | Median second: 423; 29,700 | 61 | 89,866 (0.9%), with the drain | 0.3; 0.1; 0.6 |

Two further attempts failed because generators missed their start time. One sent no load. The other sent 26,700 tasks/s and passed, with a wait of 10 s after the restart of a machine that had 3 cores of steal.
Slow servers were replaced: one before the first row, and two before the third. A median second's percentiles are those of the worst generator.

| 20 s at 80,000 tasks/s, before the kill | |
|---|---|
| CPU per task (µs): total; gateways; owners | 113; 31.1; 38.5. The total was 93 at 120,000 offered, and 84 at 150,000. |
| The store's event loops; log thread; apply threads; writers; readers; archive and RocksDB; all other threads | 17.7; 3.3; 3.6; 5.3; 1.7; 5.2; 6.2 |
| Commits; TCP segments of the servers, per task | 0.93; 4.6 |
| Shares of the 24 cores: computing; kernel time of the event loops; disk (log thread and I/O wait) | 29%; 7.5%; 3% |
| Tunnel, interrupts and other processes (the remainder); steal; idle | 19%; 3%; 38% |
| Mean latencies (ms): store read; store write; ready to hand-out; enqueue; completion | 2.9; 11.2; 13.5; 20.1; 18.9 |

**Why the last were last.** In those 20 s the longest wait was 268 ms. The five seconds with a broker's collection (21 to 60 ms) had a median p99 of 121 ms, and the others of 88 ms. The cause of the rest was not isolated; the generators had 0.7 to 1.7 cores of steal.
At 150,000 and 120,000, one slow machine refused over 90% of all refused requests. Its broker's event loops ran for half of the time and waited for a core for 40%, and its collections took 89 to 385 ms against 20 to 69.
It kept at least 317 of its 341 shards, and logged that its peers were saturated, although each had 2 idle cores or more.

**The kill.** The broker left the membership after 0.1 s, and the worst second completed 28,000 tasks. The two survivors had 1.1 and 1.6 idle cores, and reached the offered rate only after 15 s.
**The return** lowered the rate again, to 31,000 to 55,000 tasks/s for 10 s. In that time the broker joined (14 s after the restart), the replica began to copy a checkpoint, and a survivor had up to 2.7 cores of steal.
The broker had 211 of its 341 shards after 50 s, and the replica caught up after 77 s, when the load had ended. No live broker was removed in this run.
