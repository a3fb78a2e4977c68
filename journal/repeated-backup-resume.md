# A repeated `backup resume` ended an operator's later pause

Found by an independent tester (a model). After `backup resume`, `queue pause` and a second `backup resume`, workers leased the queue's tasks.

**Cause.** The command set `paused` to false without testing that the pause was the restore's.

**Fix.** Its updates carry `ReplayRecords.PROBE_LABEL`. The catalog ignores `paused` in such an update if it has been set since the restore, and the command reports how many queues stay paused.
A catalog owner of 0.4.0, or a store that 0.4.0 restored, behaves as before.

**Cost.** A restored queue's descriptor stores `was_paused_in_backup` even if it is false. A catalog owner of 0.4.0 gets a second update per queue, which removes the label. It may refuse a queue that has the maximum number of labels; use `queue resume` for that queue.

**Test.** `RestoredScheduleTest.keepsALaterPauseIfTheResumeOfTheBackupIsRepeated`.
