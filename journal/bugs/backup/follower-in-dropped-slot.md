# A follower stayed in a slot that a recovery had dropped

Found by an independent tester (a model).

**How it showed.** A shard moved while the follower was stopped, and the target set then lost the end of the import. After `store recover`, the follower's cuts lacked all later tasks of that shard, without a gap.

**Cause.** The follower continued with the lease from the hand-over, against which the recovery's drop was fenced.

**Fix.** A cut has the seal of every move that was published before it. So if the layout from before a cut has a shard in a later slot than the follower, the follower reports a gap.

**Test.** `ContinuousBackupTest.reportsAGapIfTheLayoutHasMovedAShardWithoutASeal`.
