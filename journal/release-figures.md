# Figures of 0.5.0

This entry compares the release with its goals, and holds the single runs that the manual omits. [Performance](../docs/performance.md#method) has the method.
Earlier figures are in the entries of [0.3.0](figures-of-0.3.md) and [0.4](figures-of-0.4.md).

## The goals

Each figure is of the development build that its row names, and the code changed afterwards. Runs are on an idle 32-vCPU AMD EPYC VM unless a row or its link says otherwise.

| Measurement | Goal | Verdict | Figure |
|---|---|---|---|
| **Throughput** | | | |
| `peer-wide` on 12 cores | 600,000/s | Missed | 360,000/s in three runs (76e4acc6) |
| The same, beside Kafka's share groups | Above them in one run | Not measured | They held 400,000/s on another VM. |
| `peer` | 400,000/s | Missed | 220,000/s in three runs (76e4acc6) |
| One partition | 200,000/s | Missed | 70,000/s in one short run (86187c99) |
| HTTP with one task per call | 100,000/s | Missed | 45,000/s in three runs (e61c720b); saturated at [59,000/s](#interfaces) |
| SQS in batches | 150,000/s | Missed | 55,000/s in three runs (e61c720b); saturated at 62,000 to 74,000/s |
| **Cost** | | | |
| CPU per task at the highest rate: brokers; all servers | 9; 17 µs | Missed | 13 µs in one short run (86187c99); 21 to 23 µs in three runs (76e4acc6) |
| Allocation in the broker | 1 kB | Missed | [4.9 kB](where-the-time-goes.md#what-stands-in-the-way) in the owner alone |
| Bytes written per replica | 650 B | Not measured below the limit | 640 to 666 B in three overloaded runs of 36 s (755a7c2b) |
| Server CPU per task on `reference` | 150 µs | Missed | 290 to 296 µs (9232c3b2) |
| Java SDK and generator on `peer` | 15 µs | Not measured | 15 to 17 µs on `peer-wide`, in single short runs |
| **Latency** | | | |
| `reference` on loopback, p99 | 5 ms | Missed | 8.9, 16 and 13 ms on a busy host (9232c3b2); 6.8 ms in one run of 30 s (86187c99) |
| `shared-group` on loopback, p99 | 5 ms | Missed | [7.7 ms](#single-runs-of-1a730488) in one run (1a730488) |
| `reference`, three zones 1 ms apart, p99 | 10 ms | Not measured | |
| `peer` and `reference`, three zones 40 ms apart, p50 | 2.2 round trips | **Met** in one run each | [2.06 and 2.07](#three-zones) (1a730488) |
| **Peak** | | | |
| `peak`, p99: healthy; a machine down; its catch-up | 25; 50; 50 ms | Missed | [82,000 to 99,000 of the 150,000 tasks/s](peak.md) completed; no run had a p99 under 100 ms, on contended machines |
| Longest wait on `peak`: killed; paused or cut off | 1; 2 s | Missed; not measured | 23 to 54 s after a kill at 60,000 tasks/s |
| 500,000 leased tasks, and then a failure | No lease expires | Missed | 440,000 leases, of which 42,000 expired |
| **Overload** | | | |
| Delivered under 2 to 3 times the capacity for 60 s | 90% | Missed, already in 22 s | [52, 45 and 47%](../docs/overload.md#results) of the capacity before (724a7691) |
| Healthy after its end | Within 5 s | Missed in two of three runs | 0.9, 2.1 and 22 times the healthy p99 |
| The same with 3,000 keys, or retries without a budget | 90% | Not measured | |
| Other queues' p99 beside 1 flood; 10 floods; large tasks | 2x | Missed | 4.3 to 4.4x; 8.8 to 14x; 2.6 to 6.0x |
| The same beside a retry storm | 2x | **Met** | 1.8, 1.9 and 1.3x |
| **Backlog and retention** | | | |
| 5 million tasks at 30,000/s: live p99; drain | 50 ms; 100,000/s | Missed | [1,168 ms; 94,600/s](#backlog) in one run (1a730488) |
| The same, faster than the disk: live p99 | 100 ms | Not measured | |
| `reference` with 250 million keys | 1.5x of empty; 0.05 reads per enqueue | Not measured | |
| **Growth** | | | |
| A replica set is added and removed, with 50 million keys | p99 50 ms; no wait over 1 s; 2 million rows/s | Missed; latencies not shown | About [200,000 rows/s](shard-moves.md) in smaller runs on busy machines |
| From 1 to 16 partitions under 20,000 tasks/s | No wait over 1 s; spread within 60 s | **Met** in one run | 158 ms (755a7c2b); [missed on busy machines](splits.md) |
| **Scale** | | | |
| Simulated frames per task with 100 to 1,000 brokers: normal; busy | 2; 3.5, and level | **Met** with a namespace per pool | [0.8 to 1.2; 1.5 to 2.9](../docs/scaling.md#simulated-frames-between-brokers). One namespace for all pools misses it. |
| `scale` on 3 and 12 machines | 120,000/s; 80% of linear | Missed | On contended machines, a p99 of 151 ms or more at 60,000/s; 149,000/s completed |
| Rolling restart of 400 brokers | p99 1.3x; no failed enqueue | **Met** in one run | [154 ms](../docs/scaling.md#separate-machines), against 161 and 229 ms when healthy; 400 of 909 brokers |
| 1,000 machines under `reference` | p99 100 ms; no violation or failed enqueue | Missed | 161 and 229 ms with 909 brokers on 480 machines; no violation or failed enqueue |
| **Regions** | | | |
| 2 + 2 + 1 replicas at 10,000 tasks/s; a region is cut off | 2.3 round trips; serving within 5 s | p50 met; the wait missed | [2.3 round trips; one task waited 5.02 s](regions.md#measurements), in one run on a contended host |
| Continuous backup beside `reference`: recovery point; p99; promotion | 5 s; 1.2x; 60 s | **Met**; not shown; **met** | [2.7 s; unknown; 18 s](continuous-backup.md#measurements), in one run on a contended host |
| **Fairness** | | | |
| The others' p99 beside a batch of 200,000 tasks | 2x, plus a handler's time | **Met** | [21, 17 and 17 ms](fairness-keys.md), against bounds of 29, 28 and 30 ms |

## Single runs of 1a730488

Each is one run, without a run of 0.4.1 beside it, and had under 0.1 cores of steal.

`shared-group` had a dispatch p50 of 2.9 ms, a p99 of 7.7 ms and a p99.9 of 15 ms, at 311 µs of server CPU per task. Its history passed.

### Three zones

The zones were 40 ms apart, and the load was 1,000 tasks/s. The two clusters ran at the same time, on 16 cores each. Both histories passed.

| Workload | Dispatch p50 (ms) | In round trips | p99 (ms) | In round trips |
|---|---|---|---|---|
| `peer` | 82.4 | 2.06 | 93.8 | 2.35 |
| `reference` | 82.7 | 2.07 | 106.6 | 2.67 |

### Failover

`FAULTS="kill:1 pause:2" bin/failover-benchmark 0 workloads/reference.json` passed, and no enqueue failed. The longest wait of the cold start was 0.35 s.

| Fault of 5 s | Longest wait (s) | p99 of its later seconds (ms) | Longest wait after the return (s) | p99 of the seconds after the return (ms) |
|---|---|---|---|---|
| Machine 1 is killed | 0.77 | 7 to 12 | 0.21 | 21 to 144 |
| Machine 2 is paused | 0.90 | 21 to 38 | 0.31 | 21 to 119 |

The five seconds before the first fault had a median p99 of 80 ms, against 20 ms in [0.4.0](figures-of-0.4.md#failover). The p99 was lowest while a machine was down. The cause was not traced.

### Backlog

The servers had 12 cores and one disk, and the options were `--tasks 5000000 --payload-bytes 2560 --fill-rate 30000 --drain-seconds 45 --probe-seconds 5`.
**The measuring script's own timeout ended the run before its last checks,** so it has no verdict, and no latency during the drain.

| Measurement | Result |
|---|---|
| Fill | 25,200 tasks/s, of 30,000 offered |
| Live dispatch p50 / p99 before the fill; during it | 1.6 / 4.8 ms; 92 / 1,168 ms |
| Drain, over its first 45 s and 4.3 million tasks | 94,600 tasks/s |
| Takeover when full; during the drain | 0.10; 0.17 s |
| Per replica when full: state; log; resident memory | 14,100 MiB; 4,200 to 6,500 MiB; 2,760 MiB |

## Interfaces

These are single runs of 4b395120 with the servers on 12 cores, and without a run of 0.4.1 beside them. Each step rose to its rate in 4 s and measured 6 s, with the other settings of
[the manual](../docs/interfaces-performance.md#sustained-rates). The HTTP steps had about 0.7 cores of steal.

| Interface | Offered/s | Completed/s | Dispatch p50 / p99 (ms) | Server CPU per task (µs) |
|---|---|---|---|---|
| HTTP | 55,000 | 48,700 | 844 / 1,145 | 218 |
| | 70,000 | 58,500 | 924 / 1,541 | 184 |
| | 85,000 | 58,400 | 2,107 / 3,160 | 184 |
| | 100,000 | 59,600 | 3,152 / 5,022 | 180 |
| Unary gRPC | 50,000 | 48,900 | 141 / 328 | 194 |
| | 65,000 | 47,500 | 1,540 / 2,581 | 197 |
| | 80,000 | 48,000 | 2,953 / 4,702 | 195 |
| SQS | 60,000 | 60,200 | 63 / 138 | 174 |
| | 80,000 | 74,100 | 306 / 816 | 145 |
| | 100,000 | 63,900 | 2,155 / 3,566 | 167 |
| | 150,000 | 62,000 | 5,284 / 10,748 | 172 |

At their limits, HTTP and SQS use 10.7 of the 12 cores. So the [further threads](unary-interfaces.md#the-worst-gap-is-the-number-of-threads) removed the limit of one thread per broker, but the goals
need a task to cost 120 and 80 µs. Unary gRPC is no faster than in [0.4.0](figures-of-0.4.md#near-and-above-capacity), which carried 50,000 tasks/s at 112 to 167 µs with smaller payloads and a quarter of the workers.
No profile was taken, so the cause of the higher cost is unknown.

The large payloads ran on one new cluster, for 3 s after 3 s of rising load, with 10,000 keys and 36 workers.

| Payload | Interface | Offered/s | Completed/s | Dispatch p50 / p99 (ms) | Server CPU per task (µs) |
|---|---|---|---|---|---|
| 4 KiB | Java SDK | 15,000 | 14,900 | 5.4 / 17 | 482 |
| | Unary gRPC | 15,000 | 14,800 | 7.7 / 17 | 635 |
| | HTTP | 15,000 | 14,900 | 9.3 / 21 | 654 |
| | Java SDK | 40,000 | 39,900 | 9.9 / 26 | 181 |
| | Unary gRPC | 40,000 | 38,900 | 58 / 109 | 247 |
| | HTTP | 40,000 | 38,500 | 62 / 163 | 287 |
| 256 KiB | Java SDK | 800 | 785 | 10 / 26 | 5,480 |
| | Unary gRPC | 800 | 785 | 13 / 30 | 8,404 |
| | HTTP | 800 | 785 | 15 / 34 | 8,438 |

The first case of each interface includes its compilation.

## Overload

[The manual](../docs/overload.md#results) has the three runs. They offered 602,000, 766,000 and 630,000 tasks/s to the 12 queues. A single flooded queue got 37,000 to 41,000 tasks/s,
which is about 30% of the spare capacity, and ten got 94,000 to 122,000. The tasks of 1 MiB got 166 to 199 a second.

A run with overloads of 60 s was ended by the measuring script's own timeout, before it printed its result. Its capacity was 268,000 tasks/s.

## Runs that show nothing

`peer` and `reference` each ran three times across zones 40 ms apart, on six shared cores of a machine with a load average of 100 to 160. The p50 was 2.3 to 3.6 round trips for `peer` and 2.8 to 6.8
for `reference`, and the generator's own send lag had a p99 of 4 to 10 ms. In `reference`, the p99 was 7 to 40 s, which was not traced. The histories passed. The guess that such a run counts round trips
whatever the machine's load was wrong.
