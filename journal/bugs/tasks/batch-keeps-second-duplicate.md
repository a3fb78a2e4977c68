# A batch kept the second of two duplicates

**Found by.** An independent tester (a model).

**How it showed.** Of the entries (A, x), (B, y), (A, y), by group and deduplication ID, (A, y) was delivered and (B, y)
discarded.

**Cause.** Each ordering key of a batch was a request of its own, so the owner decided key by key.

**Fix.** Keys that share a deduplication ID go to their shard in one request. The owner decides in list order, and refuses by
key.

**Cost.** An owner of 0.4.0 would give all those tasks the first one's key, so the other keys' queue IDs are negated, and it
rejects the request. Such a batch gets `UNAVAILABLE` until its owner is upgraded.

**Alternatives.** Sending the keys one after the other cannot order (A, x), (B, y), (A, y), (B, x). Removing repeats in the
SQS adapter would leave native batches wrong.

**Test.** `BatchEnqueueTest`.
