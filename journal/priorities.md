# Priorities

## Problem

A worker of two queues gave refunds half of its leases, or 4% under one prefix with 20 bulk queues. With workers of their own, a refund behind its account's bulk task still waited 5.1 s.

## Options

The rejected options were not built.

| Option | Decision |
|---|---|
| Strict priority | Rejected: it starves the lower queues, and with them every urgent task whose predecessor is there. |
| One round-robin per priority, with weights | Rejected: missed turns, slow groups and evicted queues would each need to know the levels. |
| The existing round-robin stays. If its next choice is outranked, the highest priority goes first seven times in eight | Chosen. Without priorities, or with equal ones, nothing changes. The same rule picks the owner at a gateway, the partition at an owner, and the task in a partition. |
| A key's row stores only the highest priority of its successors | Rejected: once that successor has run or is cancelled, the next value needs a scan of all of them. |
| A key's row counts its successors per priority | Chosen. It is exact, and absent without priorities. |
| Negative priorities | Rejected: a successor with the default priority would then have to read its predecessor, so a plain enqueue would pay. |

## Design

- A backlog asks for admission before its leases, and so misses its turn at first. The other queues would get every credit that is not held for it. So lower priorities wait with it, for at most 20 ms per miss.
- A task that inherits moves to an index of its own, ordered by priority. Its partition's record has that index's first position, so a new owner knows the partition's priority without a read.
- An announcement carries the owner's highest priority. A rise is announced again, because a busy gateway rarely pulls from an owner of low priority.

## Result

20 polling workers of two backlogged queues with 16 partitions each, on 3 brokers: 1,000 leases went to the higher priority and 183 to the lower, in 5 s.

## One share, not two

With several partitions, a polling worker gave the lower priority 21 to 22%. An owner with only lower priorities got an eighth of the gateway's pulls, and each owner with both gave away an eighth of the rest.
Halving both shares would have been wrong where each owner has one priority, so an announcement now says whether its owner also has lower ones. While some owner has only those, the gateway alone counts the turns, and each pull says
whose turn it is. In the simulation, with 4 partitions per queue on 3 brokers, the lower priority's part of 200 leases fell from 37 to 24 for polls, and from 35 to 24 for a stream. With 1, 2 or 12 partitions it stayed at 20 to 28.

## A low priority with a limit

`chaos` passed with priorities or with limits on leased tasks, and [failed with both](concurrency-limits.md#the-runs-of-chaos). Three rules changed together (76e4acc6):

| Change | Its own gain |
|---|---|
| Lower priorities no longer wait while a higher one awaits a permit | Not measured alone. |
| A turn of the lower priorities counts only if it leases a task | With the first, a limited queue beside a busy worker got 9 instead of 8 leases, and still none under a shared limit. |
| A limited partition of a lower priority holds a credit from its first miss on | Under a shared limit, that queue got 3 leases instead of none. Its permit needs three round trips, and had expired before each next turn. |

Two seeds of `chaos` that had failed then passed, and six still failed on saturated CPUs. **Wrong guess:** that the wait for a higher priority's permit was the main cause. In a simulation of four limited queues beside one of low priority, it cost that queue at most 7%.

## Each share has its own rotation

The rule above left the highest priority in the regular order, where its turns were not counted and moved the others. So the lower share shrank with the number of urgent partitions, and an owner with both kinds
[never got a lower turn](bugs/dispatch/low-priority-starves-beside-high.md). Now, while priorities differ, every turn is counted, the highest priority is served only from its own rotation, and the regular order skips it.

| Option | Decision |
|---|---|
| Serve the highest priority from the regular order whenever it is first there, to keep the preference for local owners | Rejected by reasoning: an owner with both kinds moves to the end at each lower turn, so with many other owners its urgent tasks would never be first. |
| Count a lease of a missed turn when it happens | Rejected by reasoning: all lower partitions miss in a row before the first is counted, and then get their leases in a burst. |
| Count a turn when it becomes owed | Chosen. |

With an exact eighth, a new worker at the lower queue's owner gave that queue 32 of 200 leases, because its first 8 credits were gone before the other owner's announcement arrived. A priority that appears therefore starts with two rounds.

`PriorityModelTest` compares random layouts with the shares. Its bound for a single queue is loose, because the turns go to owners first.
