# An enqueue was applied after its timeout

**Found by** an independent tester (a model).

**How it showed.** With `timeout_millis` 100, a batch that waited for admission was confirmed after 2 s, and an enqueue that waited for a takeover after 1.3 s.

**Cause.** The parts of a batch lacked the timeout. Only the admission queue checked it, and counted from each arrival at an owner.

**Fix.** The parts carry it, and the owner compares it with the [time since the request reached its gateway](../../request-age.md) each time before it decides. That also covers the gateway's retries, the ancestors of a split, and waits for reads.

**Cost.** An enqueue whose read outlasts its timeout is now refused with `UNAVAILABLE`, although it had started.

**Test.** `RequestAgeTest.enqueueThatAwaitsItsShardIsNotAppliedAfterItsTimeout` and `AbandonedEnqueueTest.dropsABatchAfterItsCallersTimeout`.
