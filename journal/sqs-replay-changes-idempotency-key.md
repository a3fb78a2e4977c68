# An SQS message that is replayed after a restore has another idempotency key

**Found by.** An independent tester (a model).

**How it showed.** A payout was sent and booked after a backup, and sent again after the restore. A handler that deduplicates
by `FenceqIdempotencyKey` booked it twice.

**Cause.** The task key contains a random message ID, so an SQS producer cannot replay with the same task key. The manual did
not say so.

**Fix.** The behavior is unchanged. The manual now tells handlers to recognize a replay by a deduplication ID that is never
reused.

**Cost.** None.

**Alternatives.** A key from the deduplication ID would make handlers skip a new message that reuses the ID after 5 minutes,
which SQS allows. The restore has lost the first send, so a broker cannot tell that message from a replay.

**Test.** `SqsKnownIssuesTest`, as an expected failure.
