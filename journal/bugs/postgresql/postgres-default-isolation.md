# A default isolation level stopped brokers

Found by an independent tester (a model).

**How it showed.** With `default_transaction_isolation` at `serializable` or `repeatable read`, brokers that started together on a new database exited.

**Cause.** The connection of the migration did not get the session settings, so its snapshot preceded its lock.

**Fix.** Every connection, also that of a migration or a backup, gets the same settings before its first query.

**Cost.** None.

**Test.** `PostgresStoreTest.createsOneClusterWhenBrokersStartTogether`, with each level.
