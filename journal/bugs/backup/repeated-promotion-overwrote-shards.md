# A repeated promotion overwrote the shards of an intact replica set

Found by an independent tester (a model).

**How it showed.** A promoted standby served, and its set 0 then returned to a copy from before the promotion. The brokers advised `backup promote`, which applied old segments over the live rows of set 1.

**Cause.** Any shard with a finished format row counted as one of an interrupted promotion, at position 0.

**Fix.** A promotion finishes no shard before shard 0 has recorded its last segment. A standby that contradicts this is refused, by `restore --follow` too.

**Test.** `StandbyTest.overwritesNoPromotedShardAfterShard0HasReturnedToAnEarlierCopy`.
