# A repeat was delivered after `DeduplicationScope` changed

**Found by.** An independent tester (a model).

**How it showed.** Two sends with one group and deduplication ID, before and after the change, gave two messages.

**Cause.** Each scope has its own form of the native deduplication ID.

**Fix.** A send names the other scope's form in `Deduplication.alternate_id`. That window counts if its task has the same
ordering key, which the row now stores.

**Cost.** One more read per SQS send, and 20 bytes per window. Windows that 0.4.0 opened are not found by the other form.

**Alternatives.** Opening both windows with each send would write a second row. Accepting the other form without comparing
groups would discard another group's message after a change to `messageGroup`.

**Test.** `SqsMessageIdentityTest`.
