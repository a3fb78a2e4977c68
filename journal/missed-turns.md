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
