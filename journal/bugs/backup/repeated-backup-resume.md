# A repeated `backup resume` ended an operator's later pause

Found by an independent tester (a model). After `backup resume`, `queue pause` and a second `backup resume`, workers leased the queue's tasks.

**Cause.** The command set `paused` to false without testing that the pause was the restore's.

**First fix.** Its updates carried the label `fenceq:end-of-replay`, which brokers of 0.4.0 also accepted. The catalog ignored `paused` in such an update if it had been set since the restore.
That missed a queue that had been created again, and dropped a user's label of that name.

**Fix.** The command sends `EndReplay`, which changes only a queue that still awaits the replay. Without a queue it ends the catalog's wait, for which 0.4.1 created a queue with a reserved name.
A store that 0.4.0 restored has no such flag. There the request names the queue's ID and version in the backup, which a restore keeps and any later change does not.

**Wrong guess.** The catalog's `was_paused_in_backup` seemed enough to choose the setting. But a backup that is taken before the resume has every queue paused, and operators then resume with the earlier file. So the file's setting takes precedence.

**Cost.** If a recovery loses the end of a replay whose backup had no queues, the replay continues until the command is repeated. The reserved queue's tombstone used to cover that.

**Test.** `RestoredScheduleTest.keepsALaterPauseIfTheEndOfTheReplayIsRepeated` and the two tests beside it.
