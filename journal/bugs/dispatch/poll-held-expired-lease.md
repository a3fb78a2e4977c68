# A poll returned a task whose lease had ended

**Found by** an independent tester (a model).

**How it showed.** A poll had a task with a lease of 1 s, and waited 2 s for a second owner that was cut off. It returned the task after another worker had completed it and its successor.

**Cause.** The wait for an outstanding pull ignored the leases that the poll already held.

**Fix.** The wait ends after a quarter of the first task's lease. Hand-outs that arrive later are released, as before.

**Cost.** None.

**Test.** `InterruptedWorkScenarioTest.pollDoesNotHoldItsLeasesWhileAnotherOwnerIsSilent`.
