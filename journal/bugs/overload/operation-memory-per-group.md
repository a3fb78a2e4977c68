# Listings of a failed replica set stopped the timers of healthy shards

**Found by** an independent tester (a model).

**How it showed.** After 40 failed listings of a queue whose replica set was down, delayed and scheduled tasks of the other set were not handed out.

**Cause.** An operation reserves memory until its shard's next commit, from one budget for all store groups.

**Fix.** Each group waits in its own order, and can always use an equal share of the budget. Dividing the budget outright would have slowed the drains of clusters with many groups.

**Cost.** That budget, 64 MiB by default, can be exceeded by as much again.

**Test.** `InterruptedWorkScenarioTest.listingsOfAStalledStoreGroupDoNotDelayTheTimersOfAnother`.
