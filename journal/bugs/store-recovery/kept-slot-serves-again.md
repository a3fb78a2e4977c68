# A kept slot served again without being listed

Found by an independent tester (a model). After three recoveries, 18 of 40 tasks from before the last copy were missing, and the command listed no shard.

**Cause.** A slot that an earlier recovery had kept became the survivor if it was its shard's only complete state.

**Fix.** A sealed kept slot is a candidate only if the operator discards another slot of its shard. Otherwise the shard starts empty, and both are listed.

**Cost.** The operator replays all tasks of that shard.

**Test.** `LayoutRepairTest.emptiesAShardThatHasOnlyAKeptSlot`.
