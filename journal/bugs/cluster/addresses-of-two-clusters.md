# Store addresses of two clusters

Found by an independent tester (a model).

**How it showed.** With nodes of two clusters in `--store`, a broker joined either, and `backup create` copied either with status 0.
With one foreign replica set, a backup that verified as intact lacked 18 of 40 confirmed tasks.

**Cause.** Discovery stopped at the first description of each replica set. The exporter had its own copy of that logic, which checked neither
the shape nor the binding of the sets, and took its snapshot from whichever node answered at a replica's address.

**Fix.** Brokers, restores and backups share one discovery. It waits for the answer or timeout of every address, and compares cluster IDs and shapes.
The exporter reads the binding from its snapshots, and sends the cluster ID in each handshake, as does `store verify`.
A broker reads the binding of every set before it claims one: a refused combination used to bind its unused sets for good.

Two options were rejected. Not waiting for addresses that the first answer lists as its replicas misses a reused address. Stopping a running broker when
an address later answers for another cluster would let a reused address stop every broker.

**Cost.** A silent store node delays the start of a broker or backup by 5 s; one that refuses the connection does not. No format or protocol changes.

**Test.** `ReplicaSetsTest`: `refusesAddressesOfTwoClusters`, `neitherExportsNorBindsForeignSet` and `takesNoSnapshotFromAnotherClusterAtReplicaAddress`.
`StoreVerifyCommandTest` covers `store verify`.
