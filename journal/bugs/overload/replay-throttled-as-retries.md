# A replay of known task keys was throttled like retries

**Found by** an independent tester (a model).

**How it showed.** An SDK repeated 2,000 confirmed tasks a second over a link of 60 ms. Its other enqueues waited up to 25 s. The fix for unlimited retries caused it.

**Cause.** The input throttle counted duplicates as waste.

**Fix.** They count as successes on a stream that sends its clock, as the SDKs do. On other streams they do until `RetryDetector`, which samples 1 in 64
requests, sees a task confirmed twice within 5 s, or until the stream is throttled for refusals.

**Cost.** Up to 1,024 hashes per stream without a clock. Such a stream that had retried once was [still throttled on a later replay](replay-throttled-after-old-retries.md).

**Test.** `OverloadTest.throttlesDuplicatesOnlyIfAStreamWithoutClockRepeatsItsRecentTasks`.
