# A lost disk that returned after a recovery kept its state

Found by an independent tester (a model). As the leader, that replica lacked 100 of 100 tasks that were confirmed after `store recover`.

**Cause.** Nothing told the abandoned history from the new one.

**Fix.** A recovery continues at a term that is the clock's time in seconds, and the replicas keep that term. A starting replica with an earlier term is suspect, and discards its
log and state after its survey. If it was already running, it [stops](lost-disk-starts-first.md).

The first version continued at the next multiple of 1,000,000,000. The tester showed that two starts from one backup then reuse a term, with the same loss. A third recovery would also have
overflowed the 31 bits that a membership version has for the term.

**Cost.** That replica copies the whole state. Like the epochs after a restore, this relies on a clock that has not gone back behind the previous recovery.

**Tests.** `ReplicaIntegrityTest.replacesTheDataOfALostDiskThatReturnsAfterARecovery` and `RecoverySimulationTest.usesNewTermsOf31BitsAfterEachStartFromCopies`.
