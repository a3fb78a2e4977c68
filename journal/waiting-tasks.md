# Tasks that wait keep their combined rows

## Problem

A task wrote 4 mutations if it was [combined](combined-rows.md), and 12 to 14 otherwise. A task with ordinary rows also leaves memory, so its lease and its completion read the store.
These tasks got ordinary rows:

| Cause | Who |
|---|---|
| It waited in a partition without a lease | A task of a cold queue that missed a credit by one commit |
| It waited with a body over 512 bytes | A tenth of the waiting tasks of `peak` |
| It waited for a second | Every task behind a backlog of a second |
| It lay beyond its index's window of 2,048 entries, or behind any stored entry | Every task of a queue, until that queue's backlog had drained completely |
| It had a fairness rank or a delay | Every waiting task of a queue with fairness keys |
| Its lease was extended, or was older than a second in a shard with over 1,024 | The leases of the busy queues of `peak-slow` |

The third and fourth sustain themselves: a backlog lowers the capacity that should drain it. A takeover also converted every combined row before the shard served.

## Options

| Option | Verdict |
|---|---|
| Make the combined row the ready index, with a stub for the task key and a row for the ordering key | Not built. It needs no memory, but takes 7 mutations and a read per task, and changes every reader. |
| Serve first, and convert in the background | Still impossible: no enqueue can rule out a duplicate before all combined rows are read. But reading them is all that it takes. |
| A larger window | Not enough. One stored entry before a task would still make it ordinary, and so would every takeover. |
| **Keep the tasks in memory, let an index merge them with its stored entries, and let the next owner adopt them** | Chosen |

- `PagedIndex` keeps the entries of combined tasks beyond its cursor in a second sorted array. If no stored entry follows the cursor, the window refills without a read.
- Waiting tasks borrow the memory that leases leave free, and return it within a second. Each of them is about to become a lease anyway.
- A partition whose first ready task is older than 10 s gets ordinary rows at once, so a lasting backlog writes no task twice. So does the fill of a backlog with large bodies.
- A takeover reads the combined rows and their ordering keys, and writes nothing. From the first page that exceeds a budget on, it converts as before. So does a shard that is reconciled after a loss of data.
- The loader's reservation follows the rows of the page. It was at least 640 KiB per shard, which let only 100 shards load at a time.

**Cost:** a shard can have 65,536 combined rows instead of 8,192, and reads them all before it serves. A retry, a later step, a task with `runAt` and one with a body over 2,560 bytes still have ordinary rows.
