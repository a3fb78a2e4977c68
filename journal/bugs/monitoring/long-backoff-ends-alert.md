# A long backoff keeps `FenceqTaskKeepsFailing` from firing

**Found by** an independent tester (a model).

**How it showed.** With a backoff of 1 h, the series of a task with 12 failures ended after 5 minutes, and the rule needs 10.

**Cause.** `RecentFailures` reports a failure for a fixed period.

**Fix.** The dispatcher reads the same value, so a longer period would change the scheduling. For monitoring alone, `LongBackoffs` keeps the 8 tasks of a partition with the most failures
among those whose backoff or `retryDelayMillis` exceeds 1 minute. Each counts until 5 minutes after its backoff, or until it is repaired, blocked or finished. The entries survive an eviction.

**Cost.** A reference per partition, and an estimated 400 bytes for one with 8 such tasks. At first the entries were not stored, so a change of owner interrupted the alert until the task's next failure. They and the recent
failure count are now fields of the partition's record, in shard time. A partition without failures writes nothing more (`MonitoringTest.failureCountsSurviveTakeover`).

**Test.** `MonitoringTest.reportsFailuresThroughoutALongBackoffUntilTheTaskIsCancelled` and `EvictedBacklogScenarioTest.reportsALongBackoffAcrossEvictionAndReload`.
`MonitoringTest.reportsTaskThatKeepsFailingUntilItStops` expected the bug, a count of 0 in the middle of a retry delay of 10 minutes. It now expects 1 there, and 0 afterwards.
