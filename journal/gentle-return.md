# A machine's return

## Problem

Near capacity, a return [hurt more than the failure](bugs/overload/return-worse-than-failure.md). A failure cannot wait, but everything in a return is voluntary.
The rule is now that a voluntary transfer advances only while its receiver keeps up.

## Choices

| Transfer | Before | Now | Cost |
|---|---|---|---|
| A broker's join | A step every 300 ms, or after at most 2 s of loading | No step while the broker is saturated or its heartbeat timer is 100 ms late, and one step back every 1.2 s | A join into an overload takes up to 30 s longer |
| Balancing | By requests received | A saturated broker is no target, and gives an eighth of its load to one that is not | No transfer to that broker for 60 s |
| Held enqueues | All started when their shard opened | They pass admission, but its limit on waiting work refuses none | |
| A replica's catch-up | As fast as a window of 16 MiB allowed | 1.5 times the log's rate, and at least 96 MB/s per node | Under a heavy load, the third copy is missing for three times the outage |
| Leadership | To a replica that had stored the log, and was up to 10 s behind in applying it | It must also apply within 0.4 s | |

**Saturated** means that a regular enqueue has waited for admission for 50 ms, or that the queues with refusals are the majority of the work. Thread utilization had been the sign, but
saturated threads used at most 65% of a core, because they waited for one. A flood does not count, because it takes only spare capacity.

**The catch-up's limit ends when the group has committed nothing for 250 ms.** That one condition covers an idle group, a second follower that has died, and one whose disk has stalled.
Requests are delayed, and not responses, because a delayed acknowledgment could outlive the disk that gave it.

## On real processes

Three brokers and three store nodes ran on 5 cores of a busy host, with 12,000 tasks/s of a small `peak`. One machine was killed, and returned after 15 s on a single core, without a warm-up.
It was later drained as slow in the runs whose logs were read. Each figure is one run, and all passed their history's check.

| Build | Longest wait after the failure (s) | After the return (s) |
|---|---|---|
| Before | 2.4; 5.2 | 7.8; 8.3 |
| The join waits for admission | 3.1; 5.3 | 7.0; 8.5 |
| Also for a late heartbeat timer | 2.2; 5.6 | 4.4; 7.1 |
| **And shards that it has not opened are returned at once** | 2.5; 3.4 | **1.9; 1.0** |

The goal for a return is 1 s. The full `peak` was not run.

- **The catch-up's limit showed no gain.** In a replay of 80,000 tasks/s to one group, a follower returned after 8 s. It caught up in 20 s instead of 5, and the worst 3 s had a write p99 of 57 ms instead of 60; one run each.
  All replicas shared 6 cores, so the cold JVM's compiler delayed the others either way.
- **A saturated broker gave two shards away** when it shared a core with four busy loops. That run had a backlog from its start, so it shows no gain either.
- The condition on leadership has only its unit test.

## What failed, and what was rejected

- **Only pausing the join.** The broker stayed one step above its capacity, so its backlog kept growing. In `SaturatedBrokerTest`, with a broker at a fifth of its speed for 20 s, the longest wait was 4.3 to 7.8 s
  on five seeds. With steps back it is under 1 s.
- **Admission as the only sign.** On real processes, a cold broker that shared one CPU with its catching-up replica needed 7 s to open its first shards. It had no enqueues yet, so it did not count as saturated.
  A late heartbeat timer shows that earlier.
- **Making a join wait for the survivors too.** Each step relieves them, so that would prolong their overload. They only stop a step back.
- **Withholding steps for any saturated broker.** Those shards go to all others by hash, also to saturated ones, and the broker would not be ready.
- **Counting a saturated broker's capacity as smaller.** A single hot shard would then travel from broker to broker, and saturate each.

The copy of a checkpoint, which follows an outage longer than the retained log, still has no rate limit.
