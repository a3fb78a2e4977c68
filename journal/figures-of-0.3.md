# Figures of 0.3.0

These ran on idle 32-vCPU AMD EPYC VMs with JDK 25, with 30 s of warm-up and 60 s measured unless they say otherwise. A figure marked † ran with
the owner's loop paced at 100 µs instead of 200 µs. The goals are those of that release. [Performance](../docs/performance.md) has the current figures.

## `reference`

30,000 tasks/s, 40,000 queues, 6,000 workers and 0.5% store timeouts. `baseline` is the first complete version. It alternated with the first
three † runs; the other runs had VMs of their own. *Steal* is the CPU that the VM's host gave to others. Without it, the generator's
send lag had a p99 of 0.4-0.6 ms.

```sh
STORE_TIMEOUT_RATE=0.005 bin/benchmark workloads/reference.json
```

| Runs | p50 (ms) | p99 (ms) | p99.9 (ms) | Server CPU per task (µs) | Steal (cores) |
|---|---|---|---|---|---|
| **0.3.0** | 2.3, 2.3, 2.3 | **8.6, 7.6, 9.6** | 18.8, 16.7, 24.7 | 291-297 | 0.0 |
| † | 2.3, 2.5, 2.4, 2.4 | 8.5, 10.5, 15.2, 9.3 | 19.0, 22.6, 31.3, 23.2 | 314-322 | 0.1-0.2 |
| †, on a contended host | 7.1, 3.1 | 65.2, 36.1 | 95.2, 53.9 | 284-287 | 4.0, 2.8 |
| `baseline` | 4.7, 5.1, 4.5 | 12.4, 14.3, 10.6 | 20.8, 25.2, 47.4 | 282-291 | 0.1-0.3 |
| † with 1.2% store timeouts, about 200 per second; 25 s + 20 s | 2.3 | 7.9 | 24.8 | 316 | 0.0 |
| † with TLS and tokens; 25 s + 20 s | 2.9 | 12.1 | 35.0 | 348 | 0.0 |

The goals are a p99 of 10 ms and a p99.9 of 25 ms. The margin is small: the brokers' core threads are 73% busy, and the tail needs cores
that are not shared. `cluster up` starts brokers without their warm-up, so tasks wait for up to 6 s during the first 8 s.

## `peer`, beside PostgreSQL and Kafka

4 queues of 6 partitions, 10,000 keys, 256 B, no handler time, and the servers on 12 cores. The three † runs alternated with
PostgreSQL on one VM. fenceq's generator has 6 event loops; with 3, it raised the p99 by about 1 ms.

```sh
export SERVER_CPUS=0-11 GENERATOR_CPUS=12-31
bin/benchmark workloads/peer.json
BROKER_COUNT=4 bin/benchmark workloads/peer.json --warmup-seconds 4 --seconds 12 \
  --case ratePerSecond=50000 --case ratePerSecond=90000 --case ratePerSecond=125000 --case ratePerSecond=150000
```

| At 30,000 tasks/s | p50 (ms) | p99 (ms) | Server CPU per task (µs) |
|---|---|---|---|
| **fenceq**, 30 s + 30 s | **1.9** | **3.8** | 200 |
| fenceq † | 1.8, 1.8, 1.7 | 4.0, 4.1, 3.7 | 221-223 |
| PostgreSQL 18.6, `SKIP LOCKED`, quorum commit | 5.6, 5.1, 4.9 | 14.3, 11.0, 11.4 | 145-151 |
| Kafka 4.4, fsync; 12 s + 15 s | 9.4, 10.7, 10.1 | 19.1, 21.9, 21.2 | 92-104 |
| Kafka 4.4, no fsync; one short run on another VM | 1.9 | 8.1 | 165 |
| `baseline`, 22 s + 12 s | 4.0 | 9.6 | 213 |

Neither peer deduplicates by task key here, and Kafka has no lease per task. The goal of half PostgreSQL's latency is met. That of
half its CPU is **missed**: at this rate, wake-ups and system calls take about half of the brokers' time.

| Highest rate with a p99 under 100 ms; runs of 6 to 15 s per rate | Tasks/s | p99 (ms) | Next rate tried |
|---|---|---|---|
| **fenceq** †, 4 brokers; 64 µs of CPU per task | **150,000** | 29, 34, 26 | 170,000: completed 138,000 |
| PostgreSQL, on another VM | 45,000 | | 60,000 |
| Kafka with fsync, on another VM | At least 240,000 | | |
| fenceq †, `workloads/one-partition.json`; the goal of 100,000 is **missed** | 65,000 | 25 | 75,000: completed 63,000 |
| fenceq †, `workloads/hot-key.json`; the goal is 500 | At least 700 | 4.0 | |

![Dispatch p99 against the offered rate](latency-throughput.svg)

