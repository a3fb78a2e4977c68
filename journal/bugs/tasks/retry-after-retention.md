# A retry that arrived after the retention ran its task again

**Found by** an independent tester (a model).

**How it showed.** With a retention of 20 s, a producer repeated a completed charge 5 s before its end, and enqueued a refund. Responses were lost for 8 s, and the worker got charge, refund, charge.
A repeat of 1 MB that took 16 s between two brokers, and an HTTP upload of 20 s, also created a second task.

**Cause.** The owner compared the retention with the time of its decision. It ignored the age that the SDKs send, and nothing counted an upload.

**Fix.** The row outlives its retention by a grace period, and the owner compares the retention with the request's [first try](../../request-age.md). That also holds for a task key that a deduplication ID discarded.
The check against a restore now counts the time at the brokers too.

**Cost.** Rows stay for 5 minutes more. One field in `CallOrder`, and one header.

**Test.** `RequestAgeTest`, and `CallAgeTest.uploadAndRetryAgeCountForTheRetentionButNotForTheLoss`.
