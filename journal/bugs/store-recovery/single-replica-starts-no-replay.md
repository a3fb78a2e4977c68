# A `--single-replica` copy started no replay

Found by an independent tester (a model). Refunds ran before the replay of their lost charges. In one of several initial sets, the intact catalog did not reconcile either, so a shard could lack a feed's settings.

**Cause.** The node only marked its shards, so that moving a development directory would pause nothing. But a moved directory and an outdated copy have the same bytes.

**Fix.** The node pauses the queues with the command's code, under the same lock. It cannot reach other sets, so with those it keeps the lock until the command has run.

**Cost.** A directory that was moved to another volume needs `backup resume`, which the node logs.

**Tests.** `EmbeddedServerTest.pausesTheQueuesOfACopy`, `ReplicaSetsCommandTest.singleReplicaCopyOfAnInitialSetAwaitsTheCommand` and `UpgradeTest.opensCopiedDataDirectoryAndRejectsItsReceipts`.
