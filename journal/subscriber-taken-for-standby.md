# A subscriber was taken for an asynchronous standby

Found by an independent tester (a model).

**How it showed.** A broker that started while a logical subscriber copied a table exited with "the server has only asynchronous standbys".

**Cause.** The [check of the standbys](asynchronous-promotion.md) recognized a subscriber by an active logical slot, and a table copy holds none.

**Fix.** Only a WAL sender without a database counts as a standby. Every role can see that column.

**Cost.** None.

**Test.** `DataLossDetectorTest.acceptsLogicalReplicationConnectionWithoutActiveSlot`.
