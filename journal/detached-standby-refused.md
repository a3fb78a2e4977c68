# A detached synchronous standby is refused

Found by an independent tester (a model).

**How it showed.** A synchronous standby with a `restore_command` was restarted without `primary_conninfo` and then promoted. Brokers refused it as "recovered from an archive".

**Cause.** It has replayed WAL and has not tried to stream, like a server in archive recovery.

**The fix was undone.** It withdrew that verdict once the [witness](undetected-database-loss.md) of every listed broker had found its last commit.
A tester of the fix cut off one broker with an asynchronous standby, let a new broker confirm 20 tasks, and then promoted the standby. The database did not list the new broker,
so the first one withdrew the verdict, and served without those tasks. No listed witness can rule that out. The verdict is permanent again; backup and restore continues.

**Test.** In `DataLossDetectorTest`, `refusesDetachedStandbyThatAllListedWitnessesAccept` shows the loss. `acceptsSynchronousStandbyThatWasDetachedBeforePromotion` and
`acceptsPromotedStandbyWithRestoreCommandAfterCrashOrReconfiguration` are expected failures.
