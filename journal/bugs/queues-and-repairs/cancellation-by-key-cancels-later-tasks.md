# A cancellation by ordering key cancelled later tasks

**Found by** an independent tester (a model).

**How it showed.** A producer enqueued between two pages, and 151 tasks were cancelled instead of 150. `cancelSuccessors` by filter had the same fault.

**Cause.** With an `orderingKey` the repair paged through `GetOrderingKey`, which has no snapshot ID. The cancellation of successors had no bound either.

**Fix.** Every repair uses the same scan, bounded by its snapshot ID. `cancelSuccessors` stops at that ID, and releases the key to the first later task.

**Cost.** None.

**Test.** `RepairSelectionTest.sparesATaskOfTheOrderingKeyThatWasEnqueuedAfterTheFirstPage` and `cancelsNoSuccessorThatWasEnqueuedAfterTheFirstPage`.
