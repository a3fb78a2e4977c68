# A lost disk that started first voted after a recovery

Found by an independent tester (a model). After `store recover` and a stop of all nodes, one started first on its lost disk. It elected a lagging replica, which lacked tasks that were confirmed after the recovery.

**Cause.** The [check of the recovery's term](lost-disk-returns.md) ran only before the replica's admission, which needs no answer while all peers are down.

**Fix.** The check also runs at each peer's first answer. An admitted replica saves that it is suspect and exits. A vote request can arrive before that answer,
so a replica without any answer also refuses a candidate whose last entry is of a term above its own.

The first version compared the current term, and failed its test in 9 of 9 runs: a Raft message often raises the term before the first status arrives. The first check therefore uses the term at the start.
The check does not run at every answer, because a replica that took part in the recovery can learn the new term late.

**Cost.** One more restart of that node. A replica that missed an election votes only once a peer has answered its status request.

**What remains.** The first peer may not report the recovery's term, which it saves only at a status poll after the recovery. `knownIssueStopsOnALostDiskWhosePeerLacksTheRecoveryTerm` constructs that state.
By reading, the same holds if that peer is suspect or on another lost disk, or if this node restarts between the rise of its term and the first status. Closing these needs the recovery's term in the log.

**Tests.** `ReplicaIntegrityTest.stopsOnALostDiskThatStartsBeforeTheRecoveredReplicas` and `RecoveryRaceTest.votesForALogOfALaterTermOnlyAfterAPeersStatus`.
