# A warning at connection time stopped a shard

Found by an independent tester (a model).

**How it showed.** On a database that warns each new connection, as of a collation mismatch, one lost response made a shard answer `OUTCOME_UNKNOWN` for ever.

**Cause.** A warning at a commit means that the wait for the standby was cancelled. The driver reports the warnings of the connection's start in the same list.

**Fix.** A new connection clears its warnings. Any later warning still makes the outcome unknown.

**Cost.** None.

**Test.** `PostgresStoreTest.ignoresWarningAtConnectionStart`.
