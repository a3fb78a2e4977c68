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
