# A recovery of store nodes started no replay

Found by an independent tester (a model). A payout that had become due ran before its lost charge could be enqueued again. On PostgreSQL the same command paused the queues.

**Cause.** The form for store nodes wrote only the markers.

**Fix.** Both forms share one method, which also pauses the queues of the intact sets ([design](../../recovery-of-moved-shards.md)). The end of a replay that a recovery has lost no longer matters, since a new replay begins.

**Cost.** The procedure ends with `backup resume`. Reproductions that poll after a recovery were adapted to run it, and are otherwise unchanged.

**Tests.** `DataLossHistoryTest`, `BackupTest` and `DataLossWriterTest.pausesTheQueuesOfAnIntactShardWithoutMarkingIt`.
