# The repeat of a successful deletion reported a missing queue

**Found by** an independent tester (a model).

**How it showed.** The response to an SQS `DeleteQueue` was lost, and the AWS SDK's retry raised `QueueDoesNotExist`. A native repeat with its `requestId` got `QUEUE_NOT_FOUND`.

**Cause.** The repeat ended at the look-up of its queue. Nothing recorded how a deletion had ended, because any gateway may finish it.

**Fix.** The gateway that finds the queue not empty records that refusal before it answers. A deletion that has begun and has no refusal succeeds once its queue is gone.
The refusal names the queue's ID. A retried SQS call continues with that ID instead of one that it reads again, which could be a later queue's, and succeeds if that queue is gone.

Recording the success in the commit that removes the queue was rejected: the descriptor would have to name every request that joins the deletion.

**Cost.** One more commit for a refused deletion, `Problem.queue_id`, and one field between brokers.

**Test.** `RecordedOutcomeTest` and `SqsPurgeTest.repeatOfADeletionSucceedsAndSparesALaterQueue`.