An owner's thread takes about 15 µs per task when it is saturated, which limits one partition, and is why 150,000 tasks/s need a
fourth broker. The journal has the [owner's costs](owner-cost.md) and the [stages of a task](commit-path.md).

## Commit 366d5e7, alternated with 0.3.0

This build had Armeria on the client port, one client thread on 12 cores, and a request interval per thread. On the VM of the current figures, 0.3.0 ran `reference`
with a p50 of 2.4 ms, a p99 of 6.8 ms, a p99.9 of 13.4 ms and 301 µs per task, and its longest wait was 7.1 s.

### Three zones

Three network namespaces each have a store node and a broker, and a fourth has the clients. All are equally far apart.

```sh
sudo bin/zone-benchmark 40 workloads/peer.json --rate 1000 --warmup-seconds 8 --seconds 10
sudo bin/zone-benchmark 40 workloads/reference.json --rate 1000 --warmup-seconds 12 --seconds 10 \
  --set queues.count=2000 --set workers.count=300 --set requiresStoreTimeouts=false
sudo SERVER_CPUS=0-11 GENERATOR_CPUS=12-31 bin/zone-benchmark 1 workloads/peer.json --warmup-seconds 22 --seconds 10
```

| 40 ms apart, 1,000 tasks/s, no steal | p50 (round trips) | p99 (round trips) | Goals |
|---|---|---|---|
| `peer` | **2.05** | **2.35** | 2.2 and 3 |
| `reference` | **2.06** | **2.74** | 2.3 and 3.3 |

| 1 ms apart, 30,000 tasks/s | p50 (ms) | p99 (ms) | Server CPU per task (µs) | Steal (cores) |
|---|---|---|---|---|
| `peer` | **5.6, 5.0, 5.1** | **12.2, 13.0, 13.3** | 277-283 | 0.0-0.1 |
| `peer`, 0.3.0 | 9.4, 8.9, 9.4 | 15.7, 13.4, 14.7 | 222-228 | 0.1-0.2 |
| `reference`, 28 s + 12 s; the generator's send lag had a p99 of 42 ms | 6.5 | 87 | 355 | 0.0 |

`reference` **misses** its goal of a p99 of 10 ms here.
Three hosts run [three Raft groups](../docs/placement.md), which saves round trips and costs CPU.

### One machine

```sh
STORE_TIMEOUT_RATE=0.005 bin/benchmark workloads/reference.json --warmup-seconds 25 --seconds 15
```

| | p50 (ms) | p99 (ms) | p99.9 (ms) | Server CPU per task (µs) | Steal (cores) |
|---|---|---|---|---|---|
| `reference` | 2.2, 2.4, 2.3 | **6.4, 6.9, 7.2** | 10, 15, 132 | 269-275 | 0.0-0.2 |
| `reference`, 0.3.0 | 2.5, 2.2, 2.3 | 7.5, 11.1, 10.4 | 14, 35, 23 | 287-298 | 1.0, 0.0, 0.0 |
| `shared-group`, 27 s + 13 s | 2.4 | **7.5** | 14 | 292 | 0.0 |

The goals of a p99 of 5 ms and of 145 µs per task are **missed**, and that of a p99.9 of 15 ms in one run. At this rate, wake-ups, system calls
and cache misses take most of the CPU, and the threads that serve the 6,000 connections take about 130 µs per task. When the full load
meets a new cluster, tasks wait for up to 5 s, and `shared-group` needs about 16 s to reach these latencies.

### Highest rates

Each step is a `--case ratePerSecond=N` of one `bin/benchmark` run, with 3 to 4 s of warm-up and 4 to 5 s measured, the servers on 12 cores and
under 0.1 cores of steal. The limit is a p99 of 100 ms. All three goals are **missed**.

| | Tasks/s | p99 (ms) | Next step | 0.3.0 | Goal |
|---|---|---|---|---|---|
| `peer`; 54 µs of CPU per task | **150,000** | 23, 56, 28 | 170,000: p99 328, 345, 31 ms | 150,000 | 300,000 |
| `workloads/one-partition.json` | 50,000 | 14 | 65,000: completed 52,000 | 65,000 | 100,000 |
| `peer` with `--set api=http --set workers.count=18 --set producerCount=12` | 25,000 | 86 | 30,000: completed 26,000 | 20,000; p99 107 ms at 25,000 | 50,000 |

The first `peer` run had a p99 of 144 ms at its step of 120,000. One partition is served by one thread, and is slower than in 0.3.0.
At its second step of 30,000, `peer` had a p50 of 1.9-2.0 ms, a p99 of 4.5-5.0 ms and 184-186 µs of CPU per task; 0.3.0 had 2.1 ms, 4.4-5.6 ms and 200-209 µs.

### Beside PostgreSQL and Kafka

One run each of `peer` on one further VM, with 12 s measured, the servers on 12 cores and under 0.2 cores of steal. fenceq is commit 445ec88.
Neither peer deduplicates by task key here, and Kafka has no lease per task. The peers' drivers are not in this repository.

| At 30,000 tasks/s | p50 / p99, one machine (ms) | p50 / p99, zones 1 ms apart (ms) | Server CPU per task, one machine (µs) | Highest rate, steps of 4 s |
|---|---|---|---|---|
| **fenceq** | **2.0 / 5.3** | **6.3 / 18.5** | 182 | See above |
| PostgreSQL 18.6, `SKIP LOCKED`, quorum commit | 4.8 / 7.8 | 16.7 / 62.3 | 140 | At least 60,000 |
| Kafka 4.4, fsync | 10.0 / 22.9 | 20.3 / 38.0 | 102 | At least 300,000 |

Across zones, fenceq has at most half the latency of the best peer in this run, narrowly at p99. Kafka has reached a p99 of 22 to 24 ms there on other
VMs, and against that the goal is missed. On one machine only the p50 is under half. fenceq carries at most half of Kafka's throughput.
