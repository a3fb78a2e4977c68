# Fairness keys

## Problem

One merchant's 200,000 payouts made the other merchants of that queue wait 23 s at the median, because a partition leases in the order of task IDs.
Turns must also hold for a backlog on disk and after a takeover, with memory that does not depend on the number of keys.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| An index by key, and a cursor that visits the keys in turn | Exact, but each turn of a key that is not in memory is a scan, and it needs a second kind of paging with its own races against uncommitted changes. |
| A round per task, assigned at the enqueue | A batch that is delayed until midnight gets rounds that have passed by then, and so runs ahead of everybody. |
| A round per task, with a stored row per key for its last round | Exact, but every transition to `ready` may have to wait for a read, and each commit writes a row per active key. |
| A count-min sketch of the last rounds | It overestimates, so a small merchant that collides with a batch waits behind that batch. |
| A round per task, assigned when it becomes ready, with the last rounds in a bounded cache | Chosen. The order is in the index rows, so the existing paging serves it. Forgetting a key underestimates, which costs the others one task per round. |

## Design

- A ranked task has a second index row. The index by task ID stays complete, so listings, purges, ages and recovery are unchanged.
- A new key joins the next round. In the current one, a stream of new keys would keep that round from ending, and starve every batch.
- A key is removed from the cache with its last task, so the cache is nearly empty while workers keep up.
- The partition's record has the key with the latest round. So a batch that is still being enqueued keeps its position through a takeover.
