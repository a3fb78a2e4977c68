# A lost disk stopped the store after `store recover --outdated-copies`

Found by an independent tester (a model). Two replicas returned to block-level snapshots, the third got an empty disk, and the command succeeded.
When the third one's former disk returned, the other two exited, and the store waited for another recovery.

**Cause.** With that option, the command raised only the shards' epochs. The groups reused the terms and [generations](../store-disks/block-level-rollback.md) of the lost writes, so the former disk looked like their later state.

**Fix.** Each intact replica raises its generations, saves a [recovery term](lost-disk-returns.md) from its clock, and advances beyond that term. The former disk then predates a recovery, and its data is discarded.

Ignoring the evidence of every replaced disk was rejected. That disk's log could then win an election, or share terms with different entries, and without the command its evidence is true.

**Cost.** Up to one election per replica and group during the command.

**Test.** `ReplicaIntegrityTest.replacesTheDataOfALostDiskThatReturnsAfterAnAcceptedRollback`.
