# Deterministic simulation

## Problem

Fault tests on real processes reach a few interleavings a minute and cannot repeat one. The races that matter here need a
write to land, or a read to return, at one particular step.

## Design

The production `BrokerCore`, `Producer` and `WorkerSession` run in one thread; [docs/simulation.md](../docs/simulation.md)
describes the faults and checkers.

| Choice | Alternative, not built | Reason |
|---|---|---|
| Checkers decode each commit, and judge a response at the instant when the broker sends it. | Judge client histories afterwards, as `chaos` does. | A reply before its commit fails in the first seed, without needing the crash that would make it visible. The cost: the checkers know the row format. |
| Two of the three profiles use one-hour leases. | Short leases everywhere. | Lease expiry hides every lost hand-out. Bug 3 and two planted defects appear only as a drain that does not end. |
| Each seed enables a random subset of the faults and operations. | All of them in every seed. | Frequent crashes and cancellations clear the states that rarer races need. |

A commit can contain several transitions of one task, so the checkers compare states and do not replay transitions.

## Bugs found

| # | Where | Bug | Found by | Regression test |
|---|---|---|---|---|
| 1 | SDK | Failed enqueues, repeated in their order, were committed out of order across two queues. Three designs were needed; see [producer-order.md](producer-order.md). | `ProducerApplication`, 21 of the first 97 seeds | `keepsOrderOfRepeatedCallsAfterBufferOverflowInTwoQueues` |
| 2 | Gateway | Livelock. With one credit and two owners that had tasks, each pull was recalled in the frame that sent it, on behalf of the other owner. The trace also showed a recall aborting a lease that awaited a read; a recall now returns only unused credits. | No drain, 17 of the first 318 seeds | `drainsTwoOwnersWithOneCredit` |
| 3 | SDK | A worker that shut down 10 ms after a reconnection exited before the notice of a lost hand-out arrived, so the key waited for a whole lease. | No drain, 1 of 3,000 seeds | `shutdownAwaitsNoticesAfterLostStream` |
| 4 | Gateway | An enqueue was applied, its reply lost, the task completed and the queue deleted. The gateway's retry then answered `QUEUE_NOT_FOUND`, which claims that nothing was applied. | `DurableEnqueue`, 3 of 30,000 seeds | `reportsUnknownOutcomeOfEnqueueWhoseQueueWasDeletedBeforeItsRetry` |
| 5 | Owner | A gateway with the route of a deleted queue read its leftover partition, and denied a task of the new queue with that name. | `TruthfulResponses`, 1 of 30,000 seeds | `doesNotAnswerFromPartitionOfEarlierQueueWithTheSameName` |

The tests of bugs 2, 4 and 5 were run with their fixes reverted, and failed. No seed has broken the lease protocol.

Five failures were the checkers' own. They identified a task by queue name, partition and ID, but a queue that is created
again may use another shard, which has its own IDs. They now use the shard. The SDKs had the same ambiguity: a
worker that still held the old queue's attempt ignored the new one, which then waited for its lease. No seed showed it;
`runsTaskOfRecreatedQueueThatRepeatsTheIdOfARunningAttempt` does. Hand-outs and notices now carry the queue ID. Using the receipt
as the identity was rejected, because it changes with each takeover and is opaque to clients.

## Planted defects

Each was applied alone to a scratch copy, and seeds ran from 1 until one failed.

