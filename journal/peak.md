# The peak workload

**The target is missed.** The [second round](#second-round) removed the collapse. In the first, three machines of 8 cores carried 60,000 tasks/s of `peak` with a p99 of 66 ms, and at most 110,000 to 126,000 tasks/s. At 150,000 they
collapsed in three of four runs. The target is 150,000 tasks/s with a p99 of 25 ms, and of 50 ms with a machine down.

**Questions for borrowed machines.** `peak` had never run, and needs 32 idle cores. On one host of that size: which threads saturate first, and on what?
On three machines of 8 cores: does that hold when each machine has its own disk and network stack?

## Setup

All runs had 500,000 queues, 20,000 workers and 0.5% store timeouts, on shared AMD EPYC virtual machines with JDK 25. **Each figure is one run,** and the machines changed between runs.
One further run lost a generator at its start, and is left out. No run reported a violation, but only the one marked as whole reached its final check for lost tasks.

- *One host* has 32 cores: 6 per pair of broker and store node, and 14 for the generator. Its host took 1 to 12 cores as steal.
- *Three machines* have 8 cores each, and five further ones run the generators. Packets pass through a tunnel process, with a round trip of 2 to 3 ms.
  Each generator has its own queues, so the busiest queue has a fifth of its share in the workload, which is easier.

## Where the time goes

Three machines, at f8e92a59 without the commits of others from its last quarter of an hour, with `--batch-millis 4`. The second column also had `--keep-when-slow` and `-Xmx7g` on the brokers.

| | 60,000 tasks/s, whole run | 150,000 tasks/s offered |
|---|---|---|
| Completed per second, over 60 s | 59,980 | 110,000 |
| Time for the workload's 9 million tasks | | 82 s at that rate |
| The limit | 4.4 ms per task: two round trips and an `fdatasync` | 16 s; 6 s without the tunnels |
| Server CPU per task: gateways; owners; store; with collectors and compilers | 42; 37; 49; 130 µs | 31; 39; 44; 117 µs |
| **Phases: typical; slowest 1%** | | |
| The generator's send lag | 0.1; 2.3 ms | Not reported |
| A store write, up to the bucket's bound | 10; 25 ms | 50; 250 ms |
| From ready to hand-out at the owner, likewise | 10; 25 ms | 100; 1,000 ms |
| An enqueue at the gateway, likewise | 25; 50 ms | 250; 1,000 ms |
| Dispatch, end to end | 26; 66 ms | About 150 ms; up to 60 s |
| **Shares of the 24 cores, over 5 s** | | |
| Computing | 23% | 45% |
| Sending and receiving: kernel time of the event loops | 8% | 8% |
| The tunnels, and interrupts outside the nodes | 18% | 20% |
| Disk: the log's thread, and I/O wait | 4% | 2% |
| Steal | 2% | 7% |
| Idle | 45% | 18% |

The limit counts the [roofline](../docs/performance.md#highest-rate) of 4.5 µs per task and four TCP segments: a hand-out, a completion and their acknowledgments.
In the first column, a segment cost 2.9 µs in the nodes and 6.7 µs in the tunnel. That makes 43 µs, or 560,000 tasks/s. A disk was 29 to 41% busy at 82 MB/s.

**Why the last were last.** At 60,000 tasks/s, a broker paused for 18 to 98 ms per young collection, for 0.6 to 0.8% of the time. The 27 measured seconds with such a pause had a
median p99 of 60 ms, and the others of 45 ms. In those, a task waits for two batch intervals and the tunnels. The servers sent 6.4 segments per task.
At 150,000 tasks/s, the owners serve the queues in turn, so the busiest queues wait until their enqueues time out. No thread was more than 65% busy, but on the two slower machines the event loops
waited for a core for over half as long as they ran.

## Changes

On one host, with 100,000 tasks/s offered from a cold start:

| | Before (c3f71ba0 with the first change below) | After (3c2bd340, which also has changes of the store) |
|---|---|---|
| Completed per second, from the 25th second | 50,000 | 106,000 |
| Server CPU per task | About 210 µs | About 125 µs |
| The leader's reads of RocksDB | 46% of its CPU time | The pool of readers took 0.36 cores, against 0.50 at half the rate |
| Young collections of a broker | 56 to 222 ms | 40 to 141 ms |
| Generator | Two processes, 20,000 connections, 10.8 cores | One process, 2,000 connections, 10.1 cores |

The two runs were on different hosts, and **the gain of each change was not measured by itself,** except where the table says so.

| Cause | Change | Evidence |
|---|---|---|
| A worker with 16 slots opened a stream to each broker, which made 60,000 streams. | A pool with 64 workers at a broker keeps one stream each. | By construction. A count per gateway was replaced, because a rarely used thread told its workers to spread again. |
| Each gateway cached half of the routes that fit, in an order that every hit rewrote, and all scans together read 25,600 routes a second. | One cache per broker, which a hit does not write; one scan, five times as fast | Before, 386,000 of 500,000 routes per broker were in memory after 38 s, counting duplicates. |
| The Java SDK kept 200,000 hints, as four objects each. | One word per queue | |
| A partition beyond 128 per shard left memory, and its next task read three rows. | It stays while the limit on partitions has room. | `PartitionCacheTest` counts no read. An idle queue takes 1.5 kB at a broker that also has its catalog rows, within the limits of those caches. |
| Pooled buffers all grew to the largest size, overflowed the pool and grew again. | Two size classes | It was 25% of a broker's allocation. |
| Each millisecond of lease deadlines had a tree node. | Buckets of 256 ms until one is the first | The look-up alone was 4.7% of a broker's CPU time with 9 s handlers. |
| An overloaded owner passed five times over all waiting queues, every 50 ms. | One pass | It was 14% of an owner's CPU time. |
| Every heartbeat was a packet. | On a shared connection it waits up to 50 ms for another stream's frame. | Alone: 10,460 instead of 11,500 segments a second to 1,200 workers at 9,000 tasks/s |
| Each owner thread had its own share of the limit on leases. | The threads share it, and it is a third higher. | Three brokers held 440,000 leases. 120,000 in one queue did not run on real processes. |

**Wrong guesses.** That fewer shards would make commits cheaper: 128 instead of 1,024 halved the commits, and the owners' CPU time per task stayed at 34 to 37 µs.
That a concurrent collector would remove the collapse: ZGC cost the owners a tenth more, and both runs with it collapsed sooner, after which allocations stalled even with 7 GiB.

## What stands in the way

**1. A collapse that outlasts its cause.** Offered 150,000 tasks/s, three machines:

| Brokers' settings | Trigger | Completed per second afterwards |
|---|---|---|
| Defaults | After 55 s, and 126,000 tasks/s in the last 15, a full collection took 549 ms. The membership removed the broker after 613 ms. | 12,000 |
| ZGC, ten generators | After 3 s a broker counted as slow, for its network. | Under 10,000 |
| ZGC, 7 GiB | After 16 s a broker counted as slow, for its CPU: it was the slowest machine. | 16,000 |
| `--batch-millis 4 --keep-when-slow`, 7 GiB | None | 110,000 for the whole 60 s |

Each trigger moves a third of the shards and streams onto machines that are already saturated. Their heartbeats then come late too, and brokers leave and join every few seconds.
In a collapsed cluster, a broker acquired 60 to 170 shards a second and held up to 11,800 streams instead of 6,700. Lease notices, reconnections and refusals took its CPU time, and no method took over 14% of a thread's.
Removals and moves need a backoff that grows while the remaining machines are saturated. That was not built.

**2. Collections.** Under overload, a broker promotes 30 MB/s, so the default heap needs a full collection within a minute, and that lasts about as long as the heartbeat timeout. What is promoted was not traced.
Two thirds of a young pause is the scan of old objects' cards. Streams and partitions are old, and most tasks store a reference into some.

**3. A failure needs more capacity than the steady load.**

| Run, with `--batch-millis 4` | Result |
|---|---|
| 60,000 tasks/s, a machine is killed | The new view existed after 0.1 s, and the worst second completed 25,000 tasks. Most queues recovered within 12 s, and the longest wait was 19 s. |
| It starts again 22 s later | Its store caught up in 15 s. Its cold broker then starved, and left the membership once. The cluster completed 53,000 tasks/s in the 26 s from its join to the end of the load, and the longest wait was 38 s. |
| `peak-slow`, 7 GiB | 440,000 leases and no expiry, but only 46,000 of 55,000 tasks/s. A store node took 1.9 cores, twice as much as for `peak` at 60,000 tasks/s. |
| The same, a machine is killed | The two other brokers left the membership repeatedly, 14,000 tasks/s completed, and 42,000 leases expired at one broker. |

A paused or cut-off machine and the case with one ordering group did not run.

**4. Cache misses and packets.** A task costs its owner almost 40 µs, and no line has over 1.4% of that. Nearly every operation meets a cold shard, partition and task,
and there is about one commit per task. Half of a gateway's time is spent on packets that each carry one task or one completion.

## Second round

**Question for borrowed machines.** On 12 local cores the generator of `peak` saturates at 20,000 tasks/s, before the servers do. With three machines of 8 cores and separate generators:
what ends the service under overload, where does the time of a kill and of a return go, and do the changes remove both with default settings?

The setup is that of the first round, with default settings. *Before* is 4b395120. *After* has the changes below, but the runs at 60,000 tasks/s lack the last one.
Hosts took 0 to 5 of a machine's 8 cores as steal, which changed from minute to minute and decided most latencies. No run reported a violation. Most were stopped while hot keys still had a backlog, so they lack the final check.

### Results

Three sets of machines ran each case at the same time, in the order: kill after, kill before, no fault, overload after without the last change, overload before, overload after, kill at 40,000 tasks/s.

| Thousands of tasks/s, per set | Before | After |
|---|---|---|
| 150,000 offered: mean of seconds 20 to 70 | 45; 64; 28 | 99; 93; 82 |
| The worst of those seconds | 2; 33; 2 | 83; 64; 55 |
| The next 30 s, with 60,000 offered and a backlog | 75; 68; 26 | 96; 59; 78 |
| Live brokers removed | 5; 8; 8 | 0; 0; 0 |
| 60,000 offered: the 25 s after a kill | 11; 16; 57 | 56; 42; 55 |
| The 55 s after the restart | 11; 30; 33 | 62; 60; 51 |
| The longest wait, in seconds: kill, and restart | 25, 79; 25, 79; 16, 62 | 23, 34; 24, 63; 54, 64 |
| Live brokers removed | 3; 4; 3 | 0; 1; 0 |

Two of the kills *after* began with a backlog of 20 s, because of steal. The overload runs ended before their backlog had drained. One earlier run on quiet machines completed 127,000 tasks/s, and was healthy again
34 s after its load fell. At 40,000 tasks/s, the longest waits were 19, 20 and 2.1 s after a kill, and 2.0, 48 and 18 s after the restart. Without a fault, the median second at 60,000 had a p99 of 787, 864 and 436 ms. [Scaling](../docs/scaling.md#separate-machines) has the runs of `scale`.

Further runs *after*, on sets with up to 3.9 cores of steal: at 60,000 tasks/s, four completed 60,000, 63,000 (with a backlog), 52,000 and 54,000, and enqueues failed in the last. Only the first finished its check, with a p50 of 52 ms and a p99 of 3.3 s.
Three more kills completed 55,000, 72,000 and 45,000, and then 54,000, 57,000 and 45,000, with waits of up to 74 s and no removal. Their counterparts *before* overlapped a file transfer, and are left out.
One run at 100,000 tasks/s kept up, while its busiest queues waited for up to 49 s.

### Changes

| Cause | Change | Its own gain |
|---|---|---|
| A full collection, or a young one on a saturated machine, exceeded the heartbeat timeout. | A broker extends its own timeout after a delay, and before a full collection (`PauseForecast`). | In `PausingBrokerTest`, no removal on 40 seeds, each of which has one without it. With 3 GiB, a run survived seven full collections. |
| The same pauses made thousands of workers reconnect, and return. | Workers on shared connections wait twice as long. | In that run a broker's streams varied by 50. Before, 1,000 to 3,000 moved. The runs differed in other changes too. |
| The default heap had a full collection every 20 s. | Its limit is 8 GiB instead of 3. | 127,000 instead of 92,000 tasks/s under overload; one run each on the same machines |
| Request rates per thread were too low for pacing, although wake-ups dominated. | The interval also follows the queueing of store writes. | 1.90 instead of 2.16 cores per broker, alternating every 5 s in one run. A fixed 8 ms gave 1.67, and added 10 ms at the median. |
| A broker with half of the shards counted as starved beside a peer that was as busy. | The peers are judged with their share of its load. | Only in `SlownessDetectorTest` |
| A returning broker got all shards and workers within 5 s, and saw its pools as small, so it told their workers to spread. | Steps wait for their shards, workers return over up to 10 s, and a returning worker is not spread meanwhile. | A survivor's streams fell steadily, instead of swinging between 2,800 and 7,800. No gain in the longest wait was visible. |
| A takeover discarded its first page, and read three rows per partition. | It scans a shard with up to 1,024 partitions. | **None visible:** the mean takeover took 1.8 s before, and 1.1 and 1.8 s at two brokers after. |
| Searches for lease notices took 15% of an overloaded owner, and checks of links and streams 10% of a gateway. | Longer pauses, one pass, a cached flag | Not measured |
| Brokers still fell silent for over 4 s, probably because a saturated owner's view waited behind its requests. | An owner that flushes has not stalled. | Removals in three overloads fell from 4 to 0, and throughput rose from 75, 97 and 42 to 99, 93 and 82 thousand. |

**Wrong guesses.** That four client threads would help a survivor with 10,000 streams: one run was no better. That the first change would suffice: it needed the last.

### Where the time goes

| | 60,000 tasks/s, on quiet machines | Overload, at 127,000 tasks/s |
|---|---|---|
| Cores per machine: gateways; owners; store | 0.8; 0.8; 1.1 | 1.1; 1.4; 2.0 |
| The tunnel and interrupts; idle | About 1.9; 2.9 | About 2.0; 1.5 |
| Gateways | System calls and HTTP/2 frames of single tasks, and 6% for checks of streams | The same; a machine receives about 80,000 packets a second at either rate. |
| Owners | No line has over 2%. | The same |
| Store | Replication's event loops take a third. | Writing and compacting RocksDB take 45%. |

| Phase of a failure at 60,000 tasks/s | Duration | Cost |
|---|---|---|
| Takeover of 170 shards per survivor, and reconnection of 6,700 streams | 2 s | About 70,000 tasks. The compiler takes a core, and the key filters miss for 5 s. |
| Two machines | | They are at their capacity, so that backlog shrinks slowly. |
| The returning replica copies the log. | 12 to 50 s | The survivors send up to 200,000 packets a second, and their write latency doubles. |
| The cold broker takes its shards. | 15 s | Its compiler takes 1.5 cores. |

**Why a wait is ten times the stall.** A saturated owner serves its queues in turn, so the busiest queue bears nearly the whole backlog. Not built: a rate limit on a replica's catch-up, and moving shards away from a machine that
is saturated while others are not. The latter is what the runs with steal, and those on twelve machines, lacked.
