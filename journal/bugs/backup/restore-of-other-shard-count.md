# `cluster up --restore` refused other shard counts

Found by an independent tester (a model).

**How it showed.** A backup of 256 shards failed with "the store has 1024".

**Cause.** `cluster up` never passed `--shards` to its store nodes.

**Fix.** A new cluster takes the count from the header of its backup, and an existing one from the commands in `cluster.json`.

**Cost.** None.

**Test.** `FailedRestoreTest.startsLocalClusterOnlyAfterSuccessfulRestore` restores and restarts 8 shards.
