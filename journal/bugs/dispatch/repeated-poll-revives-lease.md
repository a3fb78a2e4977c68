# A repeated poll restored an expired lease

**Found by** an independent tester (a model).

**How it showed.** A poll's response was lost, its lease expired, and the queue was paused. The poll's repeat returned the task.

**Cause.** The repeat was an extension, which succeeds after an expiry. The claim after a lease notice had the same fault.

**Fix.** A repeated poll omits expired leases. A claim of an expired lease during a pause closes the attempt; a retryable error would have held the worker's slot for the whole pause.
A plain extension still succeeds, because its attempt is running.

**Cost.** One additive field between brokers.

**Test.** `LateCopyTest.repeatedPollOmitsAnExpiredLease` and `claimRestoresNoLeaseDuringAPause`.
