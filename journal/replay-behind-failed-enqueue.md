# A running producer reordered the replay after a restore

Found by an independent tester (a model).

**Symptom.** `charge` was confirmed after the backup, and `refund` failed in the outage. The same client replayed both in order after the
restore, and `refund` ran first.

**Cause.** `refund` still had its position, and `charge` looked like a new task. The same calls without a restore must commit in that order.

**Fix.** A broker's first frame names its cluster ID, which a restore changes. Keys that are suspended at that change refuse every call
until they are resumed. Resuming them automatically would let new calls overtake the failed ones, and remembering all confirmed tasks has no
bound. A replay that starts before the client has reached the new cluster, or that follows `store recover`, is not detected; it needs
`resumeAllOrderingKeys()` first.

**Cost.** One added field, `ServerFrame.cluster_id`. The replay of a suspended key is refused until the resume.

**Test.** `ProducerTest.refusesReplayOfSuspendedKeyInRestoredClusterUntilResume`; `producer.test.js`. The tester's script assumes success,
so a copy of it requires the refusal, resumes, and then checks the order.
Expected failures: `ProducerTest.keepsOrderOfReplayThatStartsBeforeConnectionToRestoredCluster` and
`DataLossHistoryTest.commitsNoFailedEnqueueAheadOfReplayAfterRecovery`.
