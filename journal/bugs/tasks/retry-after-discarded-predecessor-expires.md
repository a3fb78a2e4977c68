# The retry of a committed enqueue got `PREDECESSOR_MISSING`

Found by an independent tester (a model), after `after` had begun to be checked for duplicates too. The predecessor had been discarded by a deduplication ID, and had expired between two tries.

**Cause.** The exception for the call that created the task looked only for an expired task row.

**Fix.** An expired record of a discarded task key counts too.

**Limit.** Both are kept for 5 minutes after their expiry. A later retry gets the error, as the manual says of an expired predecessor.

**Test.** `PredecessorTest.expiredDiscardedPredecessorIsMissingExceptForTheCallThatFollowedIt`.
