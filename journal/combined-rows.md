# One row for a task that is leased at once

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
