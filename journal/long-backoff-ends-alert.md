# A long backoff keeps `FenceqTaskKeepsFailing` from firing

**Found by** an independent tester (a model).

**How it showed.** With a backoff of 1 h, the series of a task with 12 failures ended after 5 minutes, and the rule needs 10.

**Cause.** `RecentFailures` reports a failure for a fixed period.

**Fix.** **Open; none was tried.** The dispatcher reads the same value, so a longer period would change the scheduling. The metric needs a value of its own.

**Cost.** None.

**Test.** An expected failure in `MonitoringTest`.
