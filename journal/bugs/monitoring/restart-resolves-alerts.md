# A rolling restart resolved a queue's alerts

**Found by** an independent tester (a model). A graceful rolling restart resolved 2 or 3 of 12 `FenceqTasksBlocked` alerts, although the tasks stayed blocked.

**Cause.** Only a queue's owners report it. After a hand-over, its series is absent from the old owner's scrape until the new owner's, and one evaluation in between resolved the alert.

**Fix.** The four rules by queue have `keep_firing_for: 3m`.

**Rejected.** `last_over_time` would also bridge the gap of a pending alert, but would fire for a queue that was drained just before its time was up.

**Cost.** These alerts end 3 minutes later, and the rules need Prometheus 2.42. A gap still restarts the time of an alert that is only pending. A new owner reads the
[failure counts](long-backoff-ends-alert.md) with each partition.

**Test.** The case with two owners in `monitoring/alerts.test.yml`.
