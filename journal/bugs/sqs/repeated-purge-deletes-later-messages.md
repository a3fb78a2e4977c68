# A repeated purge deleted later messages

**Found by** an independent tester (a model).

**How it showed.** boto3 repeated a `PurgeQueue` after the 503 at 20 s, and 85 of 152 later messages were deleted. A lost response or a delayed first try did the same.

**Cause.** Every try read new watermarks.

**Fix.** A purge is now a repair by filter over all states, and the SDK's invocation ID is its request ID. The first page stores the queue's ID in the catalog, and an unused task ID, the
snapshot ID, in every partition, in change rows. Every try on any broker finds those rows. A call without an invocation ID, or with a new one, is a new purge.

**Rejected.** Continuing an unfinished purge in any later call: that call would then leave messages that were sent before it.

**Cost.** A first page needs the catalog and all partitions' owners, and writes one row in each, kept for 7 days. A purge gets 503 while an owner of the queue runs 0.4.0.
The audit log has one record per page instead of one per message.

**Test.** `SqsPurgeTest` and `RandomPurgeTest`.
