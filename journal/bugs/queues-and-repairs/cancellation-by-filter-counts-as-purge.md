# A cancellation of all waiting tasks counted as a purge

**Found by** an independent tester (a model). After a later purge of the queue, a copy of such a cancelled payout became a new task.

**Cause.** The owner took a selection without a state for a purge, but the repair of a waiting task has no state either.

**Fix.** The selection says whether it is a purge. A task that 0.5.0 has marked wrongly still needs a later purge, or a later step, to lose its window.

**Test.** `DeduplicationWindowTest.keepsTheWindowOfAWaitingTaskThatWasCancelledByFilterBeforeAPurge`.
