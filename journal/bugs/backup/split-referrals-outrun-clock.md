# Referrals between split groups raised epochs faster than the clock

Found by an independent tester (a model). Two shards gained up to 1,800 epochs a second, so the next restore issued lower task IDs than they had.

**Cause.** A shard that had to exceed another's task IDs began the epoch after that shard's. Two groups referred requests in both directions, and each hop took a new epoch.

**Fix.** The shard continues the other's epoch, above the given ID. A referral therefore never raises the highest epoch of the cluster. It also ends the shard's burst of unpaced resends, so a chain of shards cannot add their bursts.

**Test.** `TenureTest.usesNoEpochForShardsThatSkipEachOthersTaskIds`.
