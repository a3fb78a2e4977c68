# Scale

## Problem

Everything had run on one machine with three brokers. The targets are a rolling restart of 400 brokers, capacity that grows with
machines, and a run on 1,000 machines. [docs/scaling.md](../docs/scaling.md) has the final figures and describes the test network.
Every figure here is from one run.

The first start on a real address failed: the broker asked Armeria for its "local" port, which exists only for loopback and wildcard
addresses.

## Power loss

Three machines each ran a replica and a broker, under the `chaos` workload at 3,000 tasks/s. Power was cut 20 times on all three at
once and then 20 times on one, dropping unsynced writes. The result was no violation and no failed enqueue in 1,510,853 tasks, and equal
checksums at the end. A repeat at 7809bd7 and 2,000 tasks/s, with 20 cuts on all machines and 3 on one, gave the same result.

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

## Open: collapse under overload

From 10,000 to 13,000 tasks/s per machine, several runs did not level off. Completions fell for about 6 s and then stayed near zero for
up to 30 s, while most enqueues were still acknowledged. No guarantee was violated. All of these runs had the pacer.

- It was not CPU: the core threads were at about 50%, the tunnels at 60% and a sampled generator at 23%.
- Mean disk latency was under 1.5 ms, shards did not move much, and there was no storm of resent commits.
- The brokers refused millions of enqueues as `OVERLOADED`. The rule that starts that throttle has changed since.

The throttle is the first suspect. At 7809bd7, `reference` on three machines started it while the JVMs were cold, and it never ended: 5 million
refusals, and a p99 above 30 s before any fault. With `tryAcquire` always true, the same machines caught up within 22 s on two of three generators
(p99 0.12 to 0.19 s), while the third still had a p99 of 6 s at 37 s. The throttle ends only when the lag is under 5 ms and nothing is refused, and its minimum of 128
per link ignores the round trip.

That does not explain acknowledged tasks that were not dispatched. The 6 s match the time in which one slow replica set or owner would absorb every credit of a pool. That is a guess. If it holds, the fix is to
limit the share of a pool's credits that one store group's uncommitted leases may hold.
