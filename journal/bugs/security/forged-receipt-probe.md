# A made-up receipt revealed tasks beyond the scope

**Found by** a review of the access control (a model). A receipt with a computed row key got `TASK_NOT_FOUND` for a missing task, `PERMISSION_DENIED`
for an unfinished one, and `STALE_ATTEMPT` or success for a finished one.

**Cause.** The scope was checked before the secret, and a finished task recorded no queue.

**Fix.** A finished task keeps the ID of its first queue. A task that has never been in a queue of the scope is answered as a missing one, unless the
receipt has its current secret.

**Rejected.** Keeping the secret instead of the queue: it proves only the last attempt, so a superseded receipt would get `TASK_NOT_FOUND`, which SQS
reports as a successful deletion.

**Cost.** 3 to 5 bytes per retained task, in an optional field that 0.4.0 ignores. Response times are not equalized.

**Tasks that finished under 0.4.0** have neither a queue nor a secret, and their row key is a digest. So the owner cannot tell a made-up receipt from a worker's repeat, which must succeed:
no complete fix exists. A scoped token now sees such a task only with its exact task ID, and only for 12 h after it finished, the longest lease. Before, the task key sufficed for the whole retention.
The cost: a genuine receipt that a scoped token sends later, or that precedes a redrive, gets `TASK_NOT_FOUND`.

A second look (a model) found no way out either. The key history maps task keys to queues, but has no entry for a task without an ordering key, and is not indexed by task. Answering a missing task like a finished one would confirm
completions that never happened. Hiding only the answers that are errors would satisfy the expected failure, while a made-up completion still revealed the task.
A genuine receipt and a guessed one differ only in the secret, which 0.4.0 drew at random and erased. So the only remaining choice is to answer both with `TASK_NOT_FOUND`, which would give a wrong answer to
every scoped worker that repeats a completion across a rolling upgrade. The leak ends by itself 12 h after the upgrade.

**Tests.** `ForeignTaskTest.answersForgedReceiptOfForeignTaskAsThatOfMissingTask` and `showsTaskWithoutRetiredQueueIdOnlyToRecentReceiptWithItsId`.
`hidesForeignTaskThatFinishedWithoutRetiredQueueId` is the expected failure.
