# A repeated promotion ignored `--source-stopped`

Found by an independent tester (a model). A standby failed during a switchover, and another was promoted, served and was lost. `backup promote --source-stopped` on the first printed "Nothing is lost", and paused no queue.

**Cause.** The first run stored that the promotion was lossless, and a repeat kept that.

**Fix.** The option turns an unfinished promotion into one that starts a new history. Omitting it never does the reverse. It costs nothing.

**Test.** `StandbyTest.startsANewHistoryIfTheSourceIsDeclaredLostAfterAnInterruptedSwitchover`.
