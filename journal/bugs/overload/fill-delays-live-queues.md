# A backlog's fill delayed live queues

Found by an independent tester (a model) with `bench backlog`: while 5 million tasks of 1 to 4 KiB were enqueued at 30,000/s, the p99 of other queues was over a second.

**Causes.**

1. The fill was regular work until its first refusal, so it could raise the commit latency to the total window's target.
2. Its rows reach RocksDB 3 s after their commit. By the time that [the pacer](write-stall-during-fill.md) delayed the apply thread, the enqueues had long been admitted, and admission control took the delay for a slower store.
3. All buffers but one were full by design, to omit short-lived rows. One slow write of RocksDB therefore reached the apply thread at once.

**Fix.**

1. `ReadyTasks.hasBacklog` also holds without fairness keys, if the ready tasks would last for 5 s. A plain count would also demote a busy queue that is catching up after a stall.
2. A leader reports `isWriterBehind` in its state, which it pushes within 50 ms. `WorkScheduler` suspends the flows behind backlogs meanwhile, and the enqueues of delayed tasks. The signal is the state of the next buffer, not of RocksDB's memtables:
   those continue to receive rows for 3 s after the enqueues have stopped.
3. A group prepares two spare buffers of its six. The writer thus has work while the fill is suspended, and a fill loses no throughput to the signal.

**Wrong guess: that suspending the flows would suffice.** At each resumption all of their enqueues had waited for over 0.5 s, and passed the bulk window in a burst. The model's live p99 was 41 ms instead of 23, against 9.5 ms without a fill.

**Wrong guess: that the bulk window costs a fill nothing without live queues.** With round trips of 3 to 25 ms the model's fill got 82% of the store's capacity, so that window now applies only beside regular work.

**A related bug,** which the simulation found on seed 56: an enqueue with a timeout of 63 ms yielded behind a fairness key's backlog until it was refused. A flow now yields only while all of its callers wait for at least 1 s.

**Two regressions,** which 7 of the 3,800 cases of `AdmissionControlTest` showed. A trickle behind a backlog yielded although no other enqueue existed, which slowed that backlog's drain from a distant store by up to a sixth below its bound.
Unless the disk is behind, it now yields only for 1 s after an enqueue that is behind no backlog. And after an outage of the store, a partition without leases looked like a backlog, so none yields for 5 s after a stall.
Exempting only the stall itself did not suffice. The measurements below precede both rules.

**Measurements.** Three replicas with three groups, one broker and the generator shared 6 cores and the disk of a busy host. Each row is one run of `bench backlog --tasks 360000 --payload-bytes 4096 --slots 2000`. The run of 5 million tasks was not repeated.

| The limit | Build | Fill (tasks/s) | Live dispatch before the fill: p50, p99 (ms) | During it |
|---|---|---|---|---|
| The disk: 12,000/s offered, and a patch capped RocksDB at 8 MiB/s per group | Before | 7,640 | 7, 23 | 52, 3,629 |
| | After | 7,680 | 3, 17 | 7, 42 |
| The cores: 30,000/s offered | Before | 26,100 | 2, 7 | 44, 194 |
| | After | 17,800 | 3, 11 | 14, 68 |

With two brokers on those cores, the p99 was 305 ms before, and 122 to 223 ms in three runs after. `cluster up` then reserves no heap, and in the one run with a log of them, the brokers' collections took up to 275 ms.

**Cost.** If the cores are the limit, a fill beside live queues is a third slower. Rows stay in the buffers for one buffer's time less, so [a tenth more](../../state-cost.md) reach RocksDB. `NodeState` has a further field.

**What remains.** Tasks that wait behind a few ordering keys do not count as a backlog, and only the leader's disk is watched. PostgreSQL gives no such signal.

**Tests.** `BacklogFillTest`, `WriteBehindQueueTest.reportsALateWriterWhileMostOfTheLastBufferIsFree` and `RaftStoreClientTest.reportsWhileTheWriterOfTheLeaderIsBehind`.
