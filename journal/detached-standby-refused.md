# A detached synchronous standby is refused

Found by an independent tester (a model).

**How it showed.** A synchronous standby with a `restore_command` was restarted without `primary_conninfo` and then promoted. Brokers refused it as "recovered from an archive".

**Cause.** It has replayed WAL and has not tried to stream, like a server in archive recovery.

**Fix.** In a cluster with synchronous standbys, that verdict is withdrawn once the [witness](undetected-database-loss.md) of every broker that was writing has found its last commit.
Accepting every recovery that ends within a segment was rejected, because it would also accept a base backup without later WAL.
One witness is not enough: it may have stopped before the others made the lost commits.

**What remains.** If a broker and its state directory are lost together with the primary, nothing shows whether it made further commits. The server is in the same state after an
archive recovery that lost those, so it may have lost confirmed writes, and stays refused. Backup and restore continues.

**Cost.** An archive recovery that ends within a segment, at an instant at which no broker ran, is accepted by the brokers that ran before it, until one that ran later connects. It reuses no task ID.

**Test.** In `DataLossDetectorTest`: `acceptsSynchronousStandbyThatWasDetachedBeforePromotion`, `acceptsPromotedStandbyWithRestoreCommandAfterCrashOrReconfiguration` and
`refusesDetachedStandbyThatLacksCommit`. `acceptsDetachedStandbyOnceLastWitnessReturns` has the expected failure for what remains.
