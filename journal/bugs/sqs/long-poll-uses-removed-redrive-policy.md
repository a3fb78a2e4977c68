# A long poll applied a redrive policy that had been removed

**Found by.** An independent tester (a model).

**How it showed.** A poll moved a charge to the dead-letter queue 16 s after the policy's removal, and delivered the refund.

**Cause.** `ReceiveAction` kept the attributes of its start.

**Fix.** After the lease, the cached policy only says whether to ask the catalog. A move needs the catalog's current policy,
for the task's queue ID. If the catalog does not answer, the message is delivered.

**Cost.** One commit of the catalog per poll that moves messages.

**Test.** `SqsDeadLetterTest.ignoresAPolicyThatWasRemovedDuringALongPoll`.
