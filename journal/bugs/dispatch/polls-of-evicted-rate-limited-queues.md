# Polls of many evicted, rate-limited queues failed

**Found by** an independent tester (a model).

**How it showed.** With a limit of 512 partitions, 1,000 queues without permits and a store round trip of 10 ms, each poll got `UNAVAILABLE` 5 s after its wait.

**Cause.** Only a load and a permit request tell whether an evicted partition has a permit, and a refusal holds for at most 1 s. `EvictedQueues` resumes queues faster than they are examined,
so the selector always had a partition that might yield a task, and the poll never had its evidence that none is ready.

| Option | Result |
|---|---|
| Pause the resume timer for a poll that finds nothing, and align the permit retries | It helped in a model of the owner. On real processes the first poll of 4,000 queues still failed in three of three runs, and other queues waited for up to 5 s. |
| Suspend each queue until its bucket can have a token | Not built. The first poll after a takeover would still have to examine every queue, and a shared limit resumes all its queues at once. |
| Bound the wait: 1 s after its wait, a poll sends probes that ignore rate-limited queues at owners with evicted partitions | Chosen. The time does not depend on the number of queues. |

**Cost.** Such an empty poll takes 1 s longer than its wait. It can miss a task whose queue has a permit but has not been examined yet, which a later poll gets. Queues without a limit, and all queues of an owner
without evicted partitions, are awaited as before.

**Open.** That miss is a wrong answer. After a takeover, an exact answer takes a load and a commit for each such queue, which no fixed time covers, so the only alternative is the `UNAVAILABLE` of this bug.
A smaller miss could be had by ignoring only the queues whose refusal still holds, but the first poll would then fail as in the first option. `awaitsAnEvictedQueueThatHasAPermit` is the expected failure.

**Unexplained.** On real processes with a 96 MiB heap and a store on loopback, six consecutive empty polls of 8,000 queues without permits took 1.0 s each, against at most 80 ms in one run of 0.4.1.
The first guess was the credit held for [a first missed turn](../../missed-turns.md), but the time stayed the same without it.

**Test.** `EvictedRateLimitScenarioTest`. Three cases get `UNAVAILABLE` without the fix, and the other two fail if the new probes ignore every task.
