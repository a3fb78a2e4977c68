# A successful purge left messages

**Found by** an independent tester (a model).

**How it showed.** 50 of 1,000 scheduled tasks that became due during a purge, and 24 of 600 steps whose lease expired, were delivered afterwards.

**Cause.** A task moved to a state that the purge had already scanned. The purge ended on the watermarks, which cover neither kind of task.

**Fix.** The owner's `MoveTracker` notes when a selected task changes its state. The purge repeats its pass over a partition until one sees no such move and no change of owner.

**Rejected.** Ending on a pass that finds nothing: a single moving task can evade it.

**Cost.** A further pass reads the messages that were sent since the purge began.

**Test.** `RepairSelectionTest.purgesTasksThatMoveToAStateWhichItHasScanned` and `purgesScheduledTasksThatBecomeDue`; `RandomPurgeTest`, which fails with the tracker disabled.
