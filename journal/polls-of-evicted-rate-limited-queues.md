# Polls of many evicted, rate-limited queues fail

**Found by** an independent tester (a model).

**How it showed.** With a limit of 512 partitions, 1,000 queues without permits and a store round trip of 10 ms, each poll got `UNAVAILABLE` 5 s after its wait.

**Cause.** By reading: `EvictedQueues.resumeOldestQueues` resumes queues faster than they are loaded and suspended again, so the selector always awaits a page.

**Fix.** **Open.** An attempt paused the resume timer for a poll that finds nothing, and aligned the permit retries. It helped in a model of the owner, but on real processes the first poll of
4,000 queues still failed in three of three runs, and other queues waited for up to 5 s. It was dropped.

**Cost.** None.

**Test.** None yet.
