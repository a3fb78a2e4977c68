# A lost disk that started first voted after a recovery

Found by an independent tester (a model). After `store recover` and a stop of all nodes, one started first on its lost disk. It elected a lagging replica, which lacked tasks that were confirmed after the recovery.

**Cause.** The [check of the recovery's term](lost-disk-returns.md) ran only before the replica's admission, which needs no answer while all peers are down. A surviving replica also saved that term only some time after the recovery.

**Fix.** A replacement disk takes part in a recovery only after every member has saved its new [generation](../store-disks/block-level-rollback.md). Each of them then exposes the lost disk before they exchange a vote,
whatever its own condition. An admitted replica saves that it is suspect and exits. A lost disk with a damaged log names no members, so the decision to discard its state now uses the surveyed ones, and the term of its data.
That at first also discarded a copy that restarted during a move of all replicas, which the simulation found with seed 2089.

The first fix repeated the check of the term at each peer's first answer. It missed a peer that had stopped before saving the term, and a restart after a Raft message had raised the replica's own term.
It could stop a surviving replica that had missed the election. It also refused a log of a later term until a peer had answered, which blocked elections while the replica could accept connections but open none. Status requests now carry the generations too.

**Cost.** One more restart of that node. After a recovery, the admission of a suspect replica waits for the disks of all answering members.

**What remains, and why no protocol can close it.** Take two executions that agree until all replicas stop.

1. Replicas a and b restart, and c never returns. They are an intact majority, so they must serve.
2. The disks of a and b are removed. The store is recovered on c and two empty disks, confirms a write and stops. Then a and b start on their former disks, and c stays down. They must not serve.

The recovery cannot write to an absent disk, so in both, a and b start with identical disks and get no message from c. The outage in the first can have any length.
Waiting for all replicas would break the first. Only the operator's deletion of the marker tells the two apart.

Replicas of 0.4.0 save no generations.

**Tests.** In `ReplicaIntegrityTest`: `stopsOnALostDiskThatStartsBeforeTheRecoveredReplicas`, `stopsOnALostDiskWhosePeerLacksTheRecoveryTerm` and `replacesTheDataOfALostDiskThatReturnsAfterARecovery`.
`RecoverySimulationTest.losesNothingWhenAReplacedDiskReturns` and `RecoveryRaceTest.votesForAPeerToWhichItCannotConnect`.
The second execution is the expected failure `ReplicaIntegrityTest.knownIssueElectsNoLostDiskIfAMajorityOfThemReturnsAfterARecovery`.
