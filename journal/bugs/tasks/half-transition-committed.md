# A commit had half of a transition

Found by the simulation, in a change of this release that was not published. A task was stored as ready with the attempt of its new lease, and below its partition's `minReadyTaskId`.
A takeover after that commit would not have found the task.

**Cause.** A task that leaves its fairness round can start a scan, in the middle of its transition. Since ranked tasks are [combined](../../waiting-tasks.md), that scan splits tasks, and each split seals a full batch.

**Fix.** An operation that runs inside another starts its scan when the outermost one has returned. That also covers the scans that a change of a queue's settings starts.

**Wrong guess.** That the table of ready windows, which was new too, had lost the lower bound.

**Cost.** None. A first version used a timer, whose delay failed a test of splits.

**Test.** `CombinedTaskTest.commitsNoPartOfATransitionThatStartsAScan`.
