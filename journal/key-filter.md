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

## Measurements

All figures are from a 32-vCPU AMD EPYC VM **with other load.**

One filter in a loop, with batches of 32, as the thread's CPU time in three runs:

| Keys | Size | Probe, log and insert per task | Load per key | False positives |
|---|---|---|---|---|
| 1 million | 2.5 MB | 93 to 307 ns, in rounds that are too short for the JIT | 15 to 21 ns | 0.4 to 0.6% |
| 100 million | 250 MB | 59 to 74 ns | 57 to 67 ns | 0.3% |

The log adds 11 bytes per task to the commits. An owner loads one page of 40 KiB per 2 ms, which is at most 4 million keys per second, so 100 million keys take at least 25 s (computed).

A cluster with 4 million retained keys ran `peer-wide` at 3,000 tasks/s, and one of its three brokers was killed. The table counts the rows that the enqueues of the other two read, in one run.
The check at the store is not measured here: it reads two rows per task with an idle key.

| Period | Enqueues | Rows read with filters | With the check at the store |
|---|---|---|---|
| The 3.3 s before | 6,187 | 12 | 12,374 |
| The first 0.6 s after | 1,443 | 981 | 2,886 |
| The next 0.5 s | 1,924 | 218 | 3,848 |
| The next 4.4 s | 13,228 | 132 | 26,456 |

So a cold filter cost the reads of the former design for under a second.

**The gain in CPU time and latency is not measured.** A comparison of f02cfdf6 with its parent on an idle machine ended at its timeout during the setup. Two simultaneous pairs at
10,000 tasks/s, under a load average above 140, were both overloaded. The owners took 23.0 and 20.3 µs per offered task with filters, and 24.6 and 13.5 without, which shows nothing. In the one pair that finished, the build with filters completed
2,244 tasks/s and the other 12,719. That may be noise, or enqueues that no longer wait for reads may crowd out the reads of a backlog. The tests on the simulated clock, `AdmissionControlTest` and `ThroughputCollapseTest`, pass with filters.

## Planted defects

| Defect | Failures in 150 simulation seeds | In 60 seeds of `RandomKeyFilterTest` |
|---|---|---|
| An evicted ordering key is not added | 60 | |
| A retired task is not added | 18 | |
| An evicted task is not added | 15 | |
| A load omits the keys of inherited tasks | 9 | |
| Paused keys have no index | 2 | |
| The log omits its short rows | 1 | |
| A task that retires during a load is not added | 1 | 22 |
| A hash expires before its task | 0 | 45 |
| A load does not wait for a commit | 0 | 3 |
| A load does not close the log's streams | 0 | 0 |
| The key of a task that changes during a load is not added | 0 | |

The simulation repeats few enqueues, which is why the second test exists. No test catches the last two defects. The first needs a page to end between two short rows just as they are merged. The
second needs a task to move to an earlier state index while its key is not in memory, which perhaps no transition does.

## Options that were not built

- **Immutable filter segments as rows.** They would load at 1.25 bytes per key instead of 5, but a probe would visit every segment, and their false positives add up. A segment can also not be resized.
  Hashes give one filter of any size, and the same code serves a takeover, growth and expiry.
- **Hashes written at the enqueue.** A task's expiry is unknown until it ends, so one blocked task would keep its whole row of hashes forever.
- **A scannable row per ordering key** costs a put and a delete per task on three replicas, which is most of the gain.
- **Listing the keys in the store.** It would cover the groups of 0.4.1, but needs a new operation in both stores, and reads about 75 bytes per key at every takeover.

## Failures

- Admission control took the lowest latency of reads as the store's distance. Without reads that value was stale, and the throughput collapsed when round trips rose to seconds.
  An owner now still reads four absent rows per second and store group, for which nothing waits.
- Pages of 32 segments took the owner for the whole 2 ms between two pages, once the filter was larger than the processor's cache.
- A load first requested a commit of its own. That empty commit was a further request to a store that was already not answering, so a load now waits for the next one.
