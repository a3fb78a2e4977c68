# Concurrent calls of `Outbox.createSchema` failed

Found by an independent tester (a model), on a database whose default isolation level was `SERIALIZABLE`.

**Cause.** The statement that waits for the lock takes the snapshot, so `pg_tables` lacked the tables of the lock's previous holder.

**Fix.** `to_regclass` reads the current catalog. Changing the isolation level was rejected, because the call may join the application's transaction.

**Test.** `OutboxTest.createsSchemaConcurrentlyAboveReadCommitted`.
