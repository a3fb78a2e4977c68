# The age of held tasks

**Problem.** A refund waited behind a task that its handler had released for a day, and every age metric was 0. The only age was that of the
next ready task of an unpaused queue, so a paused key or queue was invisible too. An independent tester (a model) found this.

**Options.** None was benchmarked.

| Option | Verdict |
|---|---|
| An index of waiting tasks in memory, like that of the ready ones | Two more index operations for each successor, on the path of every busy key |
| The time since a partition's count of waiting tasks was last 0 | Wrong for a busy partition, and lost at a change of owner |
| The time since a survey first saw the same waiting task | Needs surveys without scrapes, and is lost at a change of owner |
| Read the first row of the stored index of waiting tasks, and that task's record | Chosen: no work per task, no new stored field, and right for old data and after a takeover |

**Design.** After a survey, `WaitingAgeReader` makes two reads for each partition with waiting tasks, evicted ones included, for at most 64
partitions per 250 ms. The survey waits up to 250 ms for the first batch. A result is not extrapolated, because the task may have run since.
A paused queue needs no read: its ready age counts as held.

A scan begins at the previous result, to skip tombstones. The pause of a key can put a lower ID into the index, so each partition is scanned from
the start once a minute. A scheduled task was enqueued long before it joined its key, so it gets the shard time of that moment as its earliest hand-out.

**Not measured.** The cost of the scans over the tombstones of a large drain.
