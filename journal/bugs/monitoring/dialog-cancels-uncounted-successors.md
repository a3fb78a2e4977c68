# A dialog cancelled successors that it had not counted

**Found by** an independent tester (a model).

**How it showed.** "Are all cancelled too (now 1 task)" cancelled 6, because 5 were enqueued while the dialog was open. The notice named one task.

**Cause.** The request did not say what the dialog had shown.

**Fix.** It sends `expectedSuccessorCount` and `maxSuccessorId`. The owner refuses a difference and reports it. The notice counts the cancelled successors.

**Rejected.** The count alone, which stays the same if one successor is cancelled and another enqueued.

**Cost.** A key that keeps receiving tasks faster than an operator confirms is refused each time; the command line, which asks about all later tasks, is not.

**Test.** The browser test "refuses to cancel successors that its dialog has not counted", and `RepairSelectionTest.refusesARepairOfAnotherAttemptTimeOrSetOfSuccessors`.
