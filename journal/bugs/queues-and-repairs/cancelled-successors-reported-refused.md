# A repair reported the successors that it had cancelled as refused

**Found by** an independent tester (a model).

**How it showed.** `task cancel --all waiting --successors cancel` cancelled five tasks, printed "Repaired 1 of 5" and exited with 4.

**Cause.** The first task's repair cancelled the other four, so their own repairs found them cancelled and answered with a conflict.

**Fix.** In such a repair, the owner answers a selected task that is already cancelled with its status.

**Test.** `RepairSelectionTest.reportsSelectedSuccessorsOfACancellationAsCancelled`.
