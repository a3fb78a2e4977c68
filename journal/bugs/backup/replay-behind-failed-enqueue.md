# A running producer reordered the replay after a restore

Found by an independent tester (a model).

**Symptom.** `charge` was confirmed after the backup, and `refund` failed in the outage. The same client replayed both in order after the
restore, and `refund` ran first.

**Cause.** `refund` still had its position, and `charge` looked like a new task. The same calls without a restore must commit in that order.

**Fix.** A broker's first frame names its cluster ID, which a restore changes. Keys that are suspended at that change refuse every call
until they are resumed. Resuming them automatically would let new calls overtake the failed ones, and remembering all confirmed tasks has no
bound.

That missed a replay that started before the client had reconnected, one after `store recover`, a client that had never reached the old cluster, and a
call that was still pending. Now a change of the cluster ID also withdraws the repeats that wait for the connection. And each enqueue that is older than
100 ms states the age of its position. The owner refuses it, unless it has the task, if the position is older than the shard's data loss: for a first call
older than the restore, and for a repeat older than the shard's reopening. The SDK then suspends the key until it is resumed.

**Rejected.** A generation number that the client learns and sends back. Each shard has its own, a client does not know a key's shard, and a client that starts
during the outage knows none. Reading all of them at a broker's start would make that start depend on every replica set.

Release 0.5.0 replaced the wall clocks with such a number after all; see [One history ID](../../history-id.md).

**Cost.** Three added fields: `ServerFrame.cluster_id`, `Request.call_order` and `Problem.precedes_data_loss`; 16 more bytes in one row per restored shard, which 0.4.0
ignores. The replay of a suspended key is refused until the resume, also after a start from copies that lost nothing. The owner's check needs brokers of 0.4.1, and, like
a restore, correct clocks; a clock that steps back falls back to shard time.

**Test.** `CallOrderTest`; `ProducerTest.refusesReplayOfSuspendedKeyInRestoredClusterUntilResume` and the three tests after it; `producer.test.js`, `slow-links.test.js`;
`DataLossHistoryTest.commitsNoFailedEnqueueAheadOfReplayAfterRecovery`. The tester's script assumes success, so a copy of it requires the refusal, resumes, and then checks the order.
