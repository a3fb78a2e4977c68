# A block-level rollback went unnoticed in an idle group

Found by an independent tester (a model). A replica was snapshotted, and all three ran for 5 to 15 s without writes. One stopped, and the other two confirmed tasks and stopped.
The snapshot and the lagging replica then elected a leader without those tasks.

**Cause.** A [generation](block-level-rollback.md) advanced only in a second in which its group's log had grown, so the lagging replica had saved none above the snapshot's.

**Fix.** Generations advance each second.

**Cost.** An idle group also makes up to three small file replacements per second on each replica.

**Test.** `RecoverySimulationTest.losesNothingAfterABlockLevelRollbackToASnapshotOfAnIdleGroup`.
