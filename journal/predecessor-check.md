# The owner checks an enqueue's predecessor

## Problem

Only a client could keep call order, by having one request per key in flight. An HTTP producer had no help, and two processes could not
order their tasks at all.

## What a predecessor must prove

With A, B after A and C after B in flight, B's existence does not prove A's: B may be a duplicate from yesterday. These options were
compared by reasoning, not measured.

| Option | Result |
|---|---|
| Task key and content digest | Catches `TASK_KEY_CONFLICT`, but not the old duplicate. Enough for a predecessor that has no unconfirmed one itself. |
| C names all unconfirmed tasks | Right, but quadratic in bytes and row lookups. |
| The owner remembers that it refused B | Wrong if B's request is lost, or the owner changes. |
| A digest that chains the predecessor's, as Git's commits do | Right, but needs 8 more bytes in the row and a SHA-256 per pipelined task in the client. |
| **C names the random call ID of B's request** | Chosen. Every task row already has 64 bits for the gateway's call ID, so the client's takes their place. No format changes. |

The check comes before the duplicate check. The other order is friendlier to a late retry, whose predecessor may have expired, but a
success would then not confirm the earlier tasks, and a producer that drops `after` behind a confirmed task would reorder. A retry with the
same call ID passes while the expired row is still stored.

The owner does not wait for a missing predecessor. A stream delivers a key's requests in order unless one is refused or rerouted, and
a waiting request would hold admission capacity exactly under overload.

A finished task's row has no ordering key. Without a digest, a finished task of another key in the same partition therefore counted at first, and a read with a wrong ordering key returned it.
Storing a fingerprint of the key would have cost every retained task its bytes. `OrderingKeyComparison` instead looks for the task's entry in the key's history, whose position follows
from the task's row. That costs one scan for a request that names such a task, [even with a digest or call ID](bugs/tasks/predecessor-of-another-key.md). Its latency is not measured.

## The SDKs

A pipelined task gets one try. After any problem it waits until it is the first of its key, as every task did before, so the check can
only add concurrency. The first task of a key has no call ID, so a plain task is encoded as before; its successor names its digest.

The wrong guess was that the check would replace the lookups of failed tasks. A call behind 10,000 failed tasks must prove all of them,
and it names one. Sending it would also turn a definite rejection into an unknown outcome. So the lookups stay. What went is the logic that moved
a repeat ahead of later failures by call indexes, and the search for the overtaking tasks of a batch. One rule replaces both: a call that is likely
to be a duplicate looks its own task up. The sequencers did not get shorter, because pipelining added as much as that removed.

One key, Java SDK, 200-byte payloads, one broker and three store nodes on a machine with a load average of 22 to 39. Three alternating
runs of 3 s each, with a limit of 1,000 pipelined tasks:

| Calls in flight | Before, tasks/s | After, tasks/s |
|---|---|---|
| 8 | 565; 1,914; 1,486 | 3,356; 3,019; 2,018 |
| 64 | 5,028; 12,935; 10,693 | 17,910; 13,899; 14,157 |
| 512 | 33,649; 63,905; 56,764 | 63,535; 46,269; 59,997 |
| 5,000 | 68,514; 86,371; 85,720 | 76,869; 64,249; 65,133 |

Waiting tasks already shared a request, so the gain is at most the factor of 2 by which the latency falls. From 512 calls on there was none, and single requests took twice the
allocation of batches. The limit is therefore 100 pipelined tasks, beyond which a key uses batches as before.

With that limit, at a load average of 22 to 54:

| Calls in flight | Java before | Java after | TypeScript before | TypeScript after |
|---|---|---|---|---|
| 8 | 1,898; 1,330; 1,107 | 2,387; 2,320; 2,200 | 1,147; 1,502; 2,117 | 1,834; 2,373; 2,360 |
| 64 | 13,645; 8,464; 6,632 | 11,547; 12,459; 11,986 | 7,286; 8,883; 7,791 | 11,932; 10,805; 10,310 |
| 512 | 61,735; 42,323; 34,030 | 37,878; 32,137; 33,659 | 29,465; 34,268; 30,559 | 36,089; 40,599; 35,931 |

With 512 calls of one key in flight, Java was slower in all three pairs, and took 6.5 to 7.6 µs of CPU per task instead of 4.2 to 6.2. The cause was not isolated.

The SDK's CPU per enqueue, on one thread against a stub, in ns, as the best of 8 repetitions in each of three alternating runs:

| Keys | Before | After | Bytes allocated |
|---|---|---|---|
| All distinct | 663; 593; 520 | 460; 494; 542 | 1,877 to 1,941 |
| Zipf over a million | 780; 559; 629 | 703; 539; 601 | 1,922 to 2,094 |
| One, with 180 calls in flight | 374; 533; 376 | 401; 465; 487 | 1,252 to 1,368 |

The differences are within the noise. A key now gets its map of tasks only with its second call, which spares most tasks two hash operations.

A first version remembered the committed tasks of failed calls without their digests. A shared scenario then got `OUTCOME_UNKNOWN` instead of `TASK_KEY_CONFLICT`
for another payload.

## What the check cannot replace

A review expected the check to delete about 900 lines: both kinds of lookup, the memory of committed tasks, `OrderingGroups` and `CallOrder`. To find out, `ProducerOrderPropertyTest`
got a check for each documented behavior of a suspension, and each part was then removed from the Java SDK by itself. Every removal broke one. The counts are of seeds 0 to 2,999.

| Removal | What breaks | First seed | Failing seeds |
|---|---|---|---|
| A call behind failed tasks is sent with the last of them in `after` | Order. That task is committed and an earlier failed one is not, so the call overtakes it. | 1 | 276 |
| No lookup of failed tasks | A key stays suspended although another client has committed them. | 0 | 1,457 |
| No lookup of a call's own task | Repeating all failed calls in their original order fails. The repeat of a committed task is behind a later failure, and `after` is checked before the task key. | 1 | 1,219 |
| No memory of committed tasks; every suspended call looks its task up | A task that this client committed with an unknown outcome is later reported as not applied. The simulation checks that too. | 15 | 23 |
| No groups: all queues share one | A failure suspends the key in another group, and `after` cannot name a task there. | 17 | 596 |
| No groups: each queue has its own | Order across the queues of a group | 0 | 1,727 |
| No call ID | Order, behind an old duplicate | 4 | 36 |

`CallOrder` was not tried, because the model has no restore. Its replacement would name the last confirmed task, and the owner cannot tell a lost task from an expired one.

The cause is the same in the first four rows. The check proves a chain of requests that are in flight together, in which each link has passed its own check. A failed task has no request, and whoever commits it
may ignore its predecessors. Two designs would move more to the owner, and were not built. An `after` with all failed tasks takes up to 10,000 row lookups per enqueue, and makes the outcome of every suspended call unknown during an outage.
A call that names itself in `after` would replace its own lookup, but with the same states in the client, and with the payload on the wire.

The new checks found one fault in both SDKs, at seed 21 in Java. If a repeated batch had a confirmed task after a failed one, and another task had failed later, the lookup of that later task could end first and
suspend the confirmed one, which failed the batch. All tasks of a repeated batch now count as possible duplicates. After that, 30,000 seeds pass each of the three checks.

## A predecessor at the end of its retention

A key's first task is named by its digest, so an old copy of it counts. If that copy expired between its successor's commit and its own, the task was created
again, behind the successor. It is now [judged by its first try](request-age.md), which precedes the successor's, and so is a duplicate.