| Defect | First seed | Caught by |
|---|---|---|
| The store does not check a commit's owner | 4 | `FencedAttempts` |
| The store accepts a gap in the sequence | 1 | `ConsistentRows` |
| An enqueue is answered before its commit | 1 | `DurableEnqueue` |
| A rejection is answered before its commit | 16 | `FencedAttempts` |
| `ackWatermark` passes delayed and blocked tasks | 1 | `NoSkippedTask` |
| Watermarks are reported before their commit | 2 | `NoSkippedTask` |
| Lease expiry releases the successor | 1 | `ConsistentRows` |
| The attempt number of a ready task is lost with its cached row | 1 | `FencedAttempts` |
| A stale attempt is accepted | 2 | `FencedAttempts` |
| A stale epoch is accepted | 1 | `FencedAttempts` |
| A changed row is evicted before its commit is confirmed | 1 | No drain |
| Task keys are kept for half their retention | 1 | `DurableEnqueue` |
| Leases expire up to 20 ms early | 7 | `FencedAttempts` |
| Shard time jumps 300 ms at a takeover | 23 | `HandlerMonitor` |
| Reads may miss the last confirmed commit | 1 | `ConsistentRows` |
| An index page ignores changes made while it was read | 17 | No drain |
| A new owner sends no lease notices | 6 | No drain |
| A gateway does not report a closed stream | 514 | No drain |
| Credits are lost with a link to an owner | 6 | No drain |
| A request in doubt is reported as not applied | 27 | `DurableEnqueue` |
| A hand-out of a replaced tenure is pushed | 117 | The stream rules in `Checkers` |
| A deleted partition's tombstone is ignored | 133 | `ConsistentRows` |
| The SDK sends a task behind an unresolved one | 1 | `ProducerApplication` |
| The SDK runs a hand-out after its deadline | 235 | `HandlerMonitor` |
| The SDK forgets an earlier unknown outcome | 1 | `ProducerApplication` |

These were planted when their operations joined the simulation, and 300 seeds ran for each.

| Defect | First seed | Caught by |
|---|---|---|
| A deduplication window is ignored | 3 | `DeduplicationWindows` |
| A deduplication window lasts twice as long | 2 | `DeduplicationWindows` |
| A change of settings clears the labels | 6 | `QueueLabels` |
| A leased task is cancelled without `allowLeased` | 2 | `FencedAttempts` |
| A search skips the last shard | 7 | `SearchResults` |
| `runAt` is 20 ms early | 1 | `OperatorControls` |
| The SDK splits an atomic batch | 4 | `ProducerApplication` |

Two first attempts changed no event of any seed and were replaced. One shows a gap: a search asks its shards one at a time unless there are
more than 32, so its concurrent path is not simulated. `runAt` is used only with accurate clocks.

The label checker found one real anomaly, in 1 of 10,000 seeds. A gateway retried an update and confirmed it, an operator undid it, and then the
first copy arrived and was applied again. Every change of settings is open to that, also through a client's retry. It is documented and
not fixed, because that needs a version or an ID in each such request.

The unreported closed stream at first survived 1,200 seeds. It needs a gateway that is cut off from a worker and also
misses the worker's reconnection, so that combination became a fault of its own. The other rows were measured before that
fault was added. Two defects need more than the 200 seeds that `mvn verify` runs. A missing fsync is outside the simulation.

## The long run

`bin/fenceq simulate --seeds 100000 --threads 8` at commit 259b657: 939 million events, 855,000 simulated seconds,
14.3 million tasks, 1.3 million faults and 1.9 million uncertain writes, in 6 minutes on a shared machine. 99,997 seeds
passed. Seeds 32597, 37987 and 92420 failed on the ambiguous identity above, and pass with the corrected checker and the
same product code.

## A check that had become too weak

When the operator began to cancel leased tasks, `HandlerMonitor` was changed to skip every overlap that involved a cancelled task. It now skips only
an overlap between the attempt that a cancellation with `allowLeased` ended and a later task. To compare the two, the broker was made to ignore
`allowLeased`, and the rule of `FencedAttempts` that reports this first was disabled. Of 2,000 seeds, the weak monitor failed none and the strict one 14.

## 100,000 seeds on 975690a

One failed: seed 53344, in which an owner committed a lease and lost its shard before the hand-out. The worker stopped gracefully 10 ms later, 9 ms before
the new owner's notice, so the task waited for its whole lease. No guarantee was broken. The gateway now withholds `unsubscribed` for 1 s after a credit
in doubt, as the SDK already waited after a lost stream.
