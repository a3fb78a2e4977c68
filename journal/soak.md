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

## 0.5.1

One run of the unchanged `bin/soak results` (seed 113610) on commit 907a21526 and JDK 17 **passed every verdict.** G1-G5 held for 108,901,034 tasks through 291 faults, no enqueue failed, and the replicas' checksums agreed.
It had 12 cores of a shared virtual machine. They were 77% busy, with 0.7% of steal (9% in the worst 10 s). Another load used two of them in about minutes 5 to 10.

| Median of the ten minutes up to minute | 10 | 20 | 30 | 40 | 50 | 60 | Highest sample |
|---|---|---|---|---|---|---|---|
| Broker: resident memory (MiB) | 3,454 | 3,487 | 3,499 | 3,502 | 3,521 | 3,601 | 3,666 |
| Broker: live heap (MiB) | 78 | 110 | 86 | 102 | 125 | 110 | 147 |
| Broker: allocated through `malloc` (MiB) | 72 | 74 | 69 | 69 | 79 | 79 | 84 |
| Broker: freed, but kept by `malloc` (MiB) | 86 | 134 | 143 | 143 | 144 | 193 | 226 |
| Broker: threads | 29 | 29 | 29 | 29 | 29 | 29 | 30 |
| Broker: file descriptors | 175 | 176 | 174 | 175 | 172 | 173 | 233 |
| Replica: resident memory (MiB) | 2,341 | 2,697 | 2,802 | 2,834 | 2,875 | 2,889 | 3,024 |
| Replica: live heap (MiB) | 818 | 819 | 824 | 824 | 823 | 823 | 834 |
| Replica: allocated through `malloc` (MiB) | 212 | 507 | 584 | 601 | 624 | 621 | 635 |
| Replica: threads | 170 | 170 | 171 | 171 | 171 | 171 | 183 |
| Replica: file descriptors | 1,006 | 2,446 | 3,072 | 3,177 | 3,214 | 3,242 | 3,299 |
| Replica: `state/` (MiB) | 869 | 2,628 | 3,377 | 3,400 | 3,404 | 3,448 | 3,523 |
| Replica: `raft/` (MiB) | 1,006 | 1,016 | 1,091 | 1,127 | 1,134 | 1,136 | 3,383 |

**Waits.** The slowest enqueue took 19.3 s, against a timeout of 60 s. The dispatch latency was 11.6 ms at the median, and 6.3 s at the p99.

| Longest dispatch latency | Fault |
|---|---|
| 30 to 39.5 s | Killed workers, whose leases last 30 s. No wait above 20 s had another cause. |
| Up to 19.1 s | A lost quorum of the store, for up to 5 s, followed by the restart of the nodes and the backlog |
| Up to 7.4 s | A broker killed on slow disks, a cut, or a node's delayed messages. That delay also limits the node's bandwidth. |

**The failed enqueues of 0.4.1 did not recur, and their cause stays unknown,** because that run [kept no error](bugs/testing/failed-enqueues-without-cause.md). This run had another seed, so it does not show that they are fixed.

**Memory.** The replica's live heap was level throughout. Its allocations rose while the block cache of 256 MiB filled and task keys accumulated, and were level in the last 20 minutes.
Its resident memory rose by 1.4 MiB a minute between the last two medians. In minutes 42 and 53, glibc's 182 arenas had 790 and 791 MiB resident, and the other mappings had grown by 3 MiB.
The broker's resident memory rose by 99 MiB in the last 20 minutes, along with what `malloc` keeps after a free. Only store nodes trim that. Whether a broker needs it too would take a longer run.

**File descriptors.** Most of the replica's are the archive's segments, which expire after about 21 minutes. [Small blob files](bugs/store-disks/small-blob-files-accumulate.md) would have kept growing with a longer retention.
That fix came after this commit, and merges only above 256 files per group; this run had about 150.
