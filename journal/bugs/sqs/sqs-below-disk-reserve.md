# Below the disk reserve, SQS refused repeats and blocked a group

**Found by.** An independent tester (a model).

**How it showed.** A repeated send got `RequestThrottled`, and a message that was due for the dead-letter queue was neither
moved nor delivered.

**Cause.** The owner took each new task key for a new task before it looked at the deduplication ID. The adapter withheld a
message after any retryable refusal of its copy.

**Fix.** The owner checks the window first. A message is withheld only if the outcome of its copy is unknown.

**Cost.** A duplicate still writes one small row. While its target is overloaded, a message is delivered more often than
`maxReceiveCount`.

**Test.** `DeduplicationWindowTest.answersADuplicateWhileTheDiskIsNearlyFull` and `SqsDeadLetterTest`.
