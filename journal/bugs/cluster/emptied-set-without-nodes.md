# An emptied replica set could not be removed without its nodes (partly open)

Found by an independent tester (a model). Each `--remove` timed out, and so did `backup create`, which needs every set of the layout.

**Cause.** The command wrote the layout's copy to the leaving set, and asked it for the holds of followers.

**Fix.** If `--remove` names a set that has no shard and is the target of no move, and that set does not answer for a minute, the command removes it at once.

**Open.** The target of an unfinished move stays. A stalled command that still reaches it could seal a source afterwards, and only a write to the target prevents that.

**Cost.** If the set was only down, a follower that had not read its last commits reports a gap.

**Tests.** `RebalancerTest.removesAnEmptiedSetWhoseNodesAreGone` and `keepsASetWithShardsWhoseNodesDoNotAnswer`, and the expected failure `knownIssueRemovesASetWhoseNodesAreGoneBeforeItsFirstMoveHasEnded`.
