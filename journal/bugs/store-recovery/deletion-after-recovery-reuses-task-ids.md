# A group that was deleted after a recovery reused task IDs

**Found by** an independent tester (a model). A partition's replica set returned to an earlier copy. The queue was deleted, created again in another set, and repeated lost task IDs.

**Cause.** A deletion recorded the partitions' read watermarks as their highest IDs, and the recovery had lowered those.

**Fix.** It also covers every ID of the shards' earlier epochs. A recovery raises the epoch above all lost ones.

**Cost.** After such a deletion, new groups get IDs above 2^53 in every replica set. The broker that receives the deletion needs 0.4.1.

**Test.** `RecreatedGroupTest.taskIdsExceedThoseThatThePartitionLostBeforeItsDeletion`.
