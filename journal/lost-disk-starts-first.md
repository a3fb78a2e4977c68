# A lost disk that started first voted after a recovery

Found by an independent tester (a model). After `store recover` and a stop of all nodes, one started first on its lost disk. It elected a lagging replica, which lacked tasks that were confirmed after the recovery.

**Cause.** The [check of the recovery's term](lost-disk-returns.md) ran only before the replica's admission, which needs no answer while all peers are down. A surviving replica also saved that term only some time after the recovery.

**Fix.** A replacement disk takes part in a recovery only after every member has saved its new [generation](block-level-rollback.md). Each of them then exposes the lost disk before they exchange a vote,
whatever its own condition. An admitted replica saves that it is suspect and exits. A lost disk with a damaged log names no members, so the decision to discard its state now uses the surveyed ones, and the term of its data.
That at first also discarded a copy that restarted during a move of all replicas, which the simulation found with seed 2089.

The first fix repeated the check of the term at each peer's first answer. It missed a peer that had stopped before saving the term, and a restart after a Raft message had raised the replica's own term.
It could stop a surviving replica that had missed the election. It also refused a log of a later term until a peer had answered, which blocked elections while the replica could accept connections but open none. Status requests now carry the generations too.

**Cost.** One more restart of that node. After a recovery, the admission of a suspect replica waits for the disks of all answering members.

**Limits.** Lost disks that form a majority, while all other replicas are down, have exactly the inputs of a restart before the loss. Replicas of 0.4.0 save no generations.

**Tests.** In `ReplicaIntegrityTest`: `stopsOnALostDiskThatStartsBeforeTheRecoveredReplicas`, `stopsOnALostDiskWhosePeerLacksTheRecoveryTerm` and `replacesTheDataOfALostDiskThatReturnsAfterARecovery`.
`RecoverySimulationTest.losesNothingWhenAReplacedDiskReturns` and `RecoveryRaceTest.votesForAPeerToWhichItCannotConnect`.
