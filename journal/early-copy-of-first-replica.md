# A copy from before the addition of replicas serves alone (open)

Found by an independent tester (a model). A one-node store was copied, and then grew to three replicas. Restored from the copy and started first with its original `--nodes`, that node served without the later tasks and confirmed new ones.

**Cause.** Neither its files nor its options name a peer, and none connects within the [2 s that it waits](first-replica-elects-itself.md).

**Not fixed.** Its inputs are exactly those of a one-node store that was moved to a new volume, which must start without a command. A longer timeout only delays the fault.
Requiring `store recover` for every such copy would prevent it, but would break that documented move. The node waits if `--nodes` lists the other replicas.

**Test.** `MemberChangesTest.knownIssueNeverElectsACopyOfTheFirstReplicaWhoseOptionsListNoPeer`, an expected failure.
