# A duplicate let the rest of its batch pass a recovery

**Found by** an independent tester (a model).

**How it showed.** After `store recover`, a producer repeated a kept task and a failed refund in one batch. The refund overtook its lost charge.

**Cause.** The owner judged the batch by its first task.

**Fix.** A request that was ordered before the loss passes only if all its tasks exist.

**Cost.** None.

**Test.** `CallOrderTest.refusesNewTaskBehindDuplicate`.
