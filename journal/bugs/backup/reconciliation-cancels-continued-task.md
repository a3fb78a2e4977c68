# A restore cancelled a task that had left a deleted queue

**Found by** an independent tester (a model).

**How it showed.** A task was in its second step when its shard was copied. It continued, and that step's queue was deleted before a later shard was copied. The restore cancelled the task, and its successor ran.

**Cause.** Reconciliation took a deletion as proof that all tasks in the queue had finished. That holds only for the tasks that began there.

**Fix.** Such a task is blocked in its first queue, and can only be cancelled, because its next step is unknown. Backups are of one instant, so only `store recover` and older backups lead here. A tester of this fix found that it miscounted a dead letter, which stopped the broker at every start, and that a blocked successor ran after its predecessor. Both are fixed.

**Cost.** An operator must decide.

**Test.** `DataLossTest.blocksATaskWhoseStepWasInADeletedQueue`, and the two cases after it.
