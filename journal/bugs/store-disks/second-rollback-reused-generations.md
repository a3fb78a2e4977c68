# A second rollback within 17 minutes reused generations

Found by an independent tester (a model). The store returned to the same snapshots twice, and was recovered each time. A disk from between the two then stopped both healthy replicas.

**Cause.** A recovery raised a [generation](block-level-rollback.md) to the clock's milliseconds, and by at least 1,000,000. That increment put the lost generations 17 minutes ahead of the clock.

**Fix.** The clock counts in nanoseconds, so an increment is a lead of 1 ms. This has no cost, and still relies on a clock that has not gone back.

A fixed offset for recoveries was rejected: for its duration, the lost generations would have exceeded those of a replacement disk, which has no offset.

**Test.** `GenerationsTest.exceedsTheGenerationsOfRecoveriesThatARollbackHasLost`.
