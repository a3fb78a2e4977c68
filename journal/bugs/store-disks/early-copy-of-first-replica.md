# A copy from before the addition of replicas served alone

Found by an independent tester (a model). A one-node store was copied, and then grew to three replicas. Restored from the copy and started first with its original `--nodes`, that node served without the later tasks and confirmed new ones.

**Cause.** Neither its files nor its options named a peer, so it resumed like a one-node store on a new volume.

**Fix.** Copies of fewer than three members wait for the added replicas or for `store recover`; two members can also become a minority, of five. The command alone raises the epochs then.
A node with `--single-replica` refuses to grow, so its copies still resume. The development server and a local cluster with one store node use that option.

**Cost.** Moving any other store of one or two nodes to new volumes needs `store recover`. A local cluster with one store node cannot grow.

**Tests.** `MemberChangesTest.neverElectsACopyOfTheFirstReplicaWhoseOptionsListNoPeer`. `UpgradeTest` starts copies with the option, and `ClusterCommandTest` checks its refusal.
