# A restore finished a deletion that had been refused

**Found by** an independent tester (a model).

**How it showed.** Every `DELETE` of a queue got 409 during a backup. After the restore the queue and its task keys were gone.

**Cause.** The backup had the queue in the state of a begun deletion, but not the task that made it fail. The first request found the queue empty, and finished the deletion.

**Fix.** Reconciliation abandons a deletion that has left no tombstone.

**Cost.** A deletion that was under way must be repeated.

**Test.** `DataLossTest.abandonsADeletionThatWasUndecidedAtTheLoss`.
