# Shard moves

## Problem

A store's replica sets were fixed by arithmetic, so growth meant a backup and a restore. Every node of a set has every group, so the unit that moves is the shard.
[The shard stream](shard-stream.md) copies one. What remained was the hand-over, and telling everybody. The options were compared by reasoning, and checked by models.

## The commit point

| Option | Why not |
|---|---|
| Change a map in set 0 | A broker with an old map commits to the source, and nothing fences it |
| A transaction over source, target and map | It blocks when its coordinator dies |
| **Seal the source's lease** | Chosen. The store that accepts the writes also ends them, by the compare-and-set that it has. Before the seal the source can resume, and after it the target is complete. |

A seal, a freeze and a drop are acquisitions under reserved names, so no wire or disk format changed. A drop sets the shard time to the expiry of rows that never expire. The sweeper and the archive's
deletion of expired files then needed no change. Only a file that mixes dropped and live shards needs a new job.

A cancellation was not in the first design. Dropping a copy is unsafe while another command has frozen the source and is about to seal it, so it replaces that freeze first.
`shard_move.pml` finds the loss without that step.

## Slots

Each copy has a new slot, because late writes and archived rows still name the old one. The slot is the shard plus a multiple of the shard count. Any slot then tells its shard, and the later of two
locations is the higher one, without a generation in seals, layouts and rows. The price is a limit of 63 moves per shard. Slots that count per group would only triple that for set 0.

The index of a removed set is reused, so that indexes stay small. A stale broker can therefore look for a slot in the wrong set. It finds that unused, and never acquires an unused slot of a moved shard.

## How brokers learn the layout

Placement prefers the brokers near a shard's group, and brokers with equal views must agree on it. If each polled the layout, they would take shards from each other between polls.
So the membership's leader reads the layout from its own state, and a new layout is a new view. A command publishes its finished moves four times a second, to bound the views.
An acquisition follows seals by itself, so a shard does not wait for the publication, or for a command that has died.

The owner thread of a shard was its number divided by the group count. Adding a set would have moved nearly every shard to another thread at once, so the divisor is the initial count.

## Continuous backups

| Option | Why not |
|---|---|
| Copy a moved shard's rows again | No cut is possible until each copy ends, which is most of the time during a change |
| Follow every slot of every group | It reads all copied rows, must order two logs, and misses the start of a new set |
| **A last commit at the source, in the seal's request** | Chosen. It has the target's lease and an earlier position of its log. The follower meets it after the source's other commits, and it costs the move no round trip. |

## Recovery

`store recover` can undo a seal, a copy or a change of the layout, each independently. Repairing each case was replaced by one rule: probe all 65,535 slots of every group, and take the highest one
that the layout or a seal names, or that a broker has used. Every set keeps a copy of the layout, since set 0 may forget that the others exist. If all copies are lost too, only the operator knows, hence `--other-sets`.

That rule first emptied a shard whose highest slot was incomplete, and then dropped an earlier complete copy, as when both sets of a move return to a time before it.
Brokers merge locations by the higher slot, so the layout cannot point back. The repair instead moves the latest complete copy to a new slot, with the ordinary mover. That still emptied a shard whose only copy was a sealed source.
A test that returned the target to each of its earlier states found two more losses: a target that was complete but behind its sealed source won, and so did a source that was behind its copy.
The slot number was the wrong order. The repair now orders *states*, by the slot, epoch and sequence at which they were committed, and takes the latest one that any slot has in full.
The shard stream already read sealed slots; only the importer refused them. A partial copy is still dropped, since its rows contradict each other.

The first partition of a queue in each store group holds its labels. Moves change which partitions share a group, so a recovery now reads all of them.

## What the checks found

The simulation runs the product's command on threads that take turns with the scheduler. The wrong variants wrap its store, so the product has no switch for them.
With uniform delays, retrying the seal with a newer epoch first failed at seed 208. With a fifth of the seals delayed by 0.3 to 2 s, each variant fails within nine seeds.

| Wrong variant | Spin: states until the violation | Simulation: first failing seed |
|---|---|---|
| No seal | 40 | 7 |
| No epoch floor | 6,214 | 1 |
| Take a target that a broker has used | 544 | 9 |
| Publish before the seal | 3,827 | 1 |
| Retry the seal with a newer epoch | 4,084 | 7 |
| Copy rows that are older than the applied commits | 64,921 | 3 |

The first run of the manual's procedure, with 24 nodes on starved CPUs, found what the simulation had not: two brokers looped for ever. The dispatcher keeps the partitions of slow groups
in sets of their own, and looked a partition's group up in the layout. When a publication changed that under a running tenure, it removed the partition from the wrong set. It now asks the tenure, whose location is constant.

In the first `chaos` runs, a fifth of the writes timed out after a second. A plan then needed minutes for its 512 probes, and freezes expired. The probes and drops are now one request per group, and a command resends a small write after 50 ms.

## Measurements

The goal was 2 million rows/s with 50 million retained tasks under `reference`, a p99 of 50 ms, and no wait over 1 s. **The rate is missed about tenfold, and the latencies are not shown.**
Each row is one run of `bin/growth-benchmark`. The rates count only the loaded rows.

| Loaded tasks | Tasks/s | vCPUs | Rows/s: add; remove | Dispatch p99 | Longest wait: add; remove |
|---|---|---|---|---|---|
| 4 million | 500 | 8, shared with other work | 224,000; 345,000 | 72 ms | 535; 102 ms |
| 10 million | 8,000 | 10, saturated | 205,000; 235,000 | 684 ms | 2,847; 466 ms |
| 50 million | 30,000 | 32, which waited for their host for 5 cores | Stopped by a timeout about 200 s after the first change began, so below 500,000 | No report | No report |

The two runs that ended had no violation and no failed enqueue. The third left no logs, so it does not distinguish a slow copy from a stuck one.

In the second run, 28 of 36 stack samples of the command's threads were in the pause of the source's [throttle](shard-stream.md#the-throttle). It compares a commit with the fastest recent one,
and reaches its longest pause once about an eighth of them are 10 ms slower. A busy machine meets that without any copy. A baseline of commits during the pauses would tell the two apart, and was not tried.
Without the throttle, the goal would still be near the limit: a leader's export thread took about 1.2 µs per row, and a set has three. Rows must travel as the archive's blocks for a week of task keys.

The manual's procedure ran twice as written, with 24 processes and TLS on one overloaded machine, and with the unit's command line instead of systemd. Without load, the 768 moves took 34 s, and 50 s back.
Under 300 tasks/s they took 56 and 105 s, and the history was correct. A store of 0.4.1 with 500,000 tasks was upgraded, and then got a second set and a split and lost that set again, under the same load.
Its 5,000 earlier tasks stayed duplicates after each change of the sets.
