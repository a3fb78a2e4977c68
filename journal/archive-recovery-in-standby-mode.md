# An archive recovery in standby mode was accepted

Found by an independent tester (a model).

**How it showed.** A base backup of the synchronous standby replayed the archive and was promoted. A broker served it without 10 confirmed tasks, and with lower task IDs.

**Cause.** An archive recovery was recognized by a null `pg_last_wal_receive_lsn()`, but a failed attempt to stream already sets that.

**Fix.** An archive has whole segments. A server with a `restore_command` is now refused if its receive LSN is at a segment's start, its replay ended at a segment's end,
and it replayed no commit that is newer than its own start. A recovery that ends within a segment has the state of a restarted synchronous standby, so only a [witness](undetected-database-loss.md) detects it.

**Cost.** A synchronous standby that restarts between the failure and its promotion is refused if its WAL ends with a segment switch or in the last 32 KiB of a segment
(0.2% of the positions in 16 MiB). [That verdict is permanent](detached-standby-refused.md).

**Test.** `DataLossDetectorTest.refusesStandbyThatReplayedOnlyWholeSegments`. `acceptsStandbyThatStreamedUpToEndOfSegment` and
`acceptsSynchronousStandbyWithRestoreCommandThatRestartedBeforePromotion` limit the rule.
