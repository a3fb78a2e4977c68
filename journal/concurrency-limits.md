# Concurrency limits

## Problem

A provider allows 50 calls in flight. A rate limit of 400/s gave 51 at 100 ms per call, and 415 once the provider took 1 s. The limit must hold over all partitions, brokers and takeovers, and any one partition must be able to use all of it.

## Options

The last two were built, and are combined.

| Option | Decision |
|---|---|
| Divide the limit among the partitions | Rejected: 256 partitions cannot share 50. |
| Permits that expire, as those of a rate limit do | Rejected: a lease outlives its owner, so a permit that expires with its holder can be granted twice. |
| Owners as holders | Rejected: when one fails, its leases belong to many new owners. |
| Shards as holders, which report their count of leases with each request for permits | Chosen. The store has the truth in each shard's counts, so a new owner's first report replaces all that the ledger knew of that shard. |
| A shard also keeps its permits and reuses them | First rejected, because it needs a way to take permits from a busy shard. [Added later](#reusing-permits). |

## Design

- The pools, the turns of waiters and the handling of skipped partitions are those of the [rate limits](rate-limits.md). Only the ledger and the report are new.
- A report includes a lease from its decision until its end is committed. A new owner could otherwise find a lease that the ledger has given away.
- A bucket knows when its next token is due, and a ledger does not. So it sends a notice to the next waiter. The same notice asks a silent holder for a report, which recovers the permits of a failed owner.
- A new ledger asks every shard before it grants anything, because a limit can be set while tasks run. That also rebuilds it after a restore, or after its row has expired.
- An extension can restore an expired lease, so it needs a permit too.
- A partition knows only the name of its shared limit. It learns of `maxLeased` from the bucket's answer, so a limit with only a rate sends no reports.

## Result

100 polling workers with 200 ms handlers and `maxLeased` 50, for 8 to 12 s each, on 3 brokers and 3 replicas of a busy shared machine. The counts are the workers' own.

| Limit | Most calls in flight | Mean |
|---|---|---|
| One queue with 1, 16 or 256 partitions | 50 | 47.4, 43.8, 43.0 |
| Shared by two queues with 16 partitions each; a broker killed | 50 | 43.2 |

## Reusing permits

With `maxLeased` 60 on its busiest queues, `chaos` failed on long waits. A permit served one task per 4 to 5 commits, or up to 11 with one partition: the completion, the report, the grant and the lease
each took one. The first suspect, the doubling of requests, only added to that.

A shard's commits apply in order, so a lease may replace one that ends in the same commit. The shard goes on reporting a freed permit as a lease, and the ledger's invariant is unchanged.
Each answer says how many permits the shard may keep, and the ledger asks for a report when that number falls. The figures are from the simulation, with delayed commits and a handler of 10 or 20 ms.

| Change | Its own gain |
|---|---|
| Reuse, with equal shares among waiting shards | 1.0 to 1.1 commits per task with 1 or 6 partitions and commits of 100 or 400 ms; 1.2 under a shared limit. |
| Shares in proportion to the partitions' backlogs | After splits, `chaos` has its backlog in 4 of 32 partitions, which equal shares gave 2 of 60 permits each. With such a backlog and commits of 300 ms, the queue now serves 146 tasks/s of a possible 187. Equal shares were not measured there. A shared limit keeps them, so that a batch does not take another queue's part. |
| A partition with a backlog keeps granted permits too, for 10 s | A queue of low priority beside a busy worker, with commits of 400 ms, had got no lease at all while its unlimited neighbor got 24: each grant expired before its next turn. It now gets 12. |
| A credit awaits the answer for twice the last round trip, from 250 ms to 1 s | The same queue under a shared limit, whose permits still expire after 2 s, gets 5. |

Reuse did not make `chaos` pass with `maxLeased` 60 on all 20 queues. At its default rate the busiest queue is offered 430 tasks/s, which leaves each permit 140 ms per task, and a handler and a completion under faults together take longer.
With `--seed 40 --seconds 90 --rate 1000`, the longest wait was 75, 73 and 62 s over these changes, against a limit of 32 s, but those runs had saturated CPUs.

## Open: an empty poll while a permit moves

A completion is answered before its permit has reached another partition, so the next poll without a wait can be empty. A fix is possible, and none was built. These were compared by reading:

| Option | Obstacle |
|---|---|
| The probes add up the leases, and the poll continues while the sum is below the limit | A busy limit is about a tenth below its maximum, so polls without a wait would become waiting polls that end in `UNAVAILABLE`. The probes also miss the other queues of a shared limit. |
| The ledger recounts all holders for each empty poll | Three commits and a report of each holder per round, exactly while the limit is saturated. |
| A completion is answered only after the ledger has its permit | Completions would depend on the ledger's shard, and a shard could no longer keep a permit for its next task. |

Two more were tried in the simulation, with a limit of 1, 6 partitions and 60 polls, of which 5, 5 and 1 were empty with commits delayed by 0, 5 and 50 ms.

| Option | Result |
|---|---|
| A partition without a ready task releases its permit at once | The same counts. |
| A refused holder keeps its credit and asks again every 5 ms, as it does while the ledger counts | No poll was empty. But polls of a limit that was really full then failed instead of being empty, and a queue with a busy worker lost its share: 5 tests failed. |

`LeaseLimitScenarioTest.pollWithoutAWaitGetsThePermitOfAFinishedTaskInAnotherPartition` is the expected failure.

## Workers that are rarely free

A reservation lasts at most 30 s, so a queue whose owner got a credit less often lost every permit to other queues. Longer reservations would stop a small limit for that long whenever a worker leaves.
Now a waiter keeps its position for an hour, and after two intervals of 20 s or more, its credit waits for the permit, for up to a quarter of the interval.

The same test with polls still starved, and did so without any limit. A pool closed 10 s after its last poll, and each new one began its turns with the first queue by name.
A pool whose last poll returned tasks now stays for 5 minutes.

## The limit in `chaos`

`chaos` gave each of its 20 busiest queues `maxLeased=60`, and failed on nine of nine seeds with waits of 80 to 106 s, without a violation. The first cause was the product's: a permit served
one task per four to eleven commits. Those runs already had that fixed, and two had 16 cores each. Each of the three busiest queues gets 185 tasks/s, so 60 permits allow 324 ms per task.
Handlers take 40 ms on average. In four runs on saturated CPUs, a completion took 144 to 176 ms at the median and 0.6 to 1.6 s at p99, and faults cut the throughput to under a quarter for 14 to 43 of 120 s.
So those queues need most of their permits, but the limit does not explain the waits. In seed 105, they had the priorities 0, 1 and 2, and their oldest ready tasks were 103, 24 and 7 s old.
A queue of priority 0 with half of that load waited for 70 s. A low priority together with a limit is therefore the suspect, and has not been diagnosed. Seed 105 passed without the limits.

| Option | Verdict |
|---|---|
| Remove the limits | Done once, and reverted: nothing then tests permits under load and faults. |
| Count no wait while all permits are in use | Not built. A client cannot see a permit whose lease is still being committed, so the check would have to exempt limited queues. |
| Limits in proportion to each queue's load, with 300 (b7720ff6) or 100 (41d526a0) for the busiest | Reverted. It rested on 430 tasks/s for the busiest queue, but the skew applies to groups of three queues. It loosened exactly the queues that failed. |
| **Keep 60 permits and the check of waits** | Chosen. A queue of the highest priority carries the same load with that limit, so the workload has not been shown to be wrong. |

## The runs of `chaos`

Each run had shard moves and splits, except that PostgreSQL has no moves. The limit for a wait without a fault is 32 s. No run showed a loss, a duplicate or a reordering.
The machine's load average was 27 to 250, mostly from work on other CPUs. † marks nodes that had only the client compiler, as they do by default on 8 vCPUs.

| Build and workload | Seed: longest wait without a fault | vCPUs |
|---|---|---|
| Before 76e4acc6 | 102: 102 s; 103: 106 s; 108†: 92 s | 10 |
| | 104: 105 s; 105: 82 s | 8 |
| | 106: 84 s; 107: 89 s | 16, on a contended host |
| | 101: 257 s, with 1,732 failed enqueues, and not drained | 8, shared |
| | 111 on PostgreSQL: 80 s, with 38,246 failed enqueues | 10 |
| The same, without limits | 101† and 105† pass | 10 |
| The same, with one priority | 105† passes | 10 |
| The same, with higher limits | 102† with 200: 34 s; 101† with b7720ff6: 68 s | 10 |
| With the change of 76e4acc6 | **101† and 105† pass;** 109†: 36 s; 110†: 36 s; 104†: 60 s | 10 |
| | 102: 93 s; 103: 120 s; 111 on PostgreSQL: 114 s, with 20,132 failed enqueues | 8 |

The failed runs of the last two rows completed only 1,300 to 1,730 of the 2,000 tasks/s, and 444 on PostgreSQL. They do not separate a lack of CPUs from a remaining defect.

Seed 110 also reported one `REORDERED_TASK`. The change feed of its store had all enqueues of that key in call order. The task was cancelled with a blocked predecessor 0.24 s after its commit,
and its successor ran before its acknowledgment arrived. The checker exempted that case in its comparison of task IDs, but not in that of call indexes.
