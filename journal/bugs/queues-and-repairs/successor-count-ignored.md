# `expectedSuccessorCount` was ignored for a scheduled or unkeyed task

**Found by** an independent tester (a model). Such a task was cancelled although the caller expected successors to be cancelled with it. The tester found this by reading.

**Cause.** Only the path that cancels successors checked the condition.

**Fix.** The other path checks it against no successors.

**Test.** `RepairSelectionTest.checksTheExpectedSuccessorCountOfATaskWithoutSuccessors`.
