# A made-up receipt revealed tasks beyond the scope

**Found by** a review of the access control (a model). A receipt with a computed row key got `TASK_NOT_FOUND` for a missing task, `PERMISSION_DENIED`
for an unfinished one, and `STALE_ATTEMPT` or success for a finished one.

**Cause.** The scope was checked before the secret, and a finished task recorded no queue.

**Fix.** A finished task keeps the ID of its first queue. A task that has never been in a queue of the scope is answered as a missing one, unless the
receipt has its current secret.

**Rejected.** Keeping the secret instead of the queue: it proves only the last attempt, so a superseded receipt would get `TASK_NOT_FOUND`, which SQS
reports as a successful deletion.

**Cost.** 3 to 5 bytes per retained task, in an optional field that 0.4.0 ignores. Tasks that finished under 0.4.0 stay detectable until their
retention ends. Response times are not equalized.

**Tests.** `ForeignTaskTest.answersForgedReceiptOfForeignTaskAsThatOfMissingTask`.
