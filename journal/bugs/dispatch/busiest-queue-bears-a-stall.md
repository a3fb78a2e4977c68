# The busiest queue bore the backlog of a stall

**Found by** an independent tester (a model).

**How it showed.** After a stall at 70 to 80% of the capacity, the busiest queue waited 5 to 25 times as long as the stall had lasted.

**Cause.** Each partition got one lease per round, whatever the age of its tasks, so the busiest one caught up only after all others. Likewise, the owner refused the enqueues of the busiest queues first.

**Fix.** Every second turn goes to the oldest tasks. See [turns by age](../../turns-by-age.md). The enqueues of a short stall wait in [flow control](../../stall-backpressure.md), and those that an SDK holds are [admitted by age](../../stall-backpressure.md#admission-by-age).

**Cost.** Beside a batch that is under 20 s old, other backlogs get as little as half of their former share.

**Test.** `TaskAgeTest`, `StallBackpressureTest`, `CatchUpTest`.
