# Scale

## Problem

Everything had run on one machine with three brokers. The targets are a rolling restart of 400 brokers, capacity that grows with
machines, and a run on 1,000 machines. [Results up to 0.3.0](#results-up-to-030) has the final figures and describes the test network;
[docs/scaling.md](../docs/scaling.md) has those of the current release.
Every figure here is from one run.

The first start on a real address failed: the broker asked Armeria for its "local" port, which exists only for loopback and wildcard
addresses.

## Power loss

Three machines each ran a replica and a broker, under the `chaos` workload at 3,000 tasks/s. Power was cut 20 times on all three at
once and then 20 times on one, dropping unsynced writes. The result was no violation and no failed enqueue in 1,510,853 tasks, and equal
checksums at the end. A repeat at 7809bd7 and 2,000 tasks/s, with 20 cuts on all machines and 3 on one, gave the same result, and so
did one at 9029997, after followers had begun to sync on their event loop.

At b4e72f7, 20 cuts on all machines and 11 on one gave no violation and equal checksums. They came every 11 s, and a restart took about 8 s,
so 180,646 enqueues failed in the SDK.

The same test fails with a build whose log and vote files are not synced. After one cut on all machines, each replica found its files
suspect and waited for an intact peer, and no task completed again. So it shows that unsynced writes are really dropped. It does not
exercise the checker's detection of a lost task.

A build in which one task in 2,000 ignores its ordering key was reported as `REORDERED_TASK` by both of two generators on separate
machines (16 and 27 times in 16 s).

## The network is the roofline

`reference` on three 8-core machines kept up, with a p50 of 60 to 70 ms and a p99 of 280 to 320 ms. No fenceq thread was above 70%. The
tunnel thread was at 60 to 70%, and TCP's round-trip estimate was 14 to 25 ms, against 3 ms when idle. So no latency target could be
judged there, and no delay was added between the replicas.

## Store: replica sets

| Option | Why, or why not |
|---|---|
| Each group on its own subset of one node list | Identity, recovery, replica changes and leader placement all assume that a node has every group. Not built. |
| **Independent Raft clusters, joined in the client** | Chosen. No change to consensus, and about 200 lines. Shards cannot move between sets. |

Independent clusters have independent IDs, so a broker could be given set 1 of another store and own a second copy of its shards. The
first broker therefore writes a hash of all the IDs into each set, as the owner of a reserved shard's lease. The existing
compare-and-set makes that a write-once register.

## Announcements

With 400 brokers, `reference` did not keep up: 88% of the load completed, and p99 grew to 39 s. Every broker used 0.28 cores and sent about
170 kB/s, whatever its share of the tasks, which pointed at overhead. Reading the code gave three causes:

- The fan-out grew fourfold every 2 ms, and a round trip took longer than that, so each task was announced to every gateway of its pool.
- All of those gateways pulled. The losers' credits then stood at an owner without tasks, until the next announcement recalled them.
- Outdated announcements stayed at the gateways, and each cost a credit's round trip.

Now an owner tells one gateway per task, waits three times the median answer time before it tells three more, and retracts. A pool with
fewer free credits than owners leaves none standing. The same cluster then kept up, with a p50 of 30 to 46 ms. The three changes were
measured only together.

## Rolling restart

| 400 restarts in 5 minutes | p50 | p99 | p99.9 | Maximum |
|---|---|---|---|---|
| A new broker takes shards as it joins | 36 ms | 203 ms | 1,083 ms | 5.4 s |
| It first accepts its 400 links in standby; this run also had 40 pauses | 35 ms | 152 ms | 686 ms | 4.0 s |

The code for shards is still cold when the standby ends. A warm-up inside the process was not tried. The generators' own send lag had a
p99.9 of 84 to 121 ms. Isolated delays of 2 s also occurred outside the pauses, and were not explained.

## Placement and membership

- A limit of 3 shards per broker, at a mean of 2.56, made a leave move 4.7 shards. Rounding the limit up moves 3.1. These figures are
  computed; the restarts above ran before the change.
- Placement costs shards times brokers per view. It was left so, and the views were paced instead: at most 5,000 deltas/s leave the leader,
  so a cold start no longer costs one delta per join and member.
- The heartbeat interval grows by 200 ms per 512 brokers, which keeps the leader below 2,600 heartbeats/s.
- Name lookups used one thread per pending connection, so a joining broker could start hundreds. They now share eight.

These were changed by arithmetic before the large runs, and were not measured separately.

## Pacing frames between brokers: no gain

The guess was that packets between brokers limit 12 and 24 machines. Commit e58d49b delayed a flush by up to 5 ms in proportion to the
frames sent. It is removed again; the throughput table and the run on 1,000 machines include it.

| 12 machines, p50 and p99 in ms | 60,000 tasks/s | 84,000 | 120,000 |
|---|---|---|---|
| Without | 39, 83 | 45, 111 | 53, 175 |
| With | 34, 88 | 44, 128 | 58, 167 |

What did matter was the number of workers: 12 machines at 84,000 tasks/s had a p50 of 282 ms with 6,000 workers and two brokers per
machine, and 45 ms with 36 workers and one broker per machine.

## 1,000 machines

The scripts were rehearsed on 100 machines (460,533 tasks, no violation). In the large run the 201 failed enqueues were not traced. Three
machines had missing links for minutes, and membership sees only the path to the store, so that is the likely cause. The generator with a p99 of
42 s was the one whose brokers were all in the zone that was cut off.

## Collapse near the highest rate

From 10,000 to 13,000 tasks/s per machine, several runs did not level off. Completions fell for about 6 s and then stayed near zero for
up to 30 s. It was not CPU, the disk or moving shards. The first suspect was the gateways' enqueue throttle, which did starve `reference` on
three machines and has been [replaced](overload.md), but it did not explain acknowledged tasks that were not dispatched.

- A link carries about 120 MB/s, and a leader sends 2 kB per task, so one group saturated at 60,000 tasks/s. Its commit latency rose from 30
  to 270 ms. CUBIC instead of BBR did not help (p99 149 against 115 ms on `peer`).
- On 24 machines at 150,000 tasks/s, about an eighth of the tasks were still unfinished 19 s after the load had ended,
  which points to one of the eight sets.
- `RequestPipeline` explains that, by its code; the duplicates were not counted. An overdue request left the window, its retry repeated all unconfirmed commits of its shards, and the
  backoff ended at 250 ms. Beyond that latency, each broker could send 16 MB/s of duplicates. Replies then took longer than the store
  client's 3 s, so the median never learned of the slowdown. Leases in that set held the workers' credits, which stopped all dispatch.

A pipeline now stops while two or more overdue requests with 256 kB are neither answered nor overtaken. In the seven later runs on 24 machines
that fell behind, completions stayed at 79% or more of the offered rate. The new throttle arrived at the same time, so
the two were not measured separately. Limiting the credits that one group's uncommitted leases may hold was not built.

One run reported violations for 90% of its tasks. Its script had erased and restarted the store while the late generators were creating
their queues, so most queues did not exist. That follows from the logs' times; the generators were killed before they wrote the
violations' types.

## Pacing the event loops

The flush delay above had gained nothing on 12 machines. On 24, every tunnel was at its limit with 22,000 to 36,000 packets/s each way.
Pacing the core and gateway loops batches the store requests and the clients' frames too, and saves wake-ups.

| 24 machines; p50 and p99 in ms | 150,000 tasks/s | 240,000 | 300,000 | Packets/s of a follower's machine |
|---|---|---|---|---|
| No pacing of the gateways | 95, 402 | 201,000/s completed | Not run | 13,000 to 28,000 |
| The same with 3 groups per set | 92, 1,163 | 228,000/s completed | Not run | |
| 3 ms | 55, 276 | 89, 867 | Not run | 10,000 to 12,000 |
| 5 ms | Not run | 73, 237 (at 200,000) | 82, 260 | 12,000 to 14,000 |

It became `--batch-millis`, off by default because a real network has no such packet limit. Two repeats at 300,000 tasks/s fell behind. The
one that was sampled had six machines that lost 0.9 to 1.5 cores to other tenants, where five sampled machines of the good run lost at most 0.6; the
build had also changed, so the cause is not isolated. The same noise affects every comparison in this table.

## Subscriptions and notices

A pool per queue cost queues times brokers, because every pool was subscribed at every owner. A pool of exact names now looks its queues
up and subscribes at their owners, and a lease notice goes only to subscribers of its queue. The difficulty is a queue that is deleted and
created again in other shards.

| Option | Why, or why not |
|---|---|
| Frequent look-ups | 40,000 pools would load the catalog, and still wait for the next look-up. |
| A deletion counter in the catalog | Each deletion would make every pool look its queues up. |
| **The old owner reports the deletion, and the pool subscribes everywhere until its next look-up** | Chosen. A look-up about once a minute covers a lost report. |

This was checked in the simulation only; the workloads subscribe by prefix.

## Rolling restart with a warm-up

With the [warm-up](warm-up.md), the plain restart of 400 had a p99 of 139 ms and a p99.9 of 457 ms, against 203 and 1,083 ms in the first
table, and 75 and 112 ms without restarts. With 40 pauses it had 157 and 788 ms, which is no better than before. A broker's warm-up takes
cores from the four others on its machine. In both runs, one generator had tasks that waited 5 to 8 s during the first 50 s of its load, while
its enqueues were fast. The guess is a pool whose 100 slots barely exceed the needs of its hottest queue.

## Preferring a replica set

With hashed placement, each of 24 brokers wrote to and read from all 8 sets in every iteration, and each leader answered 24 brokers.

| Option | Why, or why not |
|---|---|
| Brokers and store nodes on separate machines | Halves the links between brokers, but 3 brokers reached only 60,500 of 75,000 tasks/s, where 6 machines with both roles kept up. The owner thread took 37 µs per task on these machines. |
| 3 groups per set | On 6 machines, p50 rose from 34 to 41 ms: three times the store requests. It spreads a leader's bytes, which were not the limit at that rate. |
| A hash of the broker's name selects its set | The sets get unequal numbers of brokers. Not built. |
| A broker finds the set on its own host | Placement would change by itself when a replica moves, and brokers of 0.2.0 would disagree with it. Not built. |
| **`--preferred-replica-set`** | Chosen. Such a broker outranks the others in the hash, under the same limit on its shards. |

| 24 machines, 300,000 tasks/s offered | Completed | p50, p99 in ms | Store requests/s per broker | Mean write |
|---|---|---|---|---|
| Without | 291,400 | 89, 3,207 | 2,370 | 32 ms |
| With | 300,100 | 47, 303 | 490 | 16 ms |

Both ran on the same machines, three minutes apart.

## What sets the tail on 24 machines

Each machine was sampled for CPU by thread, steal time, packets, retransmissions and the round trip of pings during the load.

- **Not the generators.** Their send lag had a p99 of 1 to 2 ms with a heap of 3 GiB in huge pages. With 2 GiB in small pages it was 74 ms.
- **Not the store timeouts or the collector.** Six machines had a p99 of 185 ms without timeouts and 179 ms with them, in runs that the next
  item disturbed. Collections took 1 to 26 ms, every 3 to 8 s.
- **A process that exits.** For many seconds after a JVM had freed its heap, pings from that machine had a p99 of 44 to 145 ms instead of
  12, and its tasks waited 200 ms in every other second. The guess is that the virtual machine returns free pages to its host. It
  ended when the heaps came from a reserved pool of huge pages, which also cut a generator's start by about 15 s.
- **The slowest machine.** In every run, two to six of the 24 lost 0.6 to 3.4 cores to other tenants. Their round trip was 5 to 19 ms
  instead of 3, and their writes took two to eight times as long. One machine in 24 is the owner or a gateway of an eighth of the tasks, so it
  sets the p99. Leaving out the worst machines did not help, because others took their turn within minutes. Polling instead of halting
  an idle CPU (`guest_halt_poll_ns`) did not help either.
- **One slow leader.** At 384,000 tasks/s, one set's writes took 880 ms. Its leader's machine could send only 37 to 48 MB/s, also for a
  plain TCP stream after the run, and needed 100. The other sets kept their rate. Moving leadership away from such a machine was not built.
  The load balancer counts refused enqueues as load, so it spread that set's shards over the other brokers, without effect.

Three runs of b4e72f7 at 300,000 tasks/s had a p99 of 2 to 8 s, where four earlier ones had 235 to 317 ms. The guess that BBR caused it was wrong: the
third used CUBIC and was the worst. Two had the same slow replica set, which also fell behind in a later run on its own, and 364c3c6 had shown the same
picture once. The two builds did not run on the same machines, so the cause is not isolated.

## The run that erased its own store

The script error of the earlier series happened again, and this time the generators wrote their reports: only `UNEXPECTED_ERROR`, such as
"receipt was not issued by this cluster", and none before the second in which the servers' script went on to its next experiment. Now
`fleet erase` waits until its nodes have no client, a generator prints each violation as it occurs, and one that misses `--start-at`
fails instead of measuring another interval.

## Why 400 brokers need 70 ms without restarts

A fifth of the cluster (80 brokers, 6,000 tasks/s, 208 shards) had a p50 of 32 ms and a p99 of 70 ms, so the number of brokers is not the cause.
Pings took 2.3 ms, with a p99 of 9.5 ms, and a task makes six round trips in series: client and gateway, gateway and owner, the read, the
announcement and pull, and two for the commit. Reads took 4.9 ms and writes 13 ms, because the leaders' machines each handled 11,000 packets/s.
Three groups per set brought writes to 8.4 ms and the p50 to 28 ms, and left the p99 at 70 ms. No machine was above three quarters of its CPU.
Restarts at the same rate per machine raised the p99 only to 74 ms.

The 5 to 8 s waits of the earlier runs fit their generators, each of which had all 20 pools with a twelfth of the workers: the busiest pool used about
80 of its 100 slots. Generators now divide the pools among them, so a pool has its 300 workers. That also makes the pools' loads more equal than with one generator.

At 400 brokers, the restarts had a p99 of 161 ms, and 130 ms with the pauses, against 139 and 157 ms before. So the three groups per set, the
class archive, the huge pages and the larger pools together gained nothing at p99; p99.9 fell from 457 and 788 ms to 310 and 355 ms. Without restarts, three
machines of the 80 with pings of 14 to 18 ms gave a p99 of 165 ms. During restarts, pings had a p99 of 20 ms.

A change of the view costs each of 400 brokers about 3.6 ms with the C1 compiler alone, of which 2.2 ms is placement (microbenchmark). An
incremental placement was not built.

## A loop of views after a partition

The rehearsal of b4e72f7 on 100 machines (172 brokers, two per core) failed. When a zone's cut healed, completions fell from 4,000/s to under 200/s and
stayed there for the remaining two minutes, also without load. About 16 brokers a second expired and joined again, and 126,431 enqueues failed. There was no violation.

The store sent up to 29 views a second, and a broker worked through every one. In 5 of 18 stack samples, the core thread was computing a placement, mostly the
vertex cover of the reported links. So its heartbeats were late, and each expiry and join was another view for everybody.

| Change | Why |
|---|---|
| A broker adopts only the last view of an iteration | Its work per iteration is bounded, however far behind it is. |
| The vertex cover uses arrays instead of a Guava graph | It made up to n / 2 passes over n nodes, with several hash lookups per node. |
| 2,000 instead of 5,000 deltas/s | Fewer views, at the price of up to 200 ms before a change is published to 400 brokers. |

They were measured only together, on the same machines, with the partition alone: completions were back at the full rate 5 s after it healed. The run on 1,000
machines then had all faults. The rolling restart of 400 brokers ran before these changes. Release 0.1.0 did not report broken links, which may be why it passed.

On 1,000 machines, distributing the files took longer than the generators' start time allowed, so the first series of faults ran without load, and two generators of the
second attempt failed while it ended. The reports of the other three were not kept; only their verdicts and counts were read.

## Shards without an answering owner

The failed queue creations and the 204 failed enqueues of the run on 1,000 machines left no logs. Reading the code gave two faults, and the
simulation reproduced both. Which of them occurred in that run is not known. The catalog's single shard is a cause in neither.

**An owner that reaches the membership, but not another store group.** Heartbeats go to group 0 of set 0, so such an owner kept its shards of the
other groups for as long as the link was down. Every creation of a queue in such a shard failed with "no owner of shard 1 answered in time", and one
failed creation ends a generator. One machine of that run did lose links. One shard of 1,024 at 2,400 tasks/s gets 204 enqueues in 87 s.

| Option | Why, or why not |
|---|---|
| The broker stops its heartbeats | A failed group would remove every broker, and so stop the healthy groups. |
| Gateways report an owner whose requests time out | They cannot tell this from overload. |
| **The broker publishes the groups that have answered no write for 3 s, and only those shards move** | Chosen. If more than half of the brokers report a group, nothing moves. |

**Healthy brokers excluded for reporting paused ones.** A gateway reported a silent owner after 3 s, on the assumption that a paused broker leaves the view
first. With 1,972 brokers that takes 6 s. The few gateways with clients each reported many paused owners, so the vertex cover excluded the reporters, which then
sent their clients away. The report now waits longer by the same factor as the expiry. This fault ends by itself when the paused brokers expire, so it alone does not explain 60 s.

## Results up to 0.3.0

These ran on shared virtual machines whose network passes through a tunnel process on each machine. A ping took 2 ms when idle and 3 to
8 ms under load, and a machine sent at most about 130 MB/s. In every large run, a few machines lost 1 to 3 cores to other tenants.
**The latencies below mostly measure that network and those machines.** Each figure is from one run on JDK 25, with fsync, 0.5% store
timeouts and a checked history. None had a violation, apart from runs whose script [erased their store](#the-run-that-erased-its-own-store).
[bin/fleet](../bin/fleet) starts, restarts and measures the nodes of one machine in such a run.

### Three machines

Each 8-core machine ran one broker and one store node of commit b4e72f7, with the generators on three others. No enqueue failed.

| Workload | Added round trip between the machines | Ping under load (ms) | p50 (ms) | p99 (ms) | p99.9 (ms) |
|---|---|---|---|---|---|
| `reference` at 3,000 tasks/s | | 1.8 | 9 | 18 | 27 |
| `peer`, 30,000 tasks/s | | 2.9 | 20 | 49 | 159 |
| | 2 ms | 5.1 | 30 | 56 | 85 |
| `reference`, 30,000 tasks/s | | 5.5 | 55 | 153 | 237 |
| | 2 ms | 7.2 | 55 | 116 | 163 |

The p99 of 10 ms that [one machine](../docs/performance.md) reaches is not confirmed here. A task makes about five round trips in series, and the
6,000 connections of `reference` keep each tunnel thread 80 to 90% busy. In the first 10 to 15 s of `reference`, tasks waited for up to 6 s.

**Loss of a zone.** Under `reference`, the machine of the store's leader was cut off from all others for the rest of the run. Completions were back
at the full rate after 4 s. The p99 of a second peaked at 9.5 s while the other two caught up, and was 0.2 to 0.4 s from 19 s after the cut.
No enqueue failed, and none of 2.2 million tasks was lost.

**Power loss.** Under the `chaos` workload at 3,000 tasks/s, power was cut 20 times on three 4-core machines at once and then 11 times on one, about
every 11 s, dropping unsynced writes. All 997,161 tasks that were stored were completed, and the replicas' checksums agreed at the end. The
cluster was down for most of the first four minutes, and 180,646 enqueues failed in the SDK.

### Rolling restart of 400 brokers

`reference` (30,000 tasks/s, 6,000 workers), with 5 brokers on each of 80 four-core machines, 8 replica sets with `--groups 3` on 24 further
machines, and 10 generators. The brokers, of commit 72469b4, had `--client-threads 1 --warm-up-seconds 1`, a class archive and
`-XX:+UseSerialGC -Xmx256m -XX:TieredStopAtLevel=1`. Three slow machines were replaced after the first row.

| | Tasks | Failed enqueues | p50 | p99 | p99.9 |
|---|---|---|---|---|---|
| No restart, for 15 s | 1.0 million | 0 | 31 ms | 165 ms | 328 ms |
| Every broker restarted in 5 minutes | 9.8 million | 0 | 37 ms | 161 ms | 310 ms |
| The same, and 40 brokers paused for 5 s | 8.5 million | 0 | 34 ms | 130 ms | 355 ms |
| A tenth generator, which joined that run 22 s late | 0.8 million | 0 | 34 ms | 144 ms | 337 ms |
| 80 brokers at 6,000 tasks/s, no restart | 0.3 million | 0 | 32 ms | 70 ms | 100 ms |
| The same, with restarts at the same rate per machine | 0.4 million | 0 | 31 ms | 74 ms | 162 ms |

The goal of a p99 under 50 ms is missed, also without restarts: a task makes six round trips in series, and one ping had a p99 of 10 to 23 ms.
The second row's run failed its drain timeout of 30 s with 158 tasks left. They were the backlog of a key with 5 tasks/s, on the generator with the
slowest network, and were still being completed in order.

The store rejected 329 commits from the 40 paused brokers after their shards had moved, of which 115 carried completions.

### Throughput

Each 8-core machine ran one store node, in replica sets of three, and one broker with `--client-threads 1`, `--preferred-replica-set` and a
`--batch-millis` of 2 to 4. The load was `scale`, with its 40,000 queues skewed within each generator, one generator per two machines, and one or two workers of 4,000 slots per
machine instead of 6,000 workers. It was measured for 15 s. The cells give the dispatch p50 and p99 in ms, and the completed rate if that fell behind. No enqueue failed
in a run that wrote its report.

| Machines | Commit | 8,000 to 10,000 tasks/s per machine | 12,500 | 16,000 | 20,000 |
|---|---|---|---|---|---|
| 3 | 39c0263 | | | 46, 139 | 47, 234 |
| 3 | b4e72f7 | | 50, 439 | 47, 147 | |
| 6 | e412acf | | | **38, 93** | |
| 6 | 39c0263 | | 30, 130 | 34, 149 | 61, 513 |
| 12 | 39c0263 | | **35, 75** | **36, 99** | 54, 397 |
| 24 | 39c0263 | 39, 2,873 | 46, 272 and 46, 317 | | |
| 24 | 364c3c6 | 45, 949 | 51, 235 and 52, 298 | About 345,000/s; stopped before it had drained | |
| 24 | b4e72f7 | | 54, 2,057 and 68, 2,181; 290,700/s, not drained in 10 s | | |

| 24 machines, other loads | Commit | Offered | Result |
|---|---|---|---|
| All 120 queues in one ordering group of 256 partitions | 364c3c6 | 300,000/s | 283,000/s, not drained in 8 s |
| The same | b4e72f7 | 300,000/s | 289,500/s; 64, 4,878 |
| `scale` with its 6,000 workers | b4e72f7 | 72,000/s | 43, 109 |

The goal of 300,000 tasks/s with a p99 under 100 ms, at 80% of linear, is missed. The highest rate with such a p99 was 192,000 tasks/s, on 12 machines.
The sustained rate is linear from 3 to 12 machines, at 20,000 tasks/s per machine. 24 machines sustained 300,000 tasks/s in six runs of seven, which is 63% of linear.

In each run with a p99 of seconds, one or two replica sets had a machine that was short of CPU or of bandwidth, and their brokers refused
enqueues until the load ended. The runs of b4e72f7 used other machines than the earlier ones, so a regression is not excluded.

### 1,000 machines

1,972 brokers on 986 one-core machines, with 3 replica sets and 5 generators on 4-core machines. The build was b4e72f7 with the membership changes of 7564697.
During a load of 3 minutes, 5% of the brokers were killed and 5% paused for 10 s, each node of set 0 was killed, and one of three zones was cut off for
about 30 s. One machine also lost some of its links, unplanned.

| | |
|---|---|
| Cold start | All brokers were members and all shards owned 24 s after the last machine began to start its brokers |
| Load | **2,400 tasks/s during the faults**, against a goal of 3,000; then 4,000 tasks/s for about 25 s, and 1,600 for 75 s |
| Violations | 0; every acknowledged task was completed, 592,115 in all |
| Failed enqueues | 204; the SDK retries for 60 s |
| Dispatch latency after the faults | p50 26 ms, p99 145 ms |
| At the end | Every broker saw all 1,972, and all shards were owned. The store had fenced 27,662 commits, 1,384 of them with completions. |

Two generators, each with 800 tasks/s, could not create their queues within 60 s while an earlier series of the same kills and pauses ran. Started again, they needed
56 s for it, across the partition. Why some shards did not answer for so long was not traced. Release 0.1.0 passed this run at 4,000 tasks/s, with 201 failed enqueues.

### An idle broker

An idle broker, after a load
with 15 workers per broker, with `-XX:+UseSerialGC -Xmx256m -XX:TieredStopAtLevel=1`:

| Brokers | Release | Connections | Threads | Live heap | Resident | CPU | Bytes sent |
|---|---|---|---|---|---|---|---|
| 10 | 0.1.0 | 21 | 26 | 19 MiB | 176 MiB | 0.01 cores | 0.5 kB/s |
| 100 | 0.1.0 | 201 | 26 | 20 MiB | 176 MiB | 0.02 cores | 0.7 kB/s |
| 400 | 0.1.0 | 779 | 26 | 23 MiB | 177 MiB | 0.04 cores | 1 to 5 kB/s |
| 400 | 0.3.0 | 821 | 27 | 30 MiB | 151 MiB and the heap | 0.04 cores | 2 kB/s |

### Limits seen in these runs

A Raft leader sent about 1.4 kB per task of 256 bytes, so with one group its link limited a set to 60,000 tasks/s. The single owner thread
limited a broker to about 22,000 tasks/s. A machine with five of the 400 brokers sent 20 packets per task, and each change of membership cost every
one of those brokers about 4 ms. Log and row writes per replica were extrapolated to 4 MB/s per 1,000 tasks/s of its set.

## Results of 0.4.0

[The next section](#tables-of-040-and-041) has the tables. Only the runs of dfea360 used the frozen source.

| Runs | Build |
|---|---|
| 100 machines with faults | 59dc86f |
| 100 and 400 brokers, and the restarts | b9bc644 |
| 24 machines | 6f59009 with the change of 949eb45 |
| 3, 6, 12 and 1,000 machines; zones, slow machines and power loss | dfea360 |

The earlier 366d5e7 was alternated with 0.3.0 on three machines at 30,000 tasks/s. The p99 of `peer` was 31, 45 and 34 ms against 369, 111 and 129, and that of `reference` 50, 34 and 23 ms against
148, 129 and 137. It held `scale` at 55,000 tasks/s in both runs, and [collapsed at 60,000](slow-machines.md#saturated-nodes-counted-as-slow) in two of three.

`reference` across the 40 ms zones had a p50 of 79 to 80 ms and a p99 of 98 to 106 ms in each second. Its script ended it before one key had drained, so it has no report.

### Packets on 24 machines

The first run completed 130,000 of 240,000 tasks/s. Counting TCP segments per kind of connection showed that 70% were between brokers, which led to the
[shortage of credits that spread](dispatch.md#a-shortage-that-spread). After that fix, at 8,000 tasks/s per machine, a server sent about 1.2 packets per task to workers, 0.6 to producers, 0.4 to replicas and 0.25 to brokers.
A worker with four slots gets nearly every task in a packet of its own, so 40,000 tasks/s per machine would need about twice what the tunnel carries.

**Spacing the producer's frames.** The SDK sent almost every enqueue alone, even with 15 ms of unanswered requests. A fixed delay would cost the loopback p99, and a share of the latency
would cost round trips across zones. The interval is therefore half of the standing queue, which is the lowest latency of 100 ms minus the lowest ever, and at most 5 ms. Only the Java SDK has it.

| One run each, on the same machines | Without | With |
|---|---|---|
| 3 machines, 75,000 tasks/s: p99 of the three generators | 102 to 116 ms | 59 to 64 ms, in the later run |
| Packets/s that a server received; cores of a generator | 40,800; 2.7 | 33,800; 3.3 |
| 24 machines, 264,000 tasks/s: completed; p99 | 259,800; 7.7 s, in the later run | 264,000; 3.1 s |

**The p99 of seconds in 0.3.0** was not reproduced with that release. The same picture appears in 0.4.0 within 30% of the rate: a p99 of 63 ms at 204,000 tasks/s and of 3 s at 264,000, where the tunnels are saturated
and machines with steal write two to four times slower than the others. The runs of 0.3.0 were at that limit, so a change of machines suffices to explain them. A regression is not excluded.

### The read of a remote owner

With 400 brokers, a read took 2.9 ms on average, of a median dispatch of 14.8 ms and a p99 of 56 ms. That bounds the gain of removing it: the median would fall from 7.4 to about 6 pings, and still miss 4.5.
No variant was built. A check against the highest key works only for increasing task keys, and the workloads' keys are not. A filter of all keys needs 23 GB for a week. A conditional commit would
invalidate the commits pipelined behind it. An owner beside its leader reads in 0.4 ms, so co-location gains nearly all of it without a risk to deduplication.

### Restarts

Without a class archive and a warm-up, on 3-core machines, a takeover took 106 ms on average and the longest wait was 3.5 s. With both, on 4-core machines, they were 42 ms and 1.3 s. The p99 did not improve. Restarts
double the p99 of pings too, so much of it is contention on the machines, where a starting JVM runs beside four brokers. Each moved worker also sends two messages to all 400 owners. Neither share was isolated.

### The collapse on 1,000 machines

The rehearsal had twice the tasks per broker and passed, but it had a tenth of the links per broker. **Wrong guess:** that the load per broker is what a rehearsal must match.

Completions never exceeded about 11,000 tasks/s, and were 1,000 to 2,000 from the 20th second. A broker's core was 0.7 busy and 0.3 stolen, of which the broker itself used 0.2. Each machine sent 3,400 packets/s, which is
290 per enqueued task. By the code, a backlog makes each of 961 owners announce to every subscribed gateway, and late answers close links, which then subscribe again. The packets were not classified, so this is
not shown. The test network also delays the first packet to an idle peer at this size, by up to seconds. The load began at its full rate on brokers without a warm-up, and no lower rate was tried.
The command with the brokers' kills and pauses reached them up to 160 s late, so those faults did not follow their schedule.

Brokers reported themselves as starved 5,839 times, about 500 of them before the load, while the links were opened. A drained broker is idle, so it recovers, and it returns after 2 s because others wait to be drained. That skips the backoff, and each
verdict moves shards and streams.

In the model, one node drains 43 times in 250 s that way. Allowing the early return only before a relapse makes it at most 4. That change has not run on a cluster.

## Tables of 0.4.0 and 0.4.1

All figures are single runs of 0.4.0 on shared virtual machines with AMD EPYC cores, on JDK 25, with fsync, 0.5% store timeouts and checked histories.
Each machine's traffic passes through a tunnel process that carries about 40,000 packets/s each way, with a round trip of 2 ms when idle. **That network, and not the CPU, limits these runs.**
Processors differ by up to a factor of two between machines. Ping is the median server's round trip under load, and steal is that of the worst server.

### Throughput by size

Each 8-core machine ran one broker and one store node with default settings, under `scale` with its 40,000 queues and 6,000 workers. A run measured 10 s after a warm-up of 18 to 35 s,
and consecutive runs shared a cluster. The shared group has 48 partitions. No run in the table had a violation or a failed enqueue.

| Machines | Ordering groups | Tasks/s | Dispatch p50 (ms) | p99 | Ping (ms) | Steal (cores) |
|---|---|---|---|---|---|---|
| 3 | Separate | **60,000**, three cold starts on different machines | 17; 47; 27 | 61; 132; 10,068 | 4.8; 12.5; 6.2 | 0.4; 1.8; 0.1 |
| | Separate | 75,000 | 25 | 135 | 5.9 | 0.2 |
| | Separate | 90,000 | 29 | 195 | 6.5 | 0.3 |
| | Shared | 60,000; 54,600 completed | 312 | 6,763 | 6.0 | 0.2 |
| | Shared | 75,000 | 61 | 1,452 | 9.1 | 0.8 |
| 6 | Separate | 102,000 | 29 | 77 | 9.3 | 0.6 |
| | Separate | **126,000** | 28 | 85 | 8.7 | 0.3 |
| | Shared | **102,000** | 29 | 86 | 6.8 | 0.4 |
| | Shared | 126,000 | 32 | 102 | 8.4 | 0.2 |
| 12 | Separate | 144,000 | 19 | 57 | 6.1 | 0.8 |
| | Separate | **180,000** | 22 | 71 | 7.7 | 0.9 |
| | Shared | **144,000** | 24 | 91 | 6.9 | 1.0 |
| | Shared | 180,000 | 30 | 120 | 9.2 | 0.8 |
| 24 | Separate | **204,000** | 16 | 63 | 5.2 | 1.3 |
| | Separate | 264,000 | 79 | 3,070 | 22.8 | 1.7 |
| | Shared | **204,000** | 21 | 75 | 7.2 | 0.6 |

Bold is the highest tested rate at which a run had a p99 under 100 ms. The goals of 40,000 tasks/s per machine on 3 machines, and of 80% of linear on 24, are missed: they are 20,000 and 43%.
At 180,000 and 204,000 tasks/s, and with the shared group at 60,000, the cluster drained one broker as [slow](../docs/slow-machines.md). On one further set of three machines, a cold start into
75,000 tasks/s and the following run at 90,000 did not clear their backlog.

### Zones and power loss

| Three 4-core machines | Result |
|---|---|
| `peer` at 1,000 tasks/s without store timeouts, with a ping of 39.6 ms between all machines and the client; steal 0.6 | p50 80 ms and p99 108 ms, which are 2.0 and 2.7 round trips |
| The `chaos` workload, with 7 power losses on all machines and 3 on one | No violation and no failed enqueue in 415,814 tasks; equal checksums |

### Cost per task

`reference` at 30,000 tasks/s, measured for 8 to 20 s. At a fixed rate, more brokers leave fewer tasks to share a packet, a store request or a wake-up, so **the cost per task grows with the cluster**.
Add brokers for load, and not in advance.

| Brokers | Store nodes | Packets sent by servers | Commits | Write requests | Broker CPU (µs) | Store CPU (µs) | p50 / p99 (ms) | Ping (ms) | Steal (cores) |
|---|---|---|---|---|---|---|---|---|---|
| 3 | 3, on the same machines | 3.2 | 1.52 | 0.10 | 165 | 102 | 15 / 61 | 5.3 | 0.5 |
| 24 | 24, on the same machines | 8.1 | 1.99 | 1.42 | 755 | 869 | 7 / 23 | 2.5 | 1.6 |
| 100 | 24, on others | 17.1 | 1.88 | 1.54 | 1,665 | 646 | 13 / 39 | 2.1 | 0.3 |
| 400 | 24, on others | 25.6 | 1.87 | 1.78 | 2,967 | 594 | 15 / 56 | 2.0 | 0.5 |

The 100 and 400 brokers ran on 50 and 80 machines of 4 cores, with one client thread, one owner thread, `--warm-up-seconds 1`, a class archive and
`-XX:+UseSerialGC -Xmx384m -XX:TieredStopAtLevel=1 -XX:+UseLargePages`. The median of 400 brokers is 7.4 pings; the goal is 4.5.

### Rolling restart of 400 brokers

The same cluster and load. No enqueue failed, and there was no violation. The goal of a p99 of at most 80 ms, within 1.2 times that without restarts, is missed.

| | Tasks | p50 (ms) | p99 | p99.9 | Longest wait | Fenced commits; with completions | Ping p50 / p99 (ms) | Steal (cores) |
|---|---|---|---|---|---|---|---|---|
| No restart, for 20 s | 1.5 million | 15 | 56 | 97 | 0.3 s | 12; 2 | 2.0 / 11 | 0.5 |
| Every broker restarted in 5 minutes | 9.6 million | 20 | 117 | 278 | 1.3 s | 597; 63 | 2.5 / 21 | 0.3 |
| The same, and 40 brokers paused for 5 s | 9.6 million | 23 | 117 | 315 | 1.8 s | 896; 176 | 2.6 / 22 | 0.7 |

### 100 and 1,000 machines

Each broker had a machine with one core, in three zones, under `reference`. The faults were: 5% of the brokers killed, 5% paused, each node of replica set 0 killed in turn, and one zone cut off for 25 to 30 s.

| Brokers | Store nodes | Tasks/s | Result | Ping (ms) | Steal of a broker's core, median |
|---|---|---|---|---|---|
| 89 | 9 | 6,000 | All 1.2 million tasks completed, with no violation and no failed enqueue. The p99 was 606 ms, and the longest wait 3.8 s. | 2.3 | 0.0 |
| 961 | 24 | 30,000 | **The cluster collapsed before the first fault, and did not recover.** It completed 9% of 6 million tasks in 250 s. No violation was reported until then, but the run ended before its check for lost tasks and its count of failed enqueues. | 35 | 0.3 |

400 brokers are the largest cluster that is shown to carry 30,000 tasks/s.

### Large clusters with 0.4.1

Release 0.4.1 removes three suspected causes of that collapse: announcements to every gateway, links that close after late answers, and repeated removals of live brokers.
**It has not run on separate machines, so it is not shown that 961 brokers now work.** Their throughput, their latency and their recovery from faults are unmeasured.

| Simulated brokers, each with one worker slot | 16 | 64 | 160 | 400 | 1,000 |
|---|---|---|---|---|---|
| Frames between brokers per task, at the start of a backlog | 13 | 17 | 19 | 19 | 21 |
| In a lasting backlog | 22 | 19 | 18 | 20 | 19 |

```sh
mvn -pl simulation -am -Dtest='BacklogMessageCostTest#costStays*' -Dfenceq.brokerCounts=16,64,160,400,1000 test
```

160 real brokers and one store node ran once on one 32-core machine, in 27 GiB and at a lower priority than its other load. `bench` offered 540 tasks/s for 50 s to workers that could run 500.
All 26,924 tasks completed, with no violation and no failed enqueue. The cold brokers completed no task in the first 12 s, and then about 300 to 500 a second.
An earlier run with 128 brokers, at a load average of up to 480 and before the last of the three changes, completed almost nothing in 110 s. So reserve CPUs, and raise the load on a new cluster gradually.

## 125 machines with namespaces

**Question.** The simulation has no cost of CPU time, connections or packets, and one machine cannot lose a zone or its power. With [links on demand](namespaces.md), do real brokers on
separate machines keep few links, carry `reference` at its full rate, and survive the whole script of faults? The answer decides whether 1,000 machines are worth trying.

**Setup.** Build c4538634 on default settings, on virtual machines of 2 cores: 81 brokers and 24 store nodes in three zones, and 20 generators of `reference`. The store had 8 replica sets
and 0.5% timeouts. It took 60 core-hours. These are consecutive single runs on one cluster, and each ended with the check for lost tasks. None had a violation or a failed enqueue.

| Run | Tasks/s | Tasks | Dispatch p50 (ms) | p99 | Longest wait (s) | Send lag p99 (ms) |
|---|---|---|---|---|---|---|
| Cold, 20 s measured | 10,057 | 0.4 million | 22 | 486 | 1.9 | 33 |
| Healthy, 30 s | 30,049 | 2.3 million | 32 | 245 | 0.8 | 18 |
| Faults, 210 s | 29,999 | 6.6 million | 32 | 392 | 7.0 | 13 |
| Healthy, 60 s | 30,034 | 2.3 million | 26 | 157 | 1.1 | 10 |

| Fault | Longest wait (s) | Fewest completions in a second |
|---|---|---|
| None | 1.2 | 28,858 |
| 4 brokers killed; started 10 s later | 1.9; 2.5 | 25,378; 28,447 |
| 4 brokers paused; resumed 10 s later | 1.7; 0.9 | 27,738; 29,023 |
| Each node of replica set 0 killed in turn | 1.5 | 27,706 |
| A zone, with 27 brokers, 8 store nodes and the membership's leader, cut off; reconnected 30 s later | 4.0; 7.0 | 16,711; 22,919 |

| Last run | Busy cores, median; highest | Steal, median; highest | TCP segments sent per task, with acknowledgments |
|---|---|---|---|
| Brokers | 0.65; 1.09 | 0.21; 1.22 | 2.8 to clients, 2.3 to brokers, 1.9 to the store |
| Store nodes | 1.32; 1.48 | 0.26; 0.69 | 3.2 |
| Generators | 1.08; 1.37 | 0.24; 0.90 | 3.1 |

The servers sent 10.2 segments per task; 100 brokers of 0.4.0, on other machines and without zones, sent 17.1. The busy cores include the test network's tunnels.

**Answer.** The script passes at the full rate. Three results are worse than expected:

- **The p99 misses 100 ms.** The store's machines used 1.6 of their 2 cores, steal included, and single machines lost half of their CPU time to steal. Nearly all stack samples of running threads were in
  `epoll_wait`, `fsync` or a socket call, so they show no hot spot in the product. A run with larger store machines would separate the two causes.
- **The 81 brokers had about 6,800 connections with each other, which is a full mesh,** and sent 1.5 data segments per task on them. The simulation of 100 has 2,918 links and 0.8 frames.
  **Wrong guess:** that namespaces grow together. Each generator creates its own, and that build gave the first ones most shards. [Blocks](namespaces.md#placement) followed, and have not run on separate machines.
  The generators' 1,000 samples of watermarks per second also reach every owner from any broker.
- **The zone's return cost more than its loss.** Its brokers joined within 3 s, but 17 of them found the leaders of their last replica set only after 5 to 7 s, as did one store node its peer.
  A joining broker takes shards without having reached their group, and reports that only after 3 s. That fits the wait of 7 s, but it was not traced.

## 909 brokers on 500 machines

**Question.** Do about 950 brokers on separate machines carry `reference` at 30,000 tasks/s, survive the whole script of faults and lose no task? Where does the time go?
One machine holds 160 real brokers, the simulation has no cost of CPU time or connections, and 125 machines have passed, so only the full size can answer that.

**Setup.** The pool refused more than 500 machines, so **no run of this release has had 1,000.** Instead, 453 machines of 2 cores ran two brokers each, and three of 6 cores ran one, for the catalog.
24 store nodes of 8 cores formed 8 replica sets with 0.5% timeouts, and 20 generators had 4 cores each. Servers were in three zones, and the generators in a fourth. The build was d36276ff before its last rebase, with a class archive and
otherwise default settings. It took 638 core-hours. The runs are single and consecutive. Each ended with the check for lost tasks, and **none had a violation or a failed enqueue.**

| Run | Tasks/s | Tasks | Dispatch p50 (ms) | p99 | p99.9 | Longest wait (s) | Send lag p99 (ms) |
|---|---|---|---|---|---|---|---|
| Cold, 20 s measured | 6,000 | 0.1 million | 18 | 128 | 309 | 1.2 | 9 |
| Healthy, 60 s | 29,992 | 2.7 million | 12 | 161 | 423 | 1.0 | 10 |
| Faults, 220 s | 29,979 | 7.2 million | 17 | 691 | 5,214 | 11.5 | 12 |
| Healthy, 40 s | 30,038 | 1.8 million | 15 | 229 | 825 | 2.4 | 10 |
| 400 brokers restarted and 40 paused for 5 s, in 300 s | 29,979 | 9.6 million | 14 | 154 | 841 | 6.2 | 7 |
| Faults, with the [fixes below](#what-the-run-showed): 13 generators; 7 generators | 19,493; 10,522 | 6.9 million | 16; 15 | 301; 326 | 2,798; 2,687 | 7.5 | 7; 6 |

The faults were: 46 brokers killed for 10 s, 46 paused for 10 s, each node of replica set 0 killed for 5 s in turn, and a zone cut off for 30 s. That zone had 303 brokers, 8 store nodes, the membership's leader and
the catalog. The last run began seconds after a restart of all brokers, and seven generators missed its start and began 27 s later. Its zone was cut off 6 s earlier.

**Answer.** The rate and the guarantees hold. The healthy p99 misses 100 ms. The p99 during the restarts was below that of both healthy runs, so their effect on it is less than the variation between runs.
A restarted broker was ready 4.6 s after SIGTERM at the median, 6.6 s at the 90th percentile and 10.6 s at most.

### Where the time goes

Times are from the event, for the first run with faults and, in parentheses, the second. A broker's times are those of the membership's log. A generator has *recovered* after its last second with a p99 above 500 ms.
The shortest round trip was 1.4 ms, and the mean fsync 0.7 ms. The test network needed 2 to 4 s to apply or end a partition, which the zone's rows include.

| Phase | Limit, and how it is counted | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|---|
| A task's dispatch, healthy | 3.5 ms: two round trips and an fsync | 12 ms | 1% above 161 ms | 1.0 s | Slower machines. 18 generators had a p99 of 32 to 100 ms. The other two, with 326 and 482 ms, lost the most CPU time to steal: 1.8 and 2.0 of 4 cores. |
| Start: 906 brokers listen | Not counted | 7.1 s | 8.7 s | 16.3 s | Slower machines; see the next row |
| Join: 909 brokers are members | The row above, and a few round trips | 9.2 s | 10.9 s | 18.4 s | The machines of the last tenth had a median steal of 0.20 cores, and the others 0.03. Large brokers also warm up for 10 s. |
| Every machine's first broker sees all members and owns its shards | 18.4 s: the last join | 18.9 s | 19.4 s | 22.5 s | Waiting for the last join. Views are 0.45 s apart, and samples 1.1 s. |
| Killed brokers are removed | 1 ms: the connection's reset | 0.1 s (0.1) | 0.2 s (0.2) | 0.5 s (0.4) | Slower machines, on which the kill itself is late: 0.67 cores of steal against 0.08 |
| ... and the generators have recovered | 0.1 s: a takeover | 1 s (2) | 3 s (3) | 5 s (10) | Not traced |
| They are started again, and are members | About 3.7 s: a median start in the rolling restart | 5.7 s (5.0) | 7.6 s (6.3) | 8.3 s (8.0) | Two JVMs start on two cores. |
| ... and the generators have recovered | No stall | 8 s (9) | 14 s (12) | 15 s (14) | Probably cold code: brokers below 4 cores do not warm up. The longest wait was 5.3 s (6.0). |
| Paused brokers are removed | 1.2 s: three heartbeats of 0.4 s | 2.3 s (2.2) | 2.4 s (2.4) | 2.4 s (2.4) | All wait for the long timeout of 2.4 s. |
| ... and the generators have recovered | The row above, and a takeover | 3 s (3) | 4 s (4) | 5 s (5) | Not traced |
| They resume, and are members | A few round trips | 0.1 s (0.1) | 0.2 s (0.2) | 0.5 s (0.3) | No tail |
| The membership's leader is killed, and another serves | A round trip and an fsync | 0.3 s (0.4) | | | One event. The longest wait during the three kills was 4.9 s (1.2). |
| The zone's brokers are removed | 1.2 s, after the network's delay | 7.9 s (5.1) | 7.9 s (5.3) | 7.9 s (5.3) | All wait for the new leader. They had been silent for 4.4 to 4.7 s (2.4). |
| ... and the generators have recovered | The row above, and a takeover | 13 s (9) | 16 s (11) | 22 s (11) | More work: the backlog. Completions fell to 15,101/s (19,297), and then rose to 48,272/s in the first run. |
| The zone returns, and its brokers are members | A reconnection, after the network's delay | 4.8 s (4.5) | 5.8 s (5.0) | 6.3 s (5.8) | Slower machines: 0.37 cores of steal against 0.13 |
| ... and the generators have recovered | No stall | 12 s (12) | 12 s (14) | 25 s (19) | Shards and leaders return. The longest wait was 2.9 s (4.3). |

The next table has the mean shares of the machines' cores in percent, from `/proc`. *Computing* is the nodes' user time. *Sending* is their system time, which includes writes to the disk on store nodes. *Other* is
the test network's tunnels, the kernel's interrupts and the recording. The start's shares do not add up, because the process's times include steal.

| Phase and machines | Computing | Sending | Other | Waiting for the disk | Waiting for a CPU (steal) | Idle |
|---|---|---|---|---|---|---|
| Healthy: brokers | 8 | 2 | 12 | 0 | 9, and up to 50 | 69 |
| Healthy: store nodes | 4 | 6 | 18 | 11 | 13, and up to 26 | 47 |
| Healthy: generators | 27, with sending and other | | | 0 | 18, and up to 50 | 55 |
| Start, until half are members: brokers | 26 | 65, probably the page faults of two heaps of 2 GiB | | 0 | 4 | 12 |
| 3 to 12 s after the zone's cut: the other brokers | 22 | 6 | 22 | 0 | 15 | 35 |

So the machines mostly wait. An enqueue took 9.0 ms at its broker on average, and a store write 7.8 ms, of which two round trips and an fsync explain 3.5 ms. Only 0.09 reads per task remain, beside 1.7 writes.
98% of the stack samples of running brokers' threads were in `epoll_wait`. **What stands in the way of twice the limit** is the time that packets and threads wait for a CPU on shared machines: a write passes
four tunnel processes in each direction, and other work and steal took twice the product's CPU time on brokers, and three times on store nodes. A run on dedicated machines would show what remains.

Per task, brokers sent 2.5 TCP segments to clients, 3.5 to brokers and 3.9 to the store, store nodes 6.4 and generators 2.9, all with acknowledgments, probes and heartbeats. The servers' 16.4 compare with
10.2 on 81 brokers, and 25.6 on 400 brokers of 0.4.0. There were 73,474 connections between brokers, including those of the probes, which is 9% of a full mesh. No broker expired before the first fault.

### Changes before the run

Their gains were not isolated on the cluster.

| Change | Why |
|---|---|
| Placement is weighted by cores, and the catalog goes to a largest broker | Every gateway has a link to the catalog. Owner threads as the weight would not tell 1 core from 3. A processor's speed still does not count. |
| A gateway reads routes ahead from the namespace that it missed | A scan from the first name reads 157 pages for a producer that needs 8. |
| A joining broker waits up to 10 s for the leaders of all store groups | The suspected cause of the 7 s after the zone's return on 125 machines |
| Generators divide the samples of watermarks | Twenty sent 1,000 a second instead of the workload's 50. |
| Brokers that do not serve are no witnesses, and a poll's new pool reuses the poll's look-up | The expected failure of `ManyBrokersScenarioTest`. **Wrong guess:** that its packets were the poll's. Reusing the look-up gave 24 instead of 25 per broker; 271 of the remaining 579 closed the links of witnesses from the cold start. |

### What the run showed

| Finding | Change | Before | After |
|---|---|---|---|
| A new leader of the membership rarely has the digest of the last view, so it encoded a whole view for each broker. **Wrong guess:** that this would take 50 ms. After the zone's cut, the registry evidently took the stall for a pause, and waited another 2.4 s. | Each update is encoded once, and compressed from 1 KiB. | The median generator's p99 was 855 ms in the second after a transfer of that leadership. The zone's brokers were removed after 4.4 to 4.7 s of silence. | 149 ms; 2.4 s |
| A broker kept its near groups only if all were gone. With zones and 8 replica sets, one store node's restart changed the state of 303 brokers, and the claims of about 38. | It keeps them per replica set. | 1,477 takeovers in a minute of killed store nodes | 68; a healthy minute had 34 |
| About 5.5 minutes after its start, nearly every broker's compiler spent over 10 s on one lambda of `SlownessDetector`, at the same time as the kills of store nodes. | `SignalWindow.getPeakValue` uses no stream. | Six idle brokers on one machine had compiled for 14.4 to 15.8 s each after 8 minutes. | 8.2 to 10.0 s. The second run with faults was too short to show it. |

The first two were measured together and once. The zone's return was worse in the second run, with a median p99 of up to 2.0 s instead of 1.0 s. Three of the store nodes that took their leadership back then lost 3 to 5
of 8 cores to steal, but that is not shown to be the cause.

**Not built.** Relaying views through the store's nodes would divide the leader's bytes, as compression does, and would add an order between views and confirmations to maintain. It would gain up to
0.45 s between views. An incremental placement would save 0.5 ms per view at two views a second; the membership was innermost in about 0.2% of the stack samples of the brokers.
