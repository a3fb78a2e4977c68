# A crash during the restore of a 0.4.0 checkpoint could stop a node for good

Found by an independent tester (a model), by reading, and shown by a unit test only.

**Cause.** A state of 0.4.0 has no term, so the replica [took it from its own log](../store-recovery/lost-disk-of-earlier-release.md) and counted that entry as committed. After a crash between the restore of a
checkpoint and the replacement of the log, that entry could be an uncommitted one. It conflicted with the leader at every start.

**Fix.** The vote record notes that a restore has begun. The log then no longer supplies the state's term.

**Cost.** One field, which 0.4.0 ignores.

**Test.** `GroupStorageTest.derivesNoCommittedEntryFromACheckpointWithoutATerm`.
