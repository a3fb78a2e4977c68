# One store group could hold all worker slots

**Found by** the developer (a model) of the [runs on 24 machines](../../scale.md). In the simulation, a worker with backlogs in two store groups did not drain the healthy one in 60 s while the other was unavailable.

**Cause.** A credit stays reserved until its lease is committed, and an owner resent that commit without a time limit.

**Fix.** An owner ends its tenures in a group that is silent for 3 s while heartbeats or another group are answered. That returns the credits as a takeover does.
It also compares the groups' latencies, and announces the tasks of slow ones as such. The gateway, which knows the slots, [limits their share](../../../docs/dispatch.md#slow-store-groups).

| Real processes, 16 slots: tasks/s of the healthy replica set | Before | After |
|---|---|---|
| The other set's fsync takes 0.9 s | 17 | 200 to 250 |
| Set 0 is dead | 0 | About 250 |

**Cost.** A failed group's shards are loaded again after the outage. Their shard time stands still meanwhile, so their deadlines pass later by its duration.
A slow group gets fewer slots. `Pull` and `Announcement` each have a new field, and the limit applies only if both brokers have this release.

**Test.** `SlowStoreGroupScenarioTest`. Polls without a wait needed [another fix](poll-waits-for-slow-store-group.md).
