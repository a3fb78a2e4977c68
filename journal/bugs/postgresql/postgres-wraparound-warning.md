# The warning of a transaction ID wraparound stopped all queues

Found by an independent tester (a model).

**How it showed.** Every enqueue had an unknown outcome, 37 million transactions before the server would have refused writes.

**Cause.** Every warning counted as a cancelled wait for a synchronous standby.

**Fix.** Only a warning from the server's `syncrep.c`, or of unknown origin, does so, at any position among the statement's warnings. It costs nothing.
Selecting by SQLSTATE failed the existing test: the cancelled wait has the generic code 01000.

**Test.** `PostgresStoreTest.confirmsCommitDespiteUnrelatedWarning`. `confirmsNoCommitThatTheStandbyLacksAndSurvivesFailover` has the cancelled wait.
