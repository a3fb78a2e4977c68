# A refused promotion left a database with one shard

Found by an independent tester (a model).

**How it showed.** `backup promote` refused an empty database, on which brokers later served one shard instead of 1,024.

**Cause.** It connected as a restore does, which creates the schema.

**Fix.** It connects without creating anything.

**Test.** `FailedRestoreTest.refusedPromotionLeavesAnEmptyDatabaseEmpty`.
