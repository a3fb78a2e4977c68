# The backup of a reloaded dump had the time of the server's start

Found by an independent tester (a model).

**How it showed.** A database was dropped and loaded from a `pg_dump` on the same running server. The advised backup had the time of the cluster's creation, so the replay ran a finished task again.

**Cause.** The dump carries the record that the server's start is verified. That was taken to mean that brokers had written after the loss.

**Fix.** That is no longer assumed of a database that is already refused, as every copy is.

**Cost.** None.

**Test.** `WitnessTest.exportsTimeOfLastCommitInReloadedDump`.
