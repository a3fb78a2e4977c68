# A broker joined a foreign cluster while its own was down

Found by a developer (a model), as the remainder of [addresses of two clusters](addresses-of-two-clusters.md). With one mistaken address in `--store`, and no answer from the others, a broker or backup used the foreign cluster.

**Cause.** One answer per replica set was enough.

**Fix.** More than half of the addresses must answer, or be known to a node that does. A node knows its replicas and the addresses in its `--nodes`, so one running replica still suffices, also after moves.
Otherwise a broker waits and names the addresses, and a backup fails.

**Cost.** One request type, which 0.4.0 rejects harmlessly. A list in which half of the addresses are dead and unknown to the store must be corrected.

**What cannot be known.** If most listed addresses answer for a foreign cluster and the others are silent, a broker has the options and answers of a broker of that cluster with a stale address,
which must start, because it reaches a majority of the replicas. Requiring every address to be known would stop that broker, and still miss a list of only foreign addresses.
A cluster ID in `--state-dir` would not help a broker's first start, and would refuse each restore, which also creates a cluster. Only configuration, such as a certificate authority per cluster, tells the two apart.

**Tests.** `ReplicaSetsTest.refusesForeignClusterWhileOwnClusterIsDown` and `StoreNodeTest.connectsThroughOneReplicaThatKnowsTheOtherAddressAsRemoved`.
The open case is the expected failure `ReplicaSetsTest.knownIssueRefusesForeignClusterWithAMajorityOfTheAddresses`.
