# An SQS listing exhausted the output budget

**Found by** an independent tester (a model). With 4,000 queues with 8 KB of tags and a heap of 512 MiB, `ListDeadLetterSourceQueues` lost its connection.

**Cause.** Every native page stayed charged as unread output until the SQS call ended.

**Fix.** Each page is released before the next is read, as in a purge and a receive, the adapter's other loops.

**Cost.** None.

**Test.** `SqsListingTest`.
