# A disconnected broker blocked all starts

Found by an independent tester (a model).

**How it showed.** A broker that was cut off during its start kept all others from starting, and each attempt left another blocked server process.

**Cause.** The migration lock was taken on a connection without timeouts or keepalives.

**Fix.** That connection has the timeouts of all others. No server timeout covers a client that stalls between the messages of one statement, so each new session
ends such sessions of its role if they hold a write lock in the schema.

**Cost.** One query per new connection.

**Test.** `PostgresStoreTest`: `connectsWhileAnotherClientStallsInMigration` and `takesShardFromClientThatStallsWithinStatement`.
