# Figures of 0.4.0 and 0.4.1

These runs stood in the manual until 0.5.0, which changed the path of a task, admission and the store. They are of 0.4.0 or of the builds that led to it, unless
a section says otherwise, and "the release" in them is 0.4.0. Each section links to the page that has its method.

## Three zones

The manual has [the method](../docs/performance.md#three-zones). Each row is one run.

Three network namespaces each have a store node and a broker, and a fourth has the clients. All are equally far apart.

```sh
sudo bin/zone-benchmark 40 workloads/peer.json --rate 1000 --warmup-seconds 8 --seconds 10
sudo bin/zone-benchmark 40 workloads/reference.json --rate 1000 --warmup-seconds 12 --seconds 10 \
  --set queues.count=2000 --set workers.count=300 --set requiresStoreTimeouts=false
sudo SERVER_CPUS=0-11 GENERATOR_CPUS=12-31 bin/zone-benchmark 1 workloads/peer.json --warmup-seconds 18 --seconds 12
```

| 40 ms apart, 1,000 tasks/s, no steal | p50 (round trips) | p99 (round trips) | Goals |
|---|---|---|---|
| `peer` | **2.05** | **2.35** | 2.2 and 3 |
| `reference` | **2.06** | **2.74** | 2.3 and 3.3 |

Those two rows are of a development build of 0.4.0, on another VM.

| `peer`, 1 ms apart, 30,000 tasks/s | p50 (ms) | p99 (ms) | p99.9 (ms) | Steal (cores) |
|---|---|---|---|---|
| **fenceq**; 231 µs of CPU per task | **5.6** | **9.3** | 12.8 | 0.1 |
| Kafka 4.4, fsync | 15.3 | 29.9 | 41.6 | Under 0.2 |

`reference` **misses** its goal of a p99 of 10 ms at this distance: development builds had 15 to 31 ms in their median second, and 87 ms over one run.
Three hosts run [three Raft groups](../docs/placement.md), which saves round trips and costs CPU.

## One ordering group

One run of `shared-group` on loopback, with 12 s measured, had a dispatch p50 of 2.6 ms, a p99 of 7.1 ms and a p99.9 of 11.8 ms, at 294 µs of server CPU per task.

## PostgreSQL and Kafka

One run each of `peer` on another VM, with 12 s measured, the servers on 12 cores and under 0.2 cores of steal.
Neither peer deduplicates by task key here, and Kafka has no lease per task. The peers' drivers are not in this repository.

| At 30,000 tasks/s | p50 / p99, one machine (ms) | p50 / p99, zones 1 ms apart (ms) | Server CPU per task, one machine (µs) | Highest rate, steps of 4 s |
|---|---|---|---|---|
| PostgreSQL 18.6, `SKIP LOCKED`, quorum commit | 4.8 / 7.8 | 16.7 / 62.3 | 140 | At least 60,000 |
| Kafka 4.4, fsync | 10.0 / 22.9 | 20.3 / 38.0 | 102 | At least 300,000 |

Across zones, 0.4.0 has less than half the latency of either.

## Failover

The manual has [the method](../docs/failover.md#measurements).

Each workload below had one traced run at 30,000 tasks/s and a round trip of 0, on a 32-vCPU AMD EPYC VM with JDK 25 and under 0.15 cores of steal. The first fault came after 12 s
of load in `reference`, and after 18 s in `shared-group`. Both histories passed, and no enqueue failed.
**The runs precede the admission control of 0.4.0**, and that of `shared-group` had four times the smallest admission window and larger requests for takeover scans.

| Event | Workload | Longest wait of a task | Goal | p99 within 3x of healthy after | Goal |
|---|---|---|---|---|---|
| The load starts on a new cluster | `reference` | 0.48 s | 2 s | | |
| | `shared-group` | 0.95 s | 2 s | | |
| Machine 1 is killed | `reference` | **0.94 s** | 0.3 s | 1 s | 2 s |
| Machine 1 is paused | `shared-group` | **1.14 s** | 1 s | 1 s | 2 s |
| It resumes | `shared-group` | 0.31 s | | 1 s | |
| The store's majority returns after 5 s | `shared-group` | 7.2 s | | 3 s | 5 s |

Bold figures miss their goal. The healthy p99 was 20 ms in `reference` and 36 ms in `shared-group`. These runs had no cut and no completed restart.

- **Reconnections.** After a kill, the shards are open again within about 0.2 s. Most of the remaining wait passes while 2,000 workers reconnect from the load generator's one JVM.
- **Compilation.** A cold start depends on the warm-up: with `--warm-up-seconds 3`, the longest wait was 7.3 s. A machine with few cores compiles more slowly, so give it a longer warm-up.
- **Worker slots.** The busiest pool of `reference` needs about 5 s to drain the backlog of a 5 s outage, however fast the cluster is.

## Overload

The manual has [the method](../docs/overload.md#benchmark).

One run each on an idle 32-vCPU AMD EPYC VM with JDK 25 and 0.01 cores of steal, with the servers on 12 cores and `--isolation-seconds 6`. Latencies
are those of the 12 measuring queues from the third second on. **The build was shortly before the release**, and did not yet move shards during a
general overload. Neither the release nor an overload of 60 s has been measured.

| | Java SDK, `--background-load 0.4` | `--unlimited-retries --timeout-millis 300 --background-load 0` | Target |
|---|---|---|---|
| Capacity, tasks/s | 146,000 | 128,000 | |
| Healthy p99 | 8.9 ms | 6.9 ms | |
| Delivered at three times the capacity on 12 queues | | 63%, with one of three owners saturated | 90%: **missed** |
| p99 beside floods | 31, 12 and 74 ms beside 1, 3 and 10 | 40 ms beside 3 | Twice the healthy one: **missed** in three of four |
| Share of the spare capacity that they got | 50%, 79% and all | 51% | 50% |
| p99 beside large tasks | 22 ms | | Twice the healthy one: **missed** |
| p99 beside a retry storm of 50,000 tasks | 10 ms | | Twice the healthy one |
| Failed enqueues of the background load | 0 | | 0 |

In the first 2 s of an overload, the p99 was up to 115 ms.

## Backlogs

The manual has [the method](../docs/backlogs.md#measurements).

Each column is one run on JDK 25, with 3 brokers, 3 replicas and the generator on 19 vCPUs of an AMD EPYC VM with one disk, and at most
0.4 cores of steal. Another process used the other 13 vCPUs during the first fill, and half of the memory during both runs.

| | 5 million tasks of 2,560 B | 10 million tasks of 16 B |
|---|---|---|
| Fill (tasks/s) | 28,000, of 30,000 offered | 174,000, unpaced |
| Drain beside the live queues (tasks/s) | 48,500; **the goal is 60,000** | 55,200; **the goal is 90,000** |
| Live dispatch p50 / p99 before the fill (ms) | 2.2 / 8.3 | 2.1 / 9.9 |
| During the fill | 7.2 / 2,589; **the goal is 3 times the p99 before** | 39 / 727 |
| During the drain | 4.6 / 14.4 | Not measured; the run was stopped before its last checks |
| Takeover when full; during the drain (s) | 0.17; 0.16 | 0.14; 0.16 |
| Rows on disk per replica (MiB) | 13,500 | 3,700 |
| Resident memory of the largest replica when full (MiB) | 2,886 | 2,966 |

The takeover is the time from `SIGKILL` of an owner until every queue accepts a task; during the drain, it is the longest pause in a
queue's hand-outs.

A drained task took about 35 µs of CPU on each replica, and as much again on the leader for reads.

During the fill, the three replicas wrote 676 MB/s to their one disk, and flushes fell behind. The table was measured before replicas [paced their commits](bugs/overload/write-stall-during-fill.md).

## Slow machines

The manual has [the method](../docs/slow-machines.md#measuring-it).

`reference` at 30,000 tasks/s on [three 8-core machines](../docs/scaling.md#separate-machines), with a ping of 3.0 ms and steal below 0.1 cores; one run, with each fault for 15 s.
The healthy p99 of a second was 16 to 25 ms. No enqueue failed. The goal is a p99 within twice the healthy one from 5 s after the fault.

| Fault of one machine | Counts as slow after | Longest wait | p99 of each second from 5 s on | Goal |
|---|---|---|---|---|
| 20 ms of delay | 2.3 s | 1.3 s | 41 to 108 ms | Missed |
| 5% packet loss | 1.7 s | 0.8 s | 24 to 39 ms | Met |
| 88 ms per fsync | 2.7 s | 0.6 s | 20 to 38 ms | Met |
| One CPU, shared with 20 busy loops | 2.8 s; its store node after 5.1 s | 8.2 s | Up to 6.6 s; 42 to 69 ms from 10 s on | Missed |

## Retention

The manual has [the method](../docs/retention.md#measurements).

Each figure is of one run on JDK 25, on a 32-vCPU AMD EPYC VM. The archive of 0.5.0 takes [less CPU and fewer writes](archive-cost.md).

### Size of a retained task

| Disk per replica, for a task that completed at its first attempt | Bytes |
|---|---|
| Without an ordering key, with a worker ID of 11 characters | 75 |
| With an ordering key, and so a history entry, with a task key of 36 characters | 144 to 150 |

### Latency without the page cache

| Retained tasks | Dispatch p50 / p99 (ms) | Disk reads per task | Bytes written per task, all replicas and logs | Server CPU per task (µs) |
|---|---|---|---|---|
| None at the start, default memory | 2.9 / 82 | 0.00 | 5,300 | 332 |
| The same, with a retention of 15 s | 2.5 / 69 | 0.00 | 5,500 | 330 |
| 25 million | 9.9 / 41 | 0.97 | 12,800 | 379 |

The machine was otherwise idle, with at most 0.23 cores of steal. All replicas used one disk, and started from hard links to one loaded archive.
**The p50 misses the goal of 1.5 times that of an empty store.** The p99s are not comparable, because a few slow seconds determine the first two.
Latency with more than 25 million tasks is not measured.

### Disk and memory while keys expire

The [soak test](../docs/testing.md#soak) ran 30,000 tasks/s under faults with a retention of 5 minutes, on a busy machine. This replica was never restarted.

| Median of the 5 minutes up to minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| `state/` (MiB) | 1,042 | 1,223 | 1,231 | 1,240 | 1,248 | 1,280 |
| Resident memory (MiB) | 2,375 | 2,548 | 2,607 | 2,626 | 2,676 | 2,737 |

### Cost in one group

`StateMachineBenchmark` drives one of a node's three groups, without Raft or a network, so each row has a third of the stated tasks and memory. Keys
are random, 1% of the enqueues repeat an old one, and every task has a history entry. Cache and filters get 0.25 bytes per retained task. Reads are
system calls, so the page cache hides none. The machine was busy; CPU is thread time.

| Retained tasks per node | File reads per enqueue | Bytes written per task | Background CPU per task and replica |
|---|---|---|---|
| 25 million, arriving 25 times as fast as at peak load | 1.17 to 1.30 | 540 | 5.4 µs |
| 250 million, arriving 21 times as fast | 1.09 to 1.23 | 675 | 7.3 µs |
| 27 million, expiring as fast as they arrive, at 3 times peak load | 1.06 | 615 | 6.0 µs |

[The journal](retention.md) has the commands, and the same runs with every row in RocksDB.

## Interfaces

The manual has [the method](../docs/interfaces-performance.md#method).

The figures are of 0.4.0, from one run on a 32-vCPU AMD EPYC VM with one disk, on JDK 25. The VM lost 1.9 cores to steal on average, which raises the latencies.
Unless a table says otherwise, each broker had **one client thread**. On 4 cores, `fenceq broker` of 0.5.0 adds two [HTTP threads](../docs/placement.md#threads) for HTTP and SQS.
No case had a violation. Latencies are p50 / p99 in ms, and CPU is that of all servers in µs per task. The cases are short, so a p99 is approximate, and a
rate that held for 3 s may not hold through later compactions.

The response to an SDK's completion waits for the stream's next frame. Its latency is therefore long at low rates, but delays no task.

### At 100 tasks/s

| Payload | Interface | Offered/s | Completed/s | Enqueue | Dispatch | Completion | CPU |
|---|---|---|---|---|---|---|---|
| 64 B | Java SDK | 100 | 95 | 2.6 / 10.3 | 2.6 / 10.3 | 66.6 / 388.4 | 10,490 |
| 64 B | gRPC | 100 | 95 | 3.1 / 9.2 | 3.4 / 9.0 | 2.1 / 6.5 | 12,797 |
| 64 B | HTTP | 100 | 95 | 2.7 / 6.8 | 3.0 / 7.9 | 1.8 / 7.1 | 13,462 |
| 256 KiB | Java SDK | 100 | 95 | 5.5 / 12.5 | 5.2 / 11.7 | 60.8 / 379.1 | 15,579 |
| 256 KiB | gRPC | 100 | 95 | 5.4 / 12.3 | 5.8 / 12.4 | 2.0 / 7.3 | 16,643 |
| 256 KiB | HTTP | 100 | 95 | 7.5 / 15.0 | 8.4 / 17.6 | 2.0 / 9.5 | 16,084 |

Each row has fewer than 300 tasks. The CPU, 1.0 to 1.6 cores, includes heartbeats, JIT compilation and the checker's 50 `GetQueue` calls a second.

### Near and above capacity

| Payload | Interface | Offered/s | Completed/s | Enqueue | Dispatch | Completion | CPU |
|---|---|---|---|---|---|---|---|
| 64 B | Java SDK | 100,000 | 99,836 | 12.2 / 38.9 | 11.7 / 32.9 | 8.8 / 25.7 | 69 |
| 64 B | gRPC | 30,000 | 29,832 | 6.1 / 13.6 | 7.6 / 15.7 | 5.6 / 12.4 | 181 |
| 64 B | gRPC | 50,000 | 50,051 | 11.8 / 31.8 | 16.2 / 51.6 | 12.1 / 27.7 | 112 |
| 64 B | gRPC | 100,000 | 50,799 | 1036.3 / 2302.0 | 158.0 / 291.1 | 18.6 / 33.2 | 119 |
| 64 B | HTTP | 30,000 | 29,644 | 12.6 / 42.7 | 15.0 / 43.3 | 9.5 / 23.8 | 199 |
| 64 B | HTTP | 50,000 | 32,586 | 1281.0 / 3006.5 | 272.9 / 383.0 | 16.9 / 39.5 | 164 |
| 64 B | HTTP | 100,000 | 36,155 | 4411.4 / 7606.3 | 257.0 / 352.8 | 14.6 / 37.9 | 157 |
| 256 B | SQS | 30,000 | 29,933 | 20.1 / 54.5 | 20.7 / 55.9 | 5.0 / 18.4 | 182 |
| 4 KiB | Java SDK | 25,000 | 24,884 | 5.4 / 14.4 | 5.2 / 13.7 | 4.6 / 42.4 | 216 |
| 4 KiB | gRPC | 25,000 | 24,932 | 11.0 / 27.1 | 13.9 / 35.1 | 10.4 / 25.6 | 219 |
| 4 KiB | HTTP | 25,000 | 23,341 | 283.6 / 1154.0 | 235.5 / 394.2 | 26.7 / 64.2 | 268 |
| 256 KiB | Java SDK | 600 | 596 | 8.8 / 22.6 | 8.3 / 22.0 | 19.9 / 364.3 | 6,432 |
| 256 KiB | gRPC | 600 | 591 | 8.2 / 20.5 | 8.9 / 22.3 | 4.7 / 15.0 | 6,054 |
| 256 KiB | HTTP | 600 | 593 | 11.5 / 288.0 | 13.0 / 268.0 | 5.6 / 64.3 | 6,740 |

The SQS row has the load of `workloads/sqs.json`, measured for 6 s.

The client threads limit unary calls. With small payloads, one thread carries about 17,000 tasks/s over gRPC and 11,000 over HTTP, and throughput stays
there when more is offered. For higher rates, use an SDK, or raise `--client-threads` for gRPC and `--http-threads` for HTTP and SQS. With **two client threads** per broker, on another VM without steal:

| Payload | Interface | Offered/s | Completed/s | Enqueue | Dispatch | Completion | CPU |
|---|---|---|---|---|---|---|---|
| 64 B | gRPC | 50,000 | 49,657 | 3.7 / 10.2 | 5.2 / 13.4 | 3.8 / 10.0 | 167 |
| 64 B | HTTP | 50,000 | 49,769 | 7.6 / 35.7 | 11.8 / 47.6 | 6.8 / 24.2 | 198 |
| 64 B | HTTP | 100,000 | 50,690 | 1035.8 / 2390.0 | 166.5 / 302.6 | 14.1 / 39.0 | 200 |

### Skews

Payloads are 64 B.

| Case | Interface | Offered/s | Completed/s | Enqueue | Dispatch | Completion | CPU |
|---|---|---|---|---|---|---|---|
| `even` | Java SDK | 10,000 | 9,986 | 3.2 / 8.6 | 3.1 / 8.5 | 3.4 / 11.3 | 552 |
| `even` | gRPC | 10,000 | 9,977 | 3.8 / 9.5 | 4.6 / 11.0 | 3.2 / 7.9 | 477 |
| `even` | HTTP | 10,000 | 9,998 | 4.7 / 12.5 | 5.7 / 13.6 | 3.8 / 10.0 | 500 |
| `zipf` | Java SDK | 10,000 | 9,979 | 2.4 / 7.2 | 2.4 / 7.0 | 2.7 / 9.7 | 363 |
| `zipf` | gRPC | 10,000 | 9,965 | 3.4 / 8.1 | 4.2 / 9.2 | 2.9 / 6.8 | 528 |
| `zipf` | HTTP | 10,000 | 9,982 | 3.5 / 9.4 | 4.4 / 10.4 | 2.9 / 7.5 | 485 |
| `hot-key` | Java SDK | 10,000 | 9,978 | 2.5 / 8.0 | 2.4 / 7.6 | 2.8 / 9.6 | 408 |
| `hot-key` | gRPC | 10,000 | 9,965 | 3.4 / 10.5 | 4.1 / 10.2 | 2.8 / 7.3 | 483 |
| `hot-key` | HTTP | 10,000 | 9,968 | 3.4 / 10.6 | 4.1 / 10.5 | 2.7 / 7.4 | 513 |
| `one-slot` | gRPC | 10,000 | 9,973 | 4.8 / 12.2 | 5.4 / 12.9 | 4.0 / 10.0 | 538 |
| `one-slot` | HTTP | 10,000 | 9,962 | 4.1 / 10.0 | 4.7 / 10.8 | 3.5 / 8.5 | 535 |

| Case | Load |
|---|---|
| `even` | The default case |
| `zipf` | 2,000 queues of one partition, with a Zipf exponent of 1.5 |
| `hot-key` | Skewed keys, of which the first has 200 tasks/s |
| `one-slot` | 600 workers that each poll for one task |

The script ends with cases that have handlers of 30 s. They were not measured.

## The TypeScript SDK

The manual has [the method](../docs/typescript-sdk.md#speed).

One run of `node bench/measure.js HOST:PORT` on 0.4.0: one process of Node.js 20, and a new `cluster up` on 12 other cores of a 32-vCPU AMD EPYC VM, with one client thread per broker.
Each case enqueues a backlog and then drains it. The CPU is that of the Node.js process, per task.

| Payload | Concurrency | Enqueues/s | CPU (µs) | Dispatches/s | CPU (µs) | One task from call to handler, p50 (ms) |
|---|---|---|---|---|---|---|
| 256 B | 512 | 37,000 | 17 | 30,900 | 19 | 2.3 |
| 256 B | 16 | 6,300 | 29 | 5,100 | 41 | 2.2 |
| 256 B | 1 | 690 | 211 | 690 | 187 | 2.1 |
| 16 KiB | 128 | 6,900 | 71 | 8,500 | 43 | 2.1 |
| 1 MiB | 8 | 170 | 2,000 | 450 | 1,270 | 11.3 |

## Soak

The manual has [the method](../docs/testing.md#soak).

One run of `bin/soak results` (seed 715962), on a development build of 0.4.1, JDK 17 and 20 cores of a shared AMD EPYC virtual machine whose other 12 were busy,
**fails one verdict: 9,014 of 108,903,024 enqueues (0.008%) failed.** It had no violation of G1-G5 through 282 faults, and passed the memory verdict.
The table has the median of the ten minutes that end at each minute.

| Minute | 10 | 20 | 30 | 40 | 50 | 60 | Highest sample |
|---|---|---|---|---|---|---|---|
| Broker: resident memory (GiB) | 3.42 | 3.54 | 3.54 | 3.55 | 3.55 | 3.56 | 3.61 |
| Broker: live heap (MiB) | 29 | 36 | 20 | 31 | 20 | 21 | 49 |
| Broker: threads | 37 | 37 | 37 | 37 | 37 | 37 | 41 |
| Broker: file descriptors | 164 | 164 | 165 | 164 | 165 | 164 | 218 |
| Replica: resident memory (GiB) | 2.29 | 2.52 | 2.70 | 2.76 | 2.83 | 2.89 | 2.97 |
| Replica: live heap (MiB) | 585 | 686 | 689 | 690 | 715 | 726 | 727 |
| Replica: threads | 181 | 179 | 181 | 180 | 181 | 181 | 186 |
| Replica: file descriptors | 731 | 1662 | 1764 | 1798 | 1776 | 1703 | 1827 |
| Replica: allocated through `malloc` (MiB) | 183 | 362 | 470 | 494 | 514 | 588 | 594 |
| Replica: `state/` (GiB) | 1.12 | 3.48 | 3.76 | 3.81 | 3.78 | 3.79 | 3.89 |
| Replica: `raft/` (GiB) | 0.99 | 1.07 | 1.14 | 1.30 | 1.31 | 1.32 | 3.74 |

The replica's resident memory still rises by about 6 MiB a minute, which is within the verdict's tolerance. No longer run shows where that ends.

## Replacing a replica

The manual has [the method](../docs/testing.md#replacing-a-replica).

Measured once, on seven AMD EPYC virtual machines (6 cores per store node, 4 per broker, 8 for the load), JDK 25, with a tunneled network whose round trip is 2 ms:

| Quantity | Result |
|---|---|
| Load, and the link of the emptied replica | 30,000 tasks/s; 500 Mbit/s |
| Time until it had caught up | 192 s for 11.0 GB; the link alone needs 176 s |
| Largest logs on the other nodes, and files kept only for the copy | 3.9 GB; 0.04 GB |
| Median of each second's dispatch p99, during and after the copy | 26 ms; 30 ms |
| Failed enqueues and violations in 13,503,197 tasks | 0 |

Writes wait while a second replica is paused or down. The backlog's files hardly change, so only the simulation below covers compaction that outruns the link.
