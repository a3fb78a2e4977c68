# The change feed, results, signals and corrections

## Problem

A payments team could not export what had happened, wait for an outcome or a webhook, or correct a blocked payload. The feed must be written in the commit of each
transition, have no gap, tell a reader exactly when it has missed an event, and cost nothing to a group that has none.

## The feed

| Question | Options | Choice |
|---|---|---|
| Where a shard finds the setting | In each queue's descriptor; one record per shard and group | The record. A group can have 500,000 queues and no index to them, so a `PATCH` costs one request per partition, and all queues of a partition start in one commit. The records sort into the range that a takeover scans anyway. |
| A position | The commit's sequence and a time; a consecutive offset | The offset. With a time, an idle reader's cursor expires although it has missed nothing, and a changed retention makes the test wrong. The offset costs a second row per commit and group. |
| A shorter retention | Apply it at once; let no row expire before an earlier one | The second. The first leaves a hole in the middle, at which every reader from the oldest event fails. |
| Expiry | Exact; in steps of an eighth of the retention | Steps. Otherwise the oldest events expire while a new reader processes its first page. |
| Reading many partitions | An equal share each; first a snapshot of the end offsets, kept in the cursor | The snapshot. A busy partition gets most of the page, and the partitions of a [split](splits.md) are ordered against fixed offsets, which a lagging reader does reach. |
| Waiting | One subrequest per reader and partition; one per gateway, partition and offset | The second. The subrequests of idle partitions would otherwise pile up with each page. |

### Cost

One thread ran a gateway, an owner and the in-memory store, with 30,000 tasks of 256 bytes in batches of 200. The counts are exact.

| Per task | Mutations without; with a feed | Bytes without; with a feed |
|---|---|---|
| One group of 8 partitions | 12.16; 12.40 | 1,078; 1,333 |
| 1,000 groups, each with a feed | 14.79; 20.23 | 1,193; 1,633 |

In a profile of the first case, with one reader, the feed's methods had 199 of 5,103 samples, over equally many runs with and without a feed. Of those 199, 34 wrote
events, and about half parsed and encoded them again at the gateway. The thread's CPU time was 25 to 29 µs per task without the feed and 29 to 48 µs with it, on a machine with
six times as many runnable threads as cores. The profile does not explain that difference.

Real processes ran `peak` at 6,000 tasks/s with 5,000 queues on that machine, alternately. One group took 522, 420 and 362 µs per task without a feed, and 410, 381 and 424 with
a consumed one. Separate groups took 319 and 399 without, and 387 and 437 with a feed on each and 100 readers. The noise exceeds the difference, so **the goal of at most 15% at the
full rate is not confirmed**. Many small groups with a feed each will probably miss it, because their commits share no row.

## Results

A waiting query leaves its operation, holds no row, and starts again when the task's finishing commit is confirmed or its time has passed. The wait is part of the request's deadline,
so a retry at the next owner waits only for the rest. The feed's waits use the same mechanism.

## Signals

A row of its own for early signals would need a flag in the task's record anyway, or every completion would have to look for that row. So signals are in the record, and bounded. That
ended the rule that a successor's record never changes: a signal replaces the task's pointers, because they can hold a copy of the record.

The first attempt decides between the signal and the timeout, and the record keeps that decision. All attempts share one idempotency key, so they must see the same input.

## Corrections

The idempotency key includes the number of corrections, not a unique ID. A restore can undo a correction whose attempt has paid. Repeating the correction must then yield the same key.
For the same reason, an unchanged payload keeps its key. The step also keeps its entry ID, or a running purge would spare it.

## Mistakes that the simulation found

- A `continued` event had the next step's number.
- A read without a wait reported the confirmed end offset. The store had applied a later commit, so the reader was wrongly told that it was up to date. Such a read now reports the decided offset after a commit.
- A wait of 500 ms ended after 467 ms, because the gateway knows the owner's clock only from a delayed frame. The gateway now repeats a query that ends early.
