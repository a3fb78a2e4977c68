# Lowering a queue's priority left its tasks without their successors'

**Found by** an independent tester (a model).

**How it showed.** A refund of priority 10 waited behind 500 payouts after their queue had gone from 10 to 0.

**Cause.** A task records only a priority above its queue's, and nothing looked again.

**Fix.** A lower priority starts a pass over the partition's ready tasks (`InheritanceUpdate`). Recording every successor's priority instead would take each task with a successor out of the fairness rounds.

**Cost.** The pass reads each ready task and its ordering key once, a page at a time. A new owner repeats it from the partition's first lease on.

**Test.** `PriorityScenarioTest.inheritsPriorityOnceItsOwnQueuesHasFallen`.
