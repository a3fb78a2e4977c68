# A lost disk that 0.4.0 wrote kept its abandoned state

Found by an independent tester (a model). The disk returned after `store recover`. Its log was overwritten and its state was not, so as the leader it lacked confirmed tasks.

**Cause.** 0.4.0 saved neither a committed entry nor the term of the state's last entry. The [conflict check](../store-disks/committed-entry-discarded.md) therefore protected nothing after the snapshot.

**Fix.** A state without a term takes it from the replica's own log at the start, and that entry counts as committed.

**Cost.** None.

**What remains.** A recovery by 0.4.0 saved no term and could reuse one. A disk that it abandoned is noticed only if its committed entry conflicts with the leader's remaining log.

**Test.** `GroupStorageTest.derivesTheCommittedEntryFromAStateWithoutATerm`.
