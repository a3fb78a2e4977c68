# A state beyond the longest log survived a recovery

Found by an independent tester (a model). The replica skipped the new entries at the indexes that it had applied, and as the leader lacked 100 of 100 later tasks.

**Cause.** The state recorded an index without a term, and nothing compared it with the log.

**Fix.** The state saves a `StatePosition`. A start, a survey and each applied entry compare it with the log. A recovery discards a state beyond every log; if that replica's log
is truncated, the replica counts as damaged, and the next longest log is used.

Two attempts failed:

- Calling every state ahead of its log suspect. The simulation then lost a majority to one lost disk and one plain crash, because a leader applies entries before its own fsync.
  The position now includes how far the log was fsynced, and a restored checkpoint is recorded in the vote file.
- Comparing terms alone. A recovery reused a term that only the lost replicas had seen. It now continues at a [term from the clock](lost-disk-returns.md).

**Cost.** One more metadata key, which 0.4.0 ignores. Terms are large after a recovery.

**Tests.** `ReplicaIntegrityTest.discardsAStateBeyondTheLongestLogInARecovery`, `GroupStorageTest` and `RecoverySimulationTest`.
