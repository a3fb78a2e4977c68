# A detached synchronous standby is refused

Found by an independent tester (a model).

**How it showed.** A synchronous standby with a `restore_command` was restarted without `primary_conninfo` and then promoted. Brokers refused it as "recovered from an archive".

**Cause.** It has replayed WAL and has not tried to stream, like a server in archive recovery.

**The fix was undone.** It withdrew that verdict once the [witness](undetected-database-loss.md) of every listed broker had found its last commit.
A tester of the fix cut off one broker with an asynchronous standby, let a new broker confirm 20 tasks, and then promoted the standby. The database did not list the new broker,
so the first one withdrew the verdict, and served without those tasks. No listed witness can rule that out. The verdict is permanent again; backup and restore continues.

**Why accepting it would miss a loss.** The standby stops at an instant T. Either the primary fails at T too, or it continues without that standby and a new broker confirms tasks.
The standby then starts on the same files and settings in both histories, so any rule gives both one verdict. For a crash after the promotion, the second history is an archive recovery
of the standby's base backup that ends at T and then crashes: the receive LSN that told them apart was only in memory.

**Test.** In `DataLossDetectorTest`, `refusesDetachedStandbyThatAllListedWitnessesAccept` shows the loss. `acceptsSynchronousStandbyThatWasDetachedBeforePromotion` and
`acceptsPromotedStandbyWithRestoreCommandAfterCrashOrReconfiguration` are expected failures.
