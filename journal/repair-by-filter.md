# A repair by filter that meets its own effects

## Problem

A repair by filter reads the state index in task ID order, one page at a time, and its repairs add entries ahead of its cursor. Reading the code
suggested two consequences, and `RepairTest` reproduced both:

- Cancelling the `ready` tasks of 3 keys with `releaseSuccessors`, in pages of 2, cancelled all 9 tasks. The dry run had listed 3.
- Redriving tasks that were dead-lettered again between pages never ended, because each redrive gives a higher ID.

The earlier tests used one page or a paused queue. The simulated operator sent only first pages.

## Options

| Option | Verdict |
|---|---|
| Scan in descending order, so that every effect lies behind the cursor | The simplest rule, but neither store scans backward |
| Stop at the read watermark of the first page | Ends the redrive. A released successor has an older ID, so it is still cancelled |
| Compare the times of history events with the start of the repair | Owners' wall clocks differ, and a promotion writes no event |
| Use task IDs as a logical clock | Chosen |

The first scan of a partition allocates an unused task ID, which the page token carries. Later scans end at it. A cancellation that releases a
key stores another unused ID in the key's row, and a scan omits the tasks of keys with a higher one. IDs increase across owners and restores. The
mark is on the key, not on the successor, because workers may complete that successor before the next page. A completion does not write it.

The simulated operator now follows every page, and `ChangesApplyOnce` checks both rules. Without the fix, 6 of 2,000 seeds fail. With it, 1 of 6,000 still
failed: a filter with an ordering key pages through that key's successors instead of the state index. That filter now ends after one page unless its state is `waiting`.
