# One row for a young task

## Problem

A task that a worker gets in the commit of its enqueue wrote four rows: the task, its body, its ordering key and its lease's index entry. Its completion
deleted or replaced them a few milliseconds later. The owner encoded each of them, and each of three replicas logged, parsed and buffered it.

## Options

| Option | Result |
|---|---|
| One journal row per commit, folded into ordinary rows when a task outlives it | Not built. Every read and a takeover would have to merge the journal. |
| Cancel short-lived rows inside the store | Built as [young rows](young-rows.md). It saves neither the owner's encoding nor the log. |
| **One row per task, which its next change splits into the ordinary rows** | Chosen. It needs no change in either store. The rows stay pinned in the owner, so no read needs them, and a new owner splits them before it opens the shard. |

## Results

`peer-wide` on 12 cores of an idle machine, one run each with steps of a few seconds. Without combined rows and [key filters](key-filter.md), the highest step
was 230,000 tasks/s at 43 µs per task. With both it was 280,000 at 31 µs. **The two were not measured separately.**

## What went wrong

- The simulation found that a search missed combined tasks, because it scans the body table without the row cache. Every such reader now asks `CombinedTasks`.
  3,000 seeds passed afterwards.
- The first limit was one page of 1,024 combined tasks per shard. With 24 shards, that is 100 ms of 250,000 tasks/s, so a saturated cluster wrote ordinary rows
  just when it needed the cheap ones. It is now eight pages.
- `LoadModel` charged nothing for the new table, which doubled its capacity and made the tests of admission control meaningless until it was corrected.

## Tasks that wait

The limits of this section were [removed later](waiting-tasks.md).

The first version covered only a task that was leased in the commit of its enqueue, as the only task of its key. A successor wrote about 14 mutations and split its predecessor too,
and a ready task that missed its commit wrote 12. Both become common exactly when a cluster is busy, so a task cost more the nearer the cluster came to its limit.

| Option | Verdict |
|---|---|
| A second, small row for each change of state | Not built. It saves the body's second copy, but takes six mutations instead of five, and a takeover must merge two rows. |
| Split all tasks of an ordering key together | Not built. A busy key that is never idle would keep ordinary rows for good after one stall. |
| A marker row for a key that has both its own row and combined tasks | Not built. It would save a takeover one round trip, which reads the keys' rows, but adds a kind of row. |
| **Write the combined row again at each change up to the first lease. A key has a row only while it has a task that is not combined.** | Chosen. A successor writes five or six mutations. |

One rule replaced the special case for listings: `Operation.requireScan` splits the tasks of the range that it scans, and an index splits a task that leaves its window.
A task waits in this form only if its partition has leases, and for at most a second, so the fill of a backlog writes no body twice. Its memory comes from the row cache's budget.

**Wrong guess:** that a body of 1,024 bytes was small enough to write twice. A tester's script pauses the store for 18 s under 1,400 tasks/s of 1,000 bytes, on a link of 24 Mbit/s to the store.
With that limit, enqueues reached their timeout of 30 s in all 8 runs (6 to 8,035 of them), and the script failed in 4. With 512 bytes, none did in 3 runs. Before the change, 5 did in one of 4 runs. The machine was busy in all of them.

12 cores of an idle machine, the commit before and the change alone, one run each, in steps of 14 to 36 s of which half were measured:

| Load | Before | After |
|---|---|---|
| `peer` at 240,000 tasks/s | 142,000 completed, at 78 µs | **240,000, at 28 µs, with a p99 of 24 ms** |
| `peer` at 320,000 | 139,000 at 77 µs | 130,000 at 86 µs |
| `peer-wide` at 440,000 | 353,000 at 30 µs | 389,000 at 27 µs |
| `one-partition` at 70,000 | Held, at 47 µs | Held, at 49 µs |
| `one-partition` at 120,000 | 76,000 | 60,000 |

So the change raises the rate that `peer` holds, and does nothing for a lasting overload of few keys. There, each key's backlog is older than a second, and gets the ordinary rows after all.
**Wrong guess:** that one partition would gain. Its limit is the one owner thread, which was 87% busy at 65,000 tasks/s before the change.

The simulation's checker derives the implied rows by itself. Three planted defects failed it: an index that does not split (13 of 150 seeds), a scan that does not split (1 of 150), and a key that
loses its row too early (22 of the first 30).

A reviewer found two defects that the simulation did not. The new condition for a key's row dropped a pause of an earlier release, which has no index row, when the key's last task finished.
And a survey during a takeover recorded "no ready task" for an evicted partition whose combined rows were not yet split. Both have tests now.
