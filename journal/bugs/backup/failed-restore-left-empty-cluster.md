# A failed restore left an empty cluster

Found by an independent tester (a model).

**How it showed.** After `cluster up --restore` was interrupted, or given a mistyped file name or a backup of 256 shards, the next `cluster up` reported a ready
cluster without queues. `backup resume` succeeded, and a task key of the backup created a second task.

**Cause.** The markers that stop brokers were written only after two passes over the file. `cluster up` had initialized the store before that, always with 1,024 shards.

**Fix.** A restore marks the store before the file can fail it. So that a mistyped name does not cost the store, a later restore takes over shards whose only commit is
the marker, also after a broker has refused them. `cluster up --restore` writes a marker file before it starts a node, takes `--shards` from the backup's
header, and keeps that value at later starts.
A broker reads the marker of shard 0 before it joins: when it checked only while loading shards, it was briefly ready, and took the leases of a running restore.
`backup resume` fails if the cluster has none of the backup's running queues.

**Cost.** A store on which a restore has failed can no longer become an empty cluster. A database that was marked without a readable header has 1,024 shards.

**Test.** `FailedRestoreTest`. `UpgradeTest` required that a damaged file is refused before the store is contacted, which was the bug; it now gives the same files to the verification.
