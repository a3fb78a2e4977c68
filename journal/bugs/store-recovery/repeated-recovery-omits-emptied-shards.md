# A repeated recovery did not list the shards that it had emptied

Found by an independent tester (a model). After a killed run, no run listed 230 of 256 emptied shards, so the operator would have replayed too little.

**Cause.** The list was in memory, and an emptied slot was a valid state for the next run.

**Fix.** The commit that empties a shard records that in the shard. Every run prints those records, and sets apart the shards that have served since.

**Test.** `LayoutRepairTest.remembersWhichShardsAnInterruptedRecoveryHasEmptied`.
