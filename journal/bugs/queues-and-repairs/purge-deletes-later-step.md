# A purge deleted a step that arrived after it began

**Found by** an independent tester (a model).

**How it showed.** A worker continued a task in a queue during its purge, and the step was cancelled.

**Cause.** Steps were selected by `enqueuedAt`, which they inherit from the first step, against the gateway's wall clock.

**Fix.** A step and a scheduled task already get an unused task ID for their body when they enter the queue. The owner compares that with the [snapshot ID](../sqs/repeated-purge-deletes-later-messages.md), so no clock takes part.

**Cost.** None; rows of 0.4.0 have that ID.

**Test.** `RepairSelectionTest.purgesNoTaskOrStepThatEnteredAnyPartitionAfterTheFirstPage`.
