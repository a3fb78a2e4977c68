# A purge with the request ID of a dry run ended no deduplication window

**Found by** an independent tester (a model). A later enqueue was discarded as the duplicate of a purged task.

**Cause.** Only the request that created a selection recorded the purge, but all repairs with one request ID share their selection.

**Fix.** Every scan of a purge raises the queue's purge row to its snapshot ID.

**Cost.** One read per scan.

**Test.** `DeduplicationWindowTest.endsTheWindowInAPurgeWithTheRequestIdOfADryRun`.
