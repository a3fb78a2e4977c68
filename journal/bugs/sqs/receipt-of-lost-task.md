# SQS confirmed a deletion with a handle from before a restore

**Found by** an independent tester (a model).

**How it showed.** A message was received, lost by a restore and sent again. `DeleteMessage` with the old handle succeeded, and the message was delivered afterwards.

**Cause.** The owner answered `TASK_NOT_FOUND` before it checked the receipt's age, and SQS takes that for a finished message.

**Fix.** A receipt from before a restore or recovery whose attempt is unknown gets `STALE_ATTEMPT`.

**Cost.** None.

**Test.** `LateCopyTest.receiptOfALostTaskIsStale`.
