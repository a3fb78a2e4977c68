# The SQS identity of a message omitted its step

**Found by.** An independent tester (a model).

**How it showed.** All steps of a task in one queue had one `MessageId`. After a move had copied step 1 to the dead-letter
queue, the move of step 2 took its own copy for a repeat, and deleted the step without one. Also, the repeat of a native
task's deduplication ID returned a `MessageId` that no message had.

**Cause.** `MessageKey` derived both IDs from the task ID, which steps share. A send derived a native task's ID from its task
key, and a receive from its task ID.

**Fix.** The identity ends with the step from the second on, and sends and receives use one function.

**Cost.** A later step that is queued during the upgrade changes its `MessageId`. First steps keep theirs.

**Test.** `MessageKeyTest` and `SqsMessageIdentityTest`.
