# A backup lost messages that moved between shards

**Found by** an independent tester (a model).

**How it showed.** An SQS message that a redrive policy moved during a backup was in neither queue after the restore. The same held for a task that a handler enqueued before it completed its own.

**Cause.** Each shard, or each store group, was copied at another instant. The backup could have an effect without its cause.

**Fix.** PostgreSQL exports all shards in one transaction. With store nodes, the command first pauses new writes at every leader, and then has each propose the empty write that fixes its snapshot. The pause lasts until that write is applied; a tester of this fix showed that deferred writes otherwise join its log entry. A snapshot is refused if the pause has ended earlier or the term has changed. So every snapshot has all writes that were confirmed when the last pause began, and none that was sent later.

**Cost.** Writes wait for two round trips and a commit per backup; if the command dies in between, for 1 s. One new request type, so the command needs store nodes of 0.4.1. On PostgreSQL no vacuum frees space until the backup ends, which slows a busy cluster during a long one.

**Test.** `exportsAllShardsAsOfOneInstant` in both stores' conformance tests, and `WritePauseTest`.
