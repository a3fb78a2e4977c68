# A mistyped backup name fixed a database's shard count

Found by an independent tester (a model).

**How it showed.** A restore of a missing file created a cluster of 1,024 shards in an empty database. The advised repeat with a backup of 8 shards was refused.

**Cause.** A restore [marks the store first](failed-restore-left-empty-cluster.md), and used the default count if it could not read the header.

**Fix.** It creates and marks a single shard instead. The next restore adds shards to a database whose single shard has at most that one commit. Nothing is deleted, so the marker stays throughout.

**Cost.** None.

**Test.** `FailedRestoreTest.restoresAnyShardCountAfterMistypedFileName`.
