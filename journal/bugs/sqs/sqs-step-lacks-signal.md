# An SQS consumer got a step without its signal

**Found by** an independent tester (a model). A rejected payout and one whose webhook never came arrived as equal messages, and their deletion dropped the signal.

**Cause.** The adapter never read `LeasedTask.signal`, neither for a message nor for the copy in a dead-letter queue.

**Fix.** The signal becomes message attributes, which are sent even if the receive selects none, because the step cannot be processed without them.
System attributes were rejected, because they have no binary type and must be requested. A dead letter has the signal in two headers that are exempt from the limits on headers.

**Cost.** A task's headers can exceed their limit by 22 KiB more.

**Test.** `SqsSignalTest`.
