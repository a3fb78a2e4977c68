# Recovery of moved shards

## Problem

The [first repair](shard-moves.md#recovery) took the highest slot of a shard for its latest state, and dropped all others. That holds only while a shard has one history, and every recovery
starts another. Testers (models) lost tasks of intact sets in three ways: an empty slot that an overlapping recovery had left, the initial slots of an added set, and a copy from a history
that an earlier recovery had abandoned. The options below were compared by reasoning, and the chosen ones were checked by a simulation.

## Proof of descent

| Option | Why not |
|---|---|
| Order states by epoch instead of slot | An empty slot with a marker has the highest epoch |
| Follow the seals and import rows from slot to slot | The loss removes links. A shard that went from a to b to c has no path left once a returns to the time before, because b has dropped its rows |
| Refuse whenever two slots have rows | Every recovery during a move would need the operator |
| **Store with each marker the last included commit of every earlier history** | Chosen. Hand-overs order the commits within one history, and moves copy the row |

This is a version vector, with the epochs of the markers as its keys. A slot is dropped only if the survivor's vector covers its own. A marker that no broker has served adds no entry,
so a repeated or stale repair creates no new history, and an empty slot is covered by every other. A version has no epoch, because a freeze raises that without changing a row.

Markers of 0.5.0 and of restores have no vector. They count as histories of unknown origin, which can keep a slot needlessly but never drop one.

If no vector covers all others, no rule can merge them. The repair decides alone only where an earlier decision exists: against a slot that it has kept before, an unnamed and unserved copy of 0.5.0,
and an earlier history in the set whose loss the operator is accepting. The loser is sealed and listed, with its rows. In every other case the command fails, and `--discard-slots` finishes it.

## Shards without a complete state

A move drops its source once the target is complete on a majority of the target's set. If that set then returns to an earlier time, no slot has the shard's rows, and only a backup does.
Keeping sources for a while would cover only copies that are younger than that while, and would free no disk in that time, which is what a move is often for.
A partial copy is dropped too. It has never served, and its index rows name tasks that it lacks, so no broker could open it.

Likewise, if set 0 returns to a time before a set's removal and that set's disks are gone, the moved rows are in neither place. No command can bring them back.

## Outcomes that a split group has lost

An ancestor [cancels](splits.md) a revived task whose key has moved on, although a caller may have seen it completed. Take two executions: in the lost commits, a worker completes the task in one, and an operator cancels it in the other.
The later partition gets the same rows in both, so the same rows survive, and either final state is wrong in one of them. Running the task again would follow its successors.
Copying each outcome to the later partition before the key moves would help only until that partition's set loses it too, and would put the results of all keys on the path of a split.
So the state is `cancelled`, which claims no effect and no result, and its reason says that the outcome was lost.

## One recovery at a time

| Option | Why not |
|---|---|
| The later command always takes over, as between two changes of the sets | Two supervised commands would stop each other in turn, and neither would finish |
| A lock that only its holder releases | A killed command would need an operator's override |
| **A lease in the layout's row, which the holder renews twice a second** | Chosen. The timeout of 3 s affects only who runs |

Safety rests on the conditional writes. A holder that has been replaced cannot publish, its drops name the epoch that it saw, and its remaining writes add only slots that the vectors cover.
A drop that the store refuses repeats the repair. A copy is dropped by the protocol that cancels a move, because a stalled command may be about to seal its source.

A repair raises the layout's version to the clock, so a layout of an abandoned history no longer outranks it. A commit's epoch is at least its version, which fences a late commit of a lost layout.
The jump has a price: the layout of a set that the operator forgot would never be read again. So a set in `--other-sets` joins the layout unless its own copy says that it was leaving.

## The replay

A queue's partitions can be in every set, so a replay must pause all of them.

| Option | Why not |
|---|---|
| Mark the shards of all sets | Handlers of intact shards would lose their receipts |
| Let the recovered shards' owners ask the catalog | Intact partitions would run until some request synchronized them, and a late shard could restart a replay that had ended |
| **The command pauses the rows of all shards, and marks only those of its set** | Chosen. It is the code that PostgreSQL already used |

Initial sets did not know each other. The first broker now stores their addresses with the binding, so the command needs no option unless the set [has new addresses](bugs/store-recovery/copies-change-original.md). An intact catalog reconciles when it finds its record restored.
A `--single-replica` node at first started no replay, so that moving a development directory would pause nothing. That [let tasks overtake lost ones](bugs/store-recovery/single-replica-starts-no-replay.md).

## Costs

Every recovery needs `backup resume`, and the other initial sets must answer. A takeover of the catalog's shard reads one more row. A recovery after a killed one waits 3 s.

## Tests

`LayoutRepairSimulationTest` runs the repair and the rebalancer on threads that take turns by seed. Sets return to any of their copies, and commands overlap, stall and die at any request.
It requires that an intact set's confirmed rows keep serving, that no complete slot's rows vanish, and that no epoch repeats.

The first marker took two requests, to notice a commit between them. A test that killed the repair one step later each time never ended: every kill fell between the two, and used up a slot.
