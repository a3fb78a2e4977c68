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
same call ID passes anyway.

The owner does not wait for a missing predecessor. A stream delivers a key's requests in order unless one is refused or rerouted, and
a waiting request would hold admission capacity exactly under overload.

A finished task's row has no ordering key. Without a digest, a finished task of another key in the same partition therefore counts.
