# Turns by age

## Problem

Owners rotated over selectors and partitions, and gateways over owners. A rotation serves light queues in full, so the busiest queue bore the backlog of a stall. It also gave an owner with
15 backlogs as many pulls as an owner with one. A partition that missed its turn went to the end, where its permit expired before the next turn.

## Options

| Option | Decision |
|---|---|
| Always the oldest task | Rejected by reasoning: one batch would delay every other queue by its whole length. |
| Weights by the length of the backlog, or by the rate of arrivals | Rejected by reasoning, for the same cause. |
| A virtual clock per partition, which advances at its usual rate | Not built. It separates a stall from a batch best, but a new owner has no history, and a takeover is the most common stall. |
| Alternate between the rotation and the oldest task | Chosen. It needs no history. A lease by age also moves the partition to the end of the rotation, so one live queue beside one batch still gets half. |

Tasks count as old only from 0.1 to 20 s, and only if they became ready after the selector was created. The lower bound keeps partitions that keep up out of the second order. Without the upper ones,
the older of several standing backlogs would get half of all leases until it is empty.

The first version changed the rule only at a lease. A limited partition leases in a missed turn, which is not by age, so every regular turn went by age, and `NoStarvedQueue` failed 3 of 200 seeds.
The rule now changes whenever a turn counts.

`TurnOrder` is sorted by priority and by the time of the last lease. That replaced three rotations per selector and subscription, and the search for a lower priority.

## Between owners

An announcement has the mean wait of the owner's recent turns, which for standing backlogs is its number of partitions divided by its rate of leases. Equal waits therefore mean equal shares per partition.

| Step | Result in the simulation |
|---|---|
| Every second pull goes to an owner whose mean exceeds the next owner's by a quarter and 10 ms | An owner with many backlogs, and one with a slow worker, got their shares. **Two tests of limited queues failed:** an owner that has leased nothing announced no wait, and so lost pulls. A shared limit's queue fell from 3 leases to 1. |
| A partition without a permit keeps its position, and the announcement covers the wait of the next partition too | Those tests passed again. A queue with 2 permits for 6 partitions now keeps up as well. |
| No margin between owners that cost the same number of hops | Three brokers with 9, 9 and 6 partitions got 58, 55 and 37 of 150 leases, instead of 67, 49 and 34. |
| The wait for a turn and the age of the tasks are announced separately | With one number for both, `NoStarvedQueue` failed 2 of 1,000 seeds, and now none: batches of equal age stay equally old however they are served, so a gateway kept giving seven pulls in eight to its own broker. |

**Wrong guess:** that the time since a gateway's last pull could stand for the wait. Another broker's owner is mostly served by its own workers, so it would always look neglected, and half of all pulls would cross brokers.
That was rejected by reasoning.

The credits that wait for a [missed turn](../docs/dispatch.md#missed-turns) remain. A position does not help if the permit expires before the next credit arrives.
With one held credit per pull, two rate-limited queues each got only 1 of 16 tasks of a worker that polls for 8, so a pull now keeps a credit for each.

## Cost

In a sixth of `peak` on 6 cores of a busy host, at 12,000 tasks/s, the owner's dispatch took 3.5 µs per task before, and 4.3 µs with the first version (one profile each, of about 200 samples).
It was back at 3.3 µs once a task skipped the empty sets of announcements and loading partitions. The only subscription of a selector now also stays active, which was not measured.
