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

## Results

All runs are of a sixth of `peak` on 6 cores of a busy host, where equal builds differ by a tenth or more. "Before" also lacks a few other changes of the same release, and "after" precedes the coverage of ranks and delays.

**Waiting.** The tasks of `peak` went to 1,000 even queues. With 18,000 tasks/s and 176 workers of 16 slots, a backlog grows slowly. The control has 16,700 tasks/s and 330 workers. The warm-up is 55 s.

| Build | Median wait | Server CPU per completed task (µs) | The control (µs) | Ratio |
|---|---|---|---|---|
| Before | 14 s, because the capacity fell | 252 | Not measured | |
| After | 3.8 s | 122 | 111 | 1.10 |
| After | 4.2 s | 130 | 117 | 1.12 |
| After, with 172 workers and a profiler | 7.4 s | 145 | 97 to 117 | 1.2 to 1.5 |
| After, with 161 workers | 9.5 s | 151 | 97 | 1.55 |
| After, at 6,000 tasks/s | 5.0 s | 386 | 299 | 1.29 |

The waiting runs enqueue 5 to 15% more tasks than they complete, which their figures include. What remains is the lease's own commit, 4 to 6 µs of the collector, and about 15 µs in the store once a row outlives its write buffers and reaches RocksDB.

**Long leases.** A sixth of `peak-slow` cost 264 µs per task before and 214 after, in one run each.

**Takeovers.** One of two brokers with 1,024 shards was killed. No lease of `peak-slow` expired.

| Load | Longest wait before (s) | After (s) |
|---|---|---|
| `peak` at 12,000 tasks/s | 1.7, 2.2 | 2.4, 1.6 |
| `peak-slow` at 9,000 tasks/s | 4.5 | 2.4 |

So `peak`, which has few leases, shows no difference. The case that had regressed, with small heaps and a round trip of 60 ms, was not measured again.

## What went wrong

- A model of PostgreSQL's checkpoints stopped collapsing, only because it did not charge combined rows. It now does, and collapses as before.
- Once ranked tasks were combined, a scan that `RoundGaps` starts within a transition could split tasks and seal the batch, and so commit half of that transition. Seed 351 found it after 240 others had passed. Such a scan now starts after the outer operation.
