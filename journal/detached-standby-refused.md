# A detached synchronous standby is refused

Found by an independent tester (a model).

**How it showed.** A synchronous standby with a `restore_command` was restarted without `primary_conninfo` and then promoted. Brokers refused it as "recovered from an archive".

**Cause.** It has replayed WAL and has not tried to stream, like a server in archive recovery.

**Fix.** None. Accepting every recovery that ends within a segment would also accept a base backup without later WAL, or with a partial segment, and so reuse task IDs.
A running broker cannot rule out a loss either, because it knows only its own commits. The manual gives the order of steps that avoids the refusal.

**Cost.** A backup and restore after such a failover.

**Test.** `DataLossDetectorTest.acceptsSynchronousStandbyThatWasDetachedBeforePromotion` is the expected failure.
