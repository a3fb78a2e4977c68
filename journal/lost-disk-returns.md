# A lost disk that returned after a recovery kept its state

Found by an independent tester (a model). As the leader, that replica lacked 100 of 100 tasks that were confirmed after `store recover`.

**Cause.** Nothing told the abandoned history from the new one.

**Fix.** A recovery starts a [new generation of terms](state-beyond-log.md). A starting replica whose term is of an earlier generation than an intact member's log is suspect, and discards its
log and state after its survey. If it was already running, it [stops](committed-entry-discarded.md).

**Cost.** That replica copies the whole state.

**Test.** `ReplicaIntegrityTest.replacesTheDataOfALostDiskThatReturnsAfterARecovery`.
