# No progress while the brokers are cut off from each other

**Found by** an independent tester (a model). Three brokers reached the store but not each other, and their workers got 3, 3 and 6 of 8 tasks in 30 s.

**Cause.** Placement excluded at most half of the brokers for broken links, so two owners remained that did not reach each other. A like limit left a store
group's shards with brokers that did not reach the group, if those were more than half.

**Fix.** Both limits are removed: one broker can get all shards. A report lists at most 32 peers, which cannot describe a larger partition. A broker with a
truncated report therefore also says whether it is cut off from half of the members, and such brokers are excluded first.

**Cost.** One broker then carries the whole load, and all leases. While a store group is down for everybody, its shards move until every broker has reported it.
Brokers of 0.4.0 compute another placement during such a fault, which delays tasks but breaks no guarantee.

**Tests.** `PeerPartitionScenarioTest` (3, 5 and 40 brokers), `UnreachableStoreGroupScenarioTest` and `PlacementTest`. The last had required the
limit of half, and now requires one owner.
