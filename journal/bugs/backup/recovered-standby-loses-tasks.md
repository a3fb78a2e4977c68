# A recovered standby lost tasks in a switchover

Found by an independent tester (a model). One set of a standby returned to a copy, with `store recover`. A later promotion claimed to lose nothing, and 11 of 40 tasks were gone.

**Cause.** Only shard 0 records the last finished segment, so the standby continued from there in all shards.

**Fix.** Only a recovery raises a standby's epochs to the clock. `backup restore --follow` and `backup promote` refuse a standby with such an epoch, on either store, and even if 0.5.0 recovered it.
Applying the segments again was rejected: their files may have been deleted, and the recovery has changed the queues' rows.

**Cost.** The standby must be built again, even after a move from current copies. Moving one replica at a time avoids that.

**Test.** `StandbyTest.neitherContinuesNorPromotesAStandbyThatHasBeenRecovered`.
