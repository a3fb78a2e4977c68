# Deciding an enqueue without a read

## Problem

Every enqueue waited for a store read of its task key and its ordering key, one read per batch. At a high rate that took about 2 µs per task in
the owner, whose objects left the processor's cache during the wait, 2.5 µs in the store's leader, and one round trip. One slow row also delayed all
later enqueues of its shard. A false "absent" would duplicate a payment or reorder a key.

## Design

An owner cannot scan the rows of tasks or ordering keys, and a shard can have a billion of them. Two filters per shard cover them.

| | `RetiredKeyFilter` | `UnloadedRowFilter` |
|---|---|---|
| Rows | Completed and cancelled tasks | Other tasks and ordering keys, while they are not in memory |
| Added | When the row is encoded | When the row is evicted. Without a backlog, the filter is empty. |
| Loaded from | `RetiredKeyLog`: 5 bytes per task, written by the commit that retires it | The indexes of the task states, and a new index of paused keys |
| Loaded again | When it is full, or half of its keys have expired | When its false positives have cost as many reads as a load |

Both set four bits of one 64-bit word, so a probe is one cache miss, and the probes of 32 calls overlap.

Why no answer is wrong:

- **Uncertain and late writes.** The filters describe the decided state, and the log's rows are in the same commit as the task's row. A resend is unchanged, and a late copy is fenced.
- **Takeovers.** Filters belong to a tenure. A fenced owner can be wrong, but each answer still waits for a commit, which fails.
- **Restores, recoveries and moves** keep a prefix of a shard's commits, with all tables. The log's keys contain the tenure's epoch, so no later owner overwrites a row.
- **Steps, scheduled tasks, redrives and repairs** need no case of their own. The hooks are in `TaskRow` and `KeyRow`, which write every such row.
- **A load races with changes.** It starts to record them, waits for one commit, and then scans.
- **Data of 0.4.1** has no log and no index of paused keys. Only ordering groups that are created in row format 4 use the filters, and earlier brokers refuse that format.

The in-memory and simulated stores look up every row whose read was skipped.

## Options that were not built

- **Immutable filter segments as rows.** They would load at 1.25 bytes per key instead of 5, but a probe would visit every segment, and their false positives add up. A segment can also not be resized.
  Hashes give one filter of any size, and the same code serves a takeover, growth and expiry.
- **Hashes written at the enqueue.** A task's expiry is unknown until it ends, so one blocked task would keep its whole row of hashes forever.
- **A scannable row per ordering key** costs a put and a delete per task on three replicas, which is most of the gain.
- **Listing the keys in the store.** It would cover the groups of 0.4.1, but needs a new operation in both stores, and reads about 75 bytes per key at every takeover.

## Failures

- Admission control took the lowest latency of reads as the store's distance. Without reads that value was stale, and the throughput collapsed when round trips rose to seconds.
  An owner now still reads four absent rows per second and store group, for which nothing waits.
- A load first requested a commit of its own. That empty commit was a further request to a store that was already not answering, so a load now waits for the next one.
