# Refused batches were not delayed

An independent tester (a model) found this. With the disk below its reserve, 32 connections that repeated a refused batch got 7,500 to 18,300 refusals a second. Single enqueues got 1,000.

**Cause.** Both pacers looked only for a problem of the whole response. A batch has one per task, so it counted as a success and even earned permits.

**Fix.** A batch succeeds only if one of its tasks does (`RefusalBudget.isSuccess`). A stream keeps a delayed batch as one problem and a count, so that its memory does not grow with the batch.
A stream's batch with different problems is therefore still answered at once, but earns nothing.

**Test.** `OverloadTest.delaysExcessRefusalsOfBatches`.

The budget of a stream is its own, so many streams multiplied it. That is [another bug](retry-storm-on-many-streams.md).
