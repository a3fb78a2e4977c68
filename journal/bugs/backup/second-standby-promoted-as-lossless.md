# A second standby was promoted as lossless after the first had served

Found by an independent tester (a model).

**How it showed.** A switchover promoted one standby, which was then lost. `backup promote --source-stopped` on another printed "Nothing is lost", paused no queue, and reused task IDs.

**Cause.** The seals alone decided. They prove that the source has ended, but not that no successor has served.

**Fix.** `--source-stopped` always begins a new history. Without it, a standby cannot know of another promotion: its files are the same either way.

**Cost.** A planned switchover with that option now needs `backup resume`. `SwitchoverTest` gave it in both of its cases, and now only after the loss.

**Test.** `StandbyTest.startsANewHistoryAtAFinalCutIfTheSourceIsDeclaredLost`.
