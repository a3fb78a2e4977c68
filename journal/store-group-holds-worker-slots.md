# One store group could hold all worker slots

**Found by** the developer (a model) of the [runs on 24 machines](scale.md). In the simulation, a worker with backlogs in two store groups did not drain the healthy one in 60 s while the other was unavailable.

**Cause.** A credit stays reserved until its lease is committed, and an owner resent that commit without a time limit.

**Partial fix.** An owner that reports a group as unreachable, after 3 s, ends its tenures there. That returns the credits as a takeover does.

**Cost.** Those shards are loaded again after the outage. Their shard time stands still meanwhile, so their deadlines pass later by its duration.

**Still open.** A group that answers slowly: with 0.9 s per write, the healthy group's queue ran 12 tasks in 3 s, and all 60 without the delay. Group 0 is never reported, because it holds the membership.
A limit on each group's credits was not built: an owner knows neither a worker's slots nor whether all groups are slow.

**Test.** `SlowStoreGroupScenarioTest`, with an expected failure for the slow group.
