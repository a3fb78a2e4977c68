# A lost disk stopped the store after a recovery from a rolled-back survivor

Found by a developer (a model), by reading, and reproduced with real processes. One replica returned to a block-level snapshot, the other two got empty disks, and `store recover` succeeded.
When a lost disk returned, the survivor exited, and the store waited for another recovery.

**Cause.** The lost disk had saved a later [generation](../store-disks/block-level-rollback.md) of the survivor. Only `--outdated-copies` [raised those of intact replicas](lost-disk-after-accepted-rollback.md).

**Fix.** Every accepted loss raises them, because no remaining disk can show whether a survivor was rolled back.

**Cost.** Up to one more election per intact replica and group during the command.

**Test.** `StoreNodeTest.recoveryRaisesTheGenerationOfASurvivorAboveThatWhichALostDiskSaved`.
