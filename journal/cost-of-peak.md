# The cost of a task on many queues

A task of `peak` cost the servers 126 µs, against 21 µs on four queues. The goal was 60 µs, and 150,000 tasks/s with one of three machines down.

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

## Separate machines

**Question for borrowed machines.** One host shares its caches, disk and network stack among the three machines and the generator. With three machines of 8 cores and separate generators, where 0.5.0 completed
under 100,000 tasks/s: what rate holds now, where does the time go, and what do the loss and the return of a machine cost?
