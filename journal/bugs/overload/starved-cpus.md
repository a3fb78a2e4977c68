# Starved CPUs: a drained leader, low throughput, and no progress

Earlier benchmarks (run by models) found these. Three brokers and three replicas got 1,000 tasks/s, and shared two CPUs of a busy machine with busy loops.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With 20 loops, the store leader was drained (16 to 20 ms of waiting against 5 to 6), and enqueues waited for up to 3 s. | The busier process waits longer on equally contended CPUs. Its followers used too little CPU to count as saturated. | The peers' wait is scaled by the square of the ratio of CPU use, up to 4. With the plain ratio, the leader was still drained. | `SlownessDetectorTest.drainsForWaitsOnContendedCpusOnlyIfItsOwnLoadDoesNotExplainThem` |
| In the model, round trips of 0.5 to 2.5 s left 60 of 300 tasks/s for 20 s. | The base latency was outdated, and each probe for a new one withheld work for about 10 s. | The base rises at once if even the fastest reads and writes exceed the target. About 230 tasks/s pass. | `ThroughputCollapseTest.keepsThroughputWhenRoundTripsRiseToSeconds` |

A broker's saturation now also covers its gateways' and further owners' threads, which [an earlier drain](../../slow-machines.md) pointed to. That drain did not repeat, and this change has no test.

**Cost.** A slow node that uses more CPU time than its contended peers is drained only at up to four times the wait.

## Not solved

- With 80 loops, each thread gets 2.5% of a CPU, and under 80 tasks/s completed. Leaders and members missed their heartbeats again and again, and store requests timed out. The
  backlog was gone 10 s after the loops ended. Longer timeouts would lengthen every failover, and were not tried. `confirmsEnqueuesWhenEachRoundTripTakesThreeSeconds` is an expected
  failure for the calls' timeout; it models no election.
- Nodes without a warm-up, started into 15,000 tasks/s on six CPUs of an oversubscribed machine, completed 3,500 tasks/s at first and 23,000 after 50 s, with and without these fixes. They caught
  up and none was drained, but about 0.2% of the enqueues failed at their timeout of 30 s.
