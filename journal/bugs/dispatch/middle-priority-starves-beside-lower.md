# A middle priority starved beside a lower one

**Found by** an independent tester (a model), in the [fix for low priorities](low-priority-starves-beside-high.md), before its release.

**How it showed.** Backlogs of the priorities 10, 5 and 0 got 698, 0 and 102 leases, if the two lower ones shared an owner and the highest had another.

**Cause.** The gateway gave that owner only turns for the lower priorities. The owner applied them to its own highest priority, and so skipped the middle queue each time.

**Fix.** Such a pull names the gateway's highest priority. An owner that has only lower ones serves its regular round-robin.

**Cost.** One field in those pulls.

**Test.** `PriorityModelTest.servesMiddlePriorityBesideLowerOne`.
