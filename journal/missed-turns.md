# A busy queue starved the other queues of its worker

**Found by** an independent tester (a model). A worker without an idle slot ran 75,000 payouts in 120 s, and none of another queue's refunds, which were a backlog or had failed before.

**Cause.** A partition that asked for admission lost its turn, and the credit went to the next partition. Admission came in the same iteration, found no credit, and expired.
A rate limit's permit, which an owner keeps for 50 ms, was lost in the same way. Reading showed three more lost turns: the round-robin advanced before the checks of the limit on hand-outs in progress and of an unwritable link,
and the first subscription that this limit held back always got the freed capacity. Those three are fixed without a test of their own.

| Option | Decision |
|---|---|
| Admit a hand-out at once while the window has capacity | Rejected by reasoning: it starves again as soon as other work waits, and does nothing for permits. |
| Keep an admission until the partition's next turn | Rejected by reasoning: a permit cannot be kept, so it would need a second mechanism. |
| Hold one credit for each waiting partition | Rejected by reasoning: a backlog with many partitions would idle all slots of a worker while admission control holds it back. |
| Hold one credit for the first partition that waits | Rejected by reasoning: if credits arrive in bursts, the same partition is first each time. |
| Hold one credit for the oldest missed turn, from a partition's first miss on | Built first, and all tests passed. But a pull of one credit then requested permits one queue at a time: in the simulation, a poll of 150 resident queues without permits failed instead of returning nothing. |
| [The same, from the second miss on](../docs/dispatch.md#missed-turns) | Chosen. A partition that is refused a permit starts again from no miss. One that needed a held credit gets the next at its first miss, and so keeps its full share. |

**Result.** In the tester's script, a worker with 20 slots handles all 2,100 refunds beside 8,470 payouts in 15 s.

**Cost.** One idle slot per subscription and owner during a wait. A poll of one task waits for the oldest missed turn although other tasks are ready. A held credit may exceed the owner's limits on hand-outs in progress, up to twice their value.

**Tests.** `NoStarvedQueue` is an invariant of the simulation once its faults have ended. The random workloads are too small to keep a worker busy, so `StarvationScenarioTest` supplies that load:
backlogs, retries, rate limits and evicted partitions, with streams and polls, at local and remote owners. Without the fix, the invariant fails in 15 of its 34 cases.

## A rate limit that others also use

**Found by** a second independent tester (a model). With 3 brokers, one slot and a handler of 400 ms, a queue limited to 1/s got no task in 20 s beside 48 payouts.

**Causes.** An owner asks for a permit only with a credit, and kept its position in the bucket for only 200 ms after its retry delay. Two late owners were therefore always behind each other's reservation, with a full bucket.
The test for that showed a second cause on one owner: a queue with a free worker took each permit of a shared limit in the milliseconds before the busy worker's credit came.

| Option | Decision |
|---|---|
| Hold the credit until the permit is due | Rejected by reasoning: it idles the slot for up to `1 / rate`, and a poll would return nothing although other tasks are ready. |
| A longer fixed reservation | Rejected by reasoning: at 1/s, every worker that leaves would stop the limit for that long. |
| Keep a late waiter's position, and from its second late request on, reserve for twice its longest lateness | Chosen. The position also outlasts a grant that is returned unused. The lateness is measured again after each lease, so a slow worker cannot set the pace of the whole limit. |
| A pool for each skipped partition | Rejected by reasoning: the bucket's row and traffic would grow with the queues. |
| A second pool per owner and shared limit, for the skipped partitions | Chosen. The bucket's rule then covers them too. Holding their credit from the first miss on raised the other queue's leases from 38 to 42 in 50 s. |

**Result** in `RateLimitStarvationScenarioTest`, at 1/s. A queue on three owners gets 34 leases in 62 s. Beside a queue with a free worker, it gets 5 of 50 permits and that queue gets 42.
With one slot and handlers of 14 s it still gets a lease per 9 payouts. At 25 s it gets none, because its owner sees a credit only every 50 s and a reservation lasts at most 30 s.
`NoStarvedQueue` now checks each partition too. Without the fix, it fails in 12 of the test's 15 cases, one of them only for a partition.
