# `backup resume` ignored a directory

Found by an independent tester (a model).

**How it showed.** After the restore of a cut from during a replay, `backup resume` with the earlier directory left every queue paused, and ended the replay.

**Cause.** The command never read a directory, because the restored catalog usually knows which queues ran.

**Fix.** The catalog reports the queues for which it does not know that, and leaves them unchanged. Only then does the command read the directory.
Always reading it was rejected, because that would add the time of a whole restore to each promotion.

**Test.** `BackupTest.resumesWithTheDirectoryFromBeforeAnInterruptedReplay`.
