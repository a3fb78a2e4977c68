# A purge never ended if a partition was not resident

**Found by** an independent tester (a model).

**How it showed.** `PurgeQueue` on the 129th queue of a group answered 503 for ever. The fix that made purges complete caused it.

**Cause.** The record of moved tasks lived in the partition, which leaves memory after each operation. Every scan reported a move, and the pass began again.

**Fix.** The shard keeps that record, for its 256 most recently purged partitions.

**Cost.** One look-up in a usually empty map per change of state.

**Test.** `RepairSelectionTest.endsAPurgeWhosePartitionsAreNotResident`.
