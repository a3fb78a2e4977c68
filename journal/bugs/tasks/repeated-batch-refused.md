# The repeat of a failed batch was refused for ever

**Found by** an independent tester (a model) of [the fix of the producers' order](repeated-enqueues-reordered.md).

**How it showed.** The batches [charge] and [charge, refund] failed, and were repeated in that order. The second got `UNAVAILABLE` at every repeat, in both SDKs. 0.4.0 did not have this fault.

**Cause.** The first repeat removed the charge's position, so its next call got a new one behind the refund.

**Fix.** A committed task that had several calls keeps its first call's index in the bounded map of committed tasks.
Its repeat passes only the calls from before its commit; the first version let a reused task key pass any later failure.

**Cost.** None.

**Test.** `ProducerTest.repeatsFailedBatchesThatShareATaskInTheirOriginalOrder`, and its twin in `slow-links.test.js`.
