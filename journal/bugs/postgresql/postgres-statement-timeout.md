# A role's statement timeout stopped the store

Found by an independent tester (a model).

**How it showed.** With a `statement_timeout` of 1 s, a burst stopped every queue, also across restarts.

**Cause.** A checkpoint of 16 MiB exceeded the timeout at every attempt, and the writer waited for it.

**Fix.** Each connection disables `statement_timeout`, `transaction_timeout` and `idle_session_timeout`, and sets its search path and the plan types that it needs.

**Cost.** A role's timeouts do not limit brokers.

**Test.** `PostgresStoreTest.finishesCheckpointThatExceedsDefaultStatementTimeout`.
