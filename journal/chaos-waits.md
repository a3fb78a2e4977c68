# The waits in `chaos`

## Problem

The default `chaos` failed on 12 vCPUs, also with [turns by age](turns-by-age.md): runnable tasks waited for 46 to 94 s without a fault, against a limit of 32 s.
Counters per partition showed two things. Old tasks stayed in a few partitions while the rest of their queue kept up. And cold JVMs carried only half of the load.

## Scheduling

A model in the simulation had the queues, keys, splits and workers of `chaos`, and commit times fitted to the throughput of one real run, including an outage of 10 s. It gave the same longest wait as that run, 67 s against 66 s.
Each figure is the longest wait of one seed. The first four rows include the outage.

| Change | Wait (s) |
|---|---|
| None | 67 |
| A partition's age is the highest among its recent leases | 64 |
| And permits are divided by the backlog times its age | 61 |
| And ages do not end at 20 s | 41; 51 without the second change |
| The three as they were kept, without the outage's seconds | 28 and 31, on two seeds |
| And partitions with a small demand share their permits | 27 and 30. Rejected: a permit that moves serves a third as many tasks. |

| Further option | Decision |
|---|---|
| Ages over 20 s count as 20 s | Rejected: no gain in a harsher model (53 against 52 s), and a batch would keep half of the turns until it is empty. |
| Ages without any upper bound | Rejected for the second of those reasons. They count beyond 20 s only while the selector's backlog is short. |
| A short backlog also has an age if it is older than its selector, but under 20 s | Undone: `LaggingPartitionScenarioTest` requires equal shares there. |
| Old tasks get every second lease of a partition with inheriting tasks | Rejected, although it gave 25 s instead of 41: it would weaken the documented share of an inherited priority. |

## Cold JVMs

For a minute after a start, the brokers' threads ran for a fifth of the time and waited for a CPU for two thirds of it. The compilers took 3 to 4 of the 12 vCPUs, because each of nine JVMs started compiler threads for all of them.
A node of a local cluster now starts only its share. That lowered the brokers' optimizing compilers from about 2.4 to 1.4 cores; its effect on the waits was not measured alone. A profile of two brokers and two store nodes showed no dominant cost.

Using only the client compiler on 12 vCPUs was not tried. It might let `chaos` pass, but would not help a deployed node.

## The runs

The default `chaos`, on 12 vCPUs of a busy machine. No run had a violation. † marks a seed that kills all nodes, and ‡ a build with added counters.

| Build | Other work on those vCPUs | Seed: longest wait without a fault |
|---|---|---|
| 29f30732 | Builds and tests | 90417: 61 s; 90417‡: 46 s |
| | Little or none | **90417 passes with 16 s** |
| Drafts of the scheduling changes‡ | Builds and tests | 90417: 55 s; 90418†: 94 s; with fewer compiler threads, 81 s |
| A draft of all changes, with a profiler for 20 s | Little or none | **90417 passes with 12 s** |
| 2ad061d9 | Little or none | **90422† passes with 29 s, and 90424† with 28 s;** 90418†: 49 s; 90419†: 57 s; 90423†: 38 s |
| | The start of a CI run | 90417† on PostgreSQL: 57 s |
| | A CI run, which left 2 to 6 cores | 90420: 91 s, and not settled within 90 s during a rolling restart; 90421†: 169 s, with 49,665 failed enqueues; 90418† on PostgreSQL: 127 s, with 66,807 failed enqueues |

Seeds 90425 and 90426 were not run. Two runs on 6 and 3 vCPUs were aborted, because they were plainly overloaded.

**These runs do not show the gain of the changes on real processes.** The only seed that ran on both builds under like conditions passes on both. **Wrong guess:** that `nice 19` kept other work off those vCPUs. The kernel's autogroups gave it up to 7 of them.

## What is left

On free vCPUs, only seeds that kill all nodes failed. The nodes need about 8 s to serve again, and then 15 to 18 s to accept the 40,000 enqueues that the producers have buffered. That alone uses most of the 32 s.
The backlog then drains slowly on cold JVMs, and the documented shares put the busiest fairness key of the lowest priority last, so its wait lasts about as long as the backlog. The next step is the throughput of a cold node.
