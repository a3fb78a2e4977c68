# An SQS message that is replayed after a restore has another idempotency key

**Found by.** An independent tester (a model).

**How it showed.** A payout was sent and booked after a backup, and sent again after the restore. A handler that deduplicates
by `FenceqIdempotencyKey` booked it twice.

**Cause.** The task key contains a random message ID, so an SQS producer cannot replay with the same task key. The manual did
not say so.

**No fix is possible within the SQS API.** Take a message that is sent and booked after the backup, and the same request 6 minutes later in the restored cluster.
If that is the replay, it needs the first key. If it is a new message, which SQS allows, it needs another, or its payout is skipped. The store and the request are the
same in both cases. The same holds for a message that the backup has: after 5 minutes, its replay is a second message, and discarding it would lose a new one.

**Designs that fail.**

| Key from | Failure |
|---|---|
| The deduplication ID, with or without the body | A recurring fee is skipped without any fault |
| The ID and the number of its earlier uses | Needs a row for every ID for ever; skips the new message above |
| The ID and a 5-minute interval of the wall clock | Helps only if the restore ends in that interval; a clock error skips a message |
| The ID and an interval of shard time | A restore repeats shard time, and so skips the new message above |

**What works.** A native enqueue with the task key `sqs/MESSAGE_ID/DEDUPLICATION_ID` keeps the message ID and the idempotency key, and duplicates nothing that the backup
has. A producer without message IDs never reuses a deduplication ID, and its handlers deduplicate by it. docs/backup.md has both.

**Test.** `SqsMessageTest.keepsTheIdentityOfAMessageThatIsReplayedWithItsTaskKey`. `SqsKnownIssuesTest` is the expected failure.
