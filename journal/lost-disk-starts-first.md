# A lost disk that started first voted after a recovery

Found by an independent tester (a model). After `store recover` and a stop of all nodes, one started first on its lost disk. It elected a lagging replica, which lacked tasks that were confirmed after the recovery.

**Cause.** The [check of the recovery's term](lost-disk-returns.md) ran only before the replica's admission, which needs no answer while all peers are down.

**Fix.** The check also runs at each peer's first answer. An admitted replica saves that it is suspect and exits, and its next start replaces its data. A vote request can arrive before that answer,
so a replica without any answer also refuses a candidate whose last entry is of a term above its own.

The check does not run at every answer, because a replica that took part in the recovery can learn the new term late.

**Cost.** One more restart of that node. A replica that missed an election votes only once a peer has answered its status request.

**What remains.** A majority of lost disks that return together, and reach no recovered replica, still form a quorum.

**Tests.** `ReplicaIntegrityTest.stopsOnALostDiskThatStartsBeforeTheRecoveredReplicas` and `RecoveryRaceTest.votesForALogOfALaterTermOnlyAfterAPeersStatus`.
