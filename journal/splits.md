# More partitions for a live group

## Problem

A group kept its partition count for ever, the default is one, and a partition has one owner thread. Its rows cannot be moved by key: those of finished tasks
are keyed by digests, cannot be scanned, and no longer have their ordering key.

## Design

The count is multiplied, so all keys of a new partition come from the same **ancestors.** No row moves.

1. The catalog commits the new count. That is the only step that must happen. Queues copy it when an owner refuses their route, and ancestors learn it from the request or from any descriptor.
2. An ancestor scans its scheduled tasks and dead letters, which reserve their keys. From then on, a leaving key without a `KeyRow` never gets one again.
3. A request that can create rows visits the key's partitions oldest first. Each serves it or passes it on, after a commit, with its duplicates, open windows, predecessors and highest task ID.
4. An ancestor publishes a summary: Bloom filters of its ordering keys and unretired tasks, and a position in its log of retired keys. With those, a new partition skips step 3 for about 99% of the enqueues.

An ancestor that knows nothing of the split, or has not finished its scan, serves every request, which is slow and correct. So there is no state of a split to resume or roll back.

A summary of any age is safe, because the ancestor creates nothing for a key that it did not have then. It is taken from memory within one commit, so it needs no index and races with no scan.
Passed requests cause the next summary, and referrals its load, so an idle group does nothing. The log position stops advancing once no leaving key retires, and the filter ends with those rows' retention.

## Options

| Option | Why not |
|---|---|
| The new partition reads the ancestor's rows from the store | The store lacks the rows of combined tasks, and a window's end depends on the ancestor's clock and purges. The owner has that logic, and its own filters. It also costs a read per task for the whole retention. |
| The new partition accepts a key at once, and holds it until the ancestor has drained it | It would spread a backlog's keys at once, but a scheduled task or a redrive would have to join an order in another shard. |
| An index of the keys that remain, for the new partitions to scan | A row per unfinished task, a backfill of the whole backlog, and races between two tables. |
| Rewriting all descriptors in the split's commit | It limits a group to about 1,000 queues, and the catalog's reconciliation would have to repeat it. |
| Splitting a saturated group automatically | A read of a keyed task then needs its ordering key, and deduplication IDs lose their scope. That must not happen without the user, so an alert names the command. |

## Cost for a group that is never split

An enqueue has three more comparisons, a frame records one sample for the alert, and a takeover scans one empty table beside its other reads. An enqueue with a deduplication ID logs 5 more bytes, because a later split
must find its window. The first version read the group's row in every look-up of a queue; only repairs and reads without partitions do now.

## Checks

`verification/model/partition_split.pml` has one key, two splits, two gateways and a feed reader: 1.4 million states without a violation, and eleven defects that each violate it.
The model first had no second split at the same ancestor, and the first implementation had that defect: it reset its reservations, and served keys that had left. It was found by reading, and is now `RESET_AT_NEXT_SPLIT`.
The model has no deduplication windows, pauses or loss of data.

2,000 simulation seeds with splits passed. Planted defects, in up to 250 such seeds, each run ending at its second failure:

| Defect | Seeds run |
|---|---|
| The filter lacks the retired keys | 26 |
| No reservations, or no scan for them | 31 |
| The filter lacks the ordering keys | 32 |
| The feed delivers generations in any order | 108 |
| The log position is never renewed | 117 |
| A summary raises no task ID | 118 |
| A pass does not wait for its commit | One failure in 250 |
| An open window is not passed on; a second split resets the reservations | No failure. `SplitTest` has a case for each. |

## Measurements

`bin/benchmark workloads/split.json`: 1 to 16 partitions under 20,000 tasks/s, with 700,000 retained tasks. Three brokers, three replicas and the generator shared 14 vCPUs **with other builds and tests.**
No run had a violation or a failed enqueue.

| Load average of the machine | Longest dispatch | Longest enqueue | Busiest partition in the 2nd second (6.25% is even) | Filter pages |
|---|---|---|---|---|
| 20 | 606 ms | 977 ms | 7.3% | 32 segments |
| 80 | 2,202 ms | 2,333 ms | 9.3% | 32 |
| 100 | 3,056 ms | 2,910 ms | 11.0% | 200 |
| 80 | 1,126 ms | 1,844 ms | 8.8% | 200 |

So the load spreads within seconds, but **the goal of no wait over 1 s held only in the quietest run.** In that run, 12,000 enqueues visited the ancestor at the split, and afterwards 0.35% of them, of which 0.1% were repeats.
The delay is probably that of those first enqueues, which take four requests each through code that is not compiled yet, and of two brokers that had been idle. That is not profiled. Larger pages cut the filter's load from about 22 pages to 4, but the noise hides any gain.

Later runs had CPUs of their own, and no violation or failed enqueue either:

| vCPUs | Longest dispatch | Longest enqueue | Busiest partition in the 2nd second |
|---|---|---|---|
| 32, on an idle machine | 158 ms | 159 ms | Not recorded |
| 10 | 1,408 ms | 1,924 ms | 7.4% |
| 10 | 2,092 ms | 2,931 ms | 8.7% |

On 10 vCPUs, the second after the split completed 7,100 to 7,800 tasks, and the backlog took two or three more seconds. The goal therefore needs spare CPUs.

Not measured: a saturated ancestor, a large retention, and a group of 0.4.1, whose enqueues always visit the ancestor.

## After a loss of data

An ancestor can lose the commits that made a key idle, while the new partition keeps the key's later tasks. At first the revived tasks then ran beside their successors, and a batch that the
ancestor served could duplicate one of those. Both come from one broken invariant: an ancestor has no row of a key that a later partition has served. `MovedKeyReconciler` restores it before the shard opens.

| Option | Result |
|---|---|
| The new partition waits until the revived task has run | It has not lost anything, so it does not know. The task would also run after successors that have finished. |
| Block the revived task for an operator | The key stays in two partitions, so batches still duplicate, and a retry runs out of order. |
| Cancel it, if a later partition has a trace of the key (chosen) | The trace proves that the task had finished. Its state can be `CANCELLED` although it had completed, as in a deleted queue. |

The cost is a read and a scan of another shard for each leaving key with a task, also after a restore, where nothing is found. With 22,000 keys in 8 partitions, a whole `cluster up --restore` took 14 s on a busy machine, and cancelled nothing; the share of this step is not measured.
Without the step, 8 of the 40 seeds of `RandomSplitLossTest` fail. A key whose history has expired leaves no trace, and no task or task key to conflict with.

A pause from before 0.5.0 has no index row and names no group, so that step missed it, and a batch then duplicated a task of the new partition.

| Option | Result |
|---|---|
| Scan the key rows | Neither store can scan that table. |
| Migrate such pauses before a split | They cannot be listed, and the loss can undo the migration too. |
| Check the pause at its key's first request after a loss (chosen) | Each request for a key of such a group visits the ancestor, so none passes unchecked. `LegacyPauseCheck` ends the pause or indexes it, once per key. |

Reading for this also showed that a key row took its index row for granted whenever it was paused, so pausing such a key again did not index it either.

## Searches

A search visits a group through its queues, and a queue that has been idle since the split has no new partitions, so it missed moved keys. An ancestor now names the key's later
partitions, and the gateway probes them if no shard has found the key. Making the queues adopt the split would have turned a search by prefix into any number of writes.

## What remains

- An ancestor keeps its row of about 100 bytes after the group is deleted.
