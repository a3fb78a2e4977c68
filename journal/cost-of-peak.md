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

## Separate machines

**Question for borrowed machines.** One host shares its caches, disk and network stack among the three machines and the generator. With three machines of 8 cores and separate generators, where 0.5.0 completed
under 100,000 tasks/s: what rate holds now, where does the time go, and what do the loss and the return of a machine cost?
