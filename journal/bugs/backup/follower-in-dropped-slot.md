# After a recovery, a follower silently left out shards

Found by an independent tester (a model).

**How it showed.** In two cases the follower's cuts lacked all later tasks of some shards, without a gap. The target of a move had lost the end of the import while the follower was stopped.
Or a set had returned to snapshots from before its shards arrived, and the follower copied a base before `store recover` ran.

**Cause.** In the first case, the follower continued with the lease from the hand-over, against which every later write was fenced. In the second, it followed unwritten slots, which the recovery replaces without a write.

**Fix.** Each cut is checked against the store's state from before it. The follower reports a gap if a replayed lease is behind the store's, or if the layout has a shard in a later slot.

**Wrong guess.** That the recovery drops the slot in the first case too, so that the layout alone would show both. The tester's script still failed.

**Cost.** Before each cut, one write per group that probes its leases.

**Test.** `ContinuousBackupTest.reportsAGapIfTheTargetOfAMoveHasLostTheEndOfItsImport` and `reportsAGapIfTheLayoutHasMovedAShardWithoutASeal`.
