# A recovered shard recorded no feed events

Found by an independent tester (a model). A set returned to a time before the feed was turned on. The feed then lacked 18 of 40 later tasks, and its reader got no error.

**Cause.** A shard learns a feed's settings from requests for the group. Its reconciliation took only the split from the catalog's row of the group.

**Fix.** It takes the feed's settings too. A shard that has no partition of the group has nothing to reconcile, so the catalog copies the settings into the descriptors from which partitions are created.

**Wrong guess.** The first half alone seemed enough. Its test failed, because partitions without tasks are not stored.

**Tests.** `ChangeFeedTest.shardRegainsLostSettingsFromTheCatalog` and `emptiedShardRegainsTheSettingsWithItsPartition`.
