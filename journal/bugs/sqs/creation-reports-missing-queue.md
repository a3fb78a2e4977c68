# `CreateQueue` reported a missing queue

**Found by** an independent tester (a model).

**How it showed.** A native queue kept the ordering group of the requested name, with another partition count. `CreateQueue` raised `QueueDoesNotExist`, which hid that conflict.

**Cause.** The adapter took every `QUEUE_CONFLICT` for an existing queue, and read it to compare the attributes.

**Fix.** If that read finds no queue, the answer is the conflict, as `QueueAlreadyExists` with its reason.

**Test.** `SqsQueueTest.reportsAConflictWithTheOrderingGroupOfTheName`.
