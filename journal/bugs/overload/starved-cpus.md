# Starved CPUs: a drained leader, low throughput, and no progress

Earlier benchmarks (run by models) found these. Three brokers and three replicas got 1,000 tasks/s, and shared two CPUs of a busy machine with busy loops.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With 20 loops, the store leader was drained (16 to 20 ms of waiting against 5 to 6), and enqueues waited for up to 3 s. | The busier process waits longer on equally contended CPUs. Its followers used too little CPU to count as saturated. | The peers' wait is scaled by the square of the ratio of CPU use, up to 4. With the plain ratio, the leader was still drained. | `SlownessDetectorTest.drainsForWaitsOnContendedCpusOnlyIfItsOwnLoadDoesNotExplainThem` |
| In the model, round trips of 0.5 to 2.5 s left 60 of 300 tasks/s for 20 s. | The base latency was outdated, and each probe for a new one withheld work for about 10 s. | The base rises at once if even the fastest reads and writes exceed the target. About 230 tasks/s pass. | `ThroughputCollapseTest.keepsThroughputWhenRoundTripsRiseToSeconds` |

A broker's saturation now also covers its gateways' and further owners' threads, which [an earlier drain](../../slow-machines.md) pointed to. That drain did not repeat, and this change has no test.

**Cost.** A slow node that uses more CPU time than its contended peers is drained only at up to four times the wait.

## Two failed runs of `chaos`

Seed 1 at 300 tasks/s and seed 40 at 1,000 tasks/s failed on liveness, on 32 cores with a load average near 100. The comparisons below are single runs on that machine.

| Question | Result |
|---|---|
| Did the changes after c3f71ba0 cause the slow start? | No difference showed. Side by side on eight shared CPUs with the earlier workload, both builds needed 15 to 20 s to reach 300 tasks/s. The cold JVMs' threads waited for a CPU four to nine times as long as they ran, a commit took 130 to 350 ms, and most leases of 2 s expired. |
| Why was one broker of three removed four times in 33 s? | It missed its heartbeats within 12 s of each return, and `FalseRemovals` applied only above 32 brokers. Short absences now count in any cluster: `MemberRegistryTest.stopsRemovingMembersOfASmallClusterThatReturnSoon`. By the log's times, that would have prevented two of five false removals. The gain was not measured on real processes. |
| Why did a task wait for 123 s? | The workload's `maxLeased` of 60. Its busiest queues had over 1,400 ready tasks and 10 to 25 leases, while queues without a limit had at most 3 ready tasks. Without the limit, seed 40 passed. With it and the fix above, it still failed at a load average of 75, with a wait of 36 s against a limit of 32 s. |
| Do permits have a threshold of latency? | That was a wrong guess. In the simulation with 4 or 32 partitions, a permit served one task per 4.0 to 4.9 commits, for commits of 100 to 600 ms. With one partition it needed 4 to 11; the cause is unknown. |

## Not solved

- With 80 loops, each thread gets 2.5% of a CPU, and under 80 tasks/s completed. Leaders and members missed their heartbeats again and again, and store requests timed out. The
  backlog was gone 10 s after the loops ended. Longer timeouts would lengthen every failover, and were not tried. `confirmsEnqueuesWhenEachRoundTripTakesThreeSeconds` is an expected
  failure for the calls' timeout; it models no election.
- Nodes without a warm-up, started into 15,000 tasks/s on six CPUs of an oversubscribed machine, completed 3,500 tasks/s at first and 23,000 after 50 s, with and without these fixes. They caught
  up and none was drained, but about 0.2% of the enqueues failed at their timeout of 30 s.
