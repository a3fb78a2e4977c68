# Polls of many evicted, rate-limited queues fail

**Found by** an independent tester (a model).

**How it showed.** With a limit of 512 partitions, 1,000 queues without permits and a store round trip of 10 ms, each poll got `UNAVAILABLE` 5 s after its wait.

**Cause.** By reading: `EvictedQueues.resumeOldestQueues` resumes queues faster than they are loaded and suspended again, so the selector always awaits a page.

**Fix.** **Open; none was tried.**

**Cost.** None.

**Test.** None yet.
