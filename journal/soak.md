# Soak tests

## Problem

A leak of memory, threads, file descriptors or disk shows only in a long run under faults. The manual has the [method](../docs/testing.md#soak).

## Runs

One run of commit 975690a with `--seed 300`, on JDK 25 and 16 cores of a virtual machine that other work shared, **failed in minute 52**: an
emptied replica needed 91 s to catch up, and the limit is 90 s. Until then the checker found no violation in 92,488,265 tasks and 230 faults, but the drain
and the comparison of checksums did not run. In minute 7, 54,714 enqueues failed while the cluster caught up after overlapping faults. The table has the
median of the ten minutes that end at each minute.

| Minute | 10 | 20 | 30 | 40 | 50 | Highest sample |
|---|---|---|---|---|---|---|
| Broker: resident memory (GiB) | 3.40 | 3.41 | 3.42 | 3.43 | 3.43 | 3.43 |
| Broker: live heap (MiB) | 84 | 115 | 99 | 108 | 99 | 143 |
| Broker: threads | 34 | 34 | 34 | 34 | 34 | 37 |
| Broker: file descriptors | 253 | 252 | 252 | 253 | 252 | 270 |
| Replica: resident memory (GiB) | 2.20 | 2.64 | 2.95 | 3.08 | 3.19 | 3.29 |
| Replica: live heap (MiB) | 653 | 807 | 815 | 820 | 819 | 822 |
| Replica: allocated through `malloc` (MiB) | 265 | 418 | 496 | 554 | 560 | 566 |
| Replica: freed, but kept by `malloc` (MiB) | 125 | 321 | 496 | 634 | 719 | 841 |
| Replica: threads | 79 | 80 | 80 | 80 | 80 | 86 |
| Replica: file descriptors | 190 | 227 | 260 | 258 | 266 | 322 |
| Replica: `state/` (GiB) | 1.01 | 3.05 | 4.20 | 4.30 | 4.30 | 6.03 |
| Replica: `raft/` (GiB) | 1.08 | 1.12 | 1.12 | 1.12 | 1.13 | 6.71 |

The rows stop growing once task keys expire. `raft/` peaks while an emptied replica copies a checkpoint. **The replica's resident memory does not
level off:** it still rose by about 11 MiB a minute, all of it memory that glibc keeps after a `free`. The JVM option `-XX:TrimNativeHeapInterval=60000`
returns such memory every minute; its effect on a long run and on latency has not been measured.

One run of `soak-wide.json` on commit 975690a with `--seed 301`: G1-G5 held for 5,489,368 tasks through 143 faults, and no enqueue failed. In the last 15
minutes the broker stayed at 1.11 GiB resident, 91-93 MiB of live heap and 31 threads; its file descriptors followed its workers. The replica's threads,
descriptors, live heap and disk were level too, but its allocations through `malloc` still rose by 8 MiB a minute, at 272 MiB. No run has both that shape and 30,000 tasks/s.

## Release 0.4.0

| Run | Result |
|---|---|
| 6f5ada7, 14 minutes at 8,000 tasks/s, at a load average of up to 129 | G1-G5 held for 6,130,249 tasks through 45 faults; 1,025,526 enqueues failed. One manual trim returned 263 MiB of a replica's memory. |
| `peer` for 25 s on an idle machine, once without a trim and once with one every 5 s | p99 5.6 and 5.8 ms; p99.9 9.1 and 10.1 ms |
| 9db4f77, one hour, with a trim every minute on the store nodes | In the [figures of 0.4](figures-of-0.4.md#soak). A replica's resident memory rose by about 3 MiB a minute in the last half hour, instead of 11. |

The replica's live heap rose from 1,058 MiB in minute 22 to 1,281 MiB in minute 57. The script keeps only the total of each class histogram, so it is not known whether
this is a leak or buffers that grow to a bound. The next run should keep the histograms.

## 0.4.1

The last run of 0.4.0 (seed 401, 5 minutes of retention, 16 cores) failed 3,485,942 enqueues, and its replica's live heap reached 1,275 MiB.

| Build and load | Result |
|---|---|
| 7cebaca, default, 12 cores of a busy machine | Stopped after 5 minutes: it completed about half of the load from the start. 0.4.0 did the same there. |
| 7cebaca, 4,000 tasks/s, 8 cores | No violation and no failed enqueue. The memory verdict failed: the broker's resident memory fell from 1.3 to 0.8 GiB, rose to 1.7 GiB and ended at 1.3 GiB. The machine probably reclaimed idle pages. |
| c733bdf, default, 20 cores | No violation, and the memory verdict passed. **9,014 enqueues failed; the cause is not known yet.** |
