# A group reused task IDs after the catalog lost its deletion

**Found by** an independent tester (a model). A group in one replica set was deleted, the catalog's set returned to an earlier copy, and the group was created again. Its first task ID was below its old ones.

**Cause.** The reconciliation adopted the deletion from the tombstones, but not the highest task ID, which only the catalog had recorded.

**Fix.** It raises that ID to the first one of the loss's epoch, which derives from the clock and exceeds all earlier IDs.

**Cost.** Groups that are created after a loss in the catalog's set get IDs above 2^53 in the other sets too.

**Test.** `LostDeletionTest`.
