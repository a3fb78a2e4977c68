# The store at 600,000 tasks/s

## Problem

With [combined rows](combined-rows.md), a task is four mutations and 650 B. The three store nodes still took 12 µs per task in a cluster, and the leader's event loop was its busiest thread.
The goals were 6 µs, 650 B per replica, and no single thread as the limit. **The bytes and the thread are met. The CPU time is missed, at 6.8 to 7.9 µs without brokers.**

CPU times are µs per task, summed over three replicas, without the JIT compiler.

## Result

`StoreLoadBenchmark` drove one group on 12 cores of an idle 32-vCPU AMD EPYC VM, with tasks that live 20 ms. The builds ran alternately, and each figure is one run's last 24 s at 600,000 offered tasks/s.

| | Before (e2eed568) | After (2d80ba0b) |
|---|---|---|
| Tasks/s | 511,000; 491,000; 482,000 | **All** |
| Commit p50 (ms) | 91; 95; 95 | 7.2; 8.3; 6.0 |
| Commit p99 (ms) | 148; 157; 175 | 18; 27; 13 |
| Busiest thread | 1.9; 2.0; 2.0 | **0.79; 0.83; 0.66** |
| Event loops, encoder and log | 3.6; 3.8; 3.9 | 3.5; 3.5; 2.9 |
| Apply | 3.0; 3.2; 3.3 | 1.7; 1.7; 1.5 |
| Writer and merges | 2.3; 2.4; 2.4 | 2.4; 2.4; 2.1 |
| **All threads** | 9.5; 9.9; 10.3 | **7.9; 7.9; 6.8** |
| Bytes per replica, on the device | 509; 501; 504 | 505; 506; 508 |

An earlier series on another such VM had 7.8 to 9.1 µs before. Beside brokers on the same 12 cores, the store costs more: 9.5 to 10.1 µs at 340,000 to 400,000 tasks/s, in single runs.

## Roofline

| Part | Count per task | Least | Now |
|---|---|---|---|
| Sockets | 650 B in, and twice 400 B out and in, at about 0.2 ns per byte and side | 0.45 | 3.2 with the next three |
| Log | Three times 400 B, at 0.12 ns per byte with direct I/O | 0.15 | |
| Entries and requests | 375 entries at 500 µs, and 6,000 requests per second | 0.5 | |
| Compression | Two passes over 650 B | 0.15 | |
| Apply | Three times: 650 B to memory at 0.08 ns per byte, and six overlapped cache misses of 12 ns | 0.4 | 1.6 |
| Archive | Three times two rows: two sorts at 12 ns, two misses, two copies; and the index's merges | 0.6 | 2.3 |

That is about 2.3 µs. The rest is spread thinly: no method of the apply thread or the writer has more than 0.25 µs. Without any contention, one replica takes 80 ns to apply a mutation, and 250 ns to archive a row.

## Each change's gain

"Loop" figures are from a single process that encodes, expands, applies and archives without sockets, on a busy machine, times the replicas that do the work.

| Change | Gain | Cost |
|---|---|---|
| Columns instead of differences | Encoding 0.55 to 0.27, and expanding 0.55 to 0.28 (a profile before, the loop after) | A real log has 443 B per task instead of 410, and 361 instead of 302 with JSON payloads |
| A received frame is copied once, instead of into a growing buffer and twice by protobuf | About 0.15 in profiles, which is within their noise | |
| The sort handles one table at a time | None shown | |
| The entry interval grows from 64 MB/s on, instead of 128 | 0.6 at 250,000 tasks/s in one pair of runs, with a slightly longer interval. None at 600,000, where entries are full. | About 1.4 ms per commit at 300,000 tasks/s |
| **No young rows**, and each mutation's hash, kind and first key bytes are recorded once | Loop: apply 1.65 to 1.0 | Merges 0.25 to 0.47, and see below |
| Compression on a thread of its own | The leader's loop is 58% busy instead of 73 and 75%, at 340,000 tasks/s in a cluster | |
| Buffers are allocated at the start | No young collections of 46 to 265 ms | About 0.2 s at the start |
| One group's clients have a thread of their own, from 8 cores on | The busiest thread is 27 to 33% busy instead of 40 to 48%, in an overloaded cluster | At 30,000 tasks/s, about 0.2 ms at the median and 7 µs |

### Columns

Records of equal type and length differ at the same offsets, so an entry stores their constants once and copies the columns by words. The earlier encoder chose a token for each difference, with a branch that the processor cannot predict.
A byte that differs in one record is stored for all, and a repeated digest is not found any more. That suits combined rows, whose digests repeat only in later entries.

### Young rows

They were the regression of `reference`. Its many partitions keep up to 98,000 rows young, the end of a range promotes them all, and at a low rate the leader applies on its event loop. Reads and writes stopped for 55 to 80 ms every 4.5 s.
That cause was inferred from the period and the code. Without young rows the p99 was 6.8 ms in one run, instead of 20 to 29 ms.

With the tables switched off, the loop took 3.7 µs against 3.6, so they were removed; 67b9ad96 is the last commit with them. A buffer now also holds the payloads, so it grew from 64 to 85 MiB, and there are six instead of eight.
**An archive segment has 114,000 tasks instead of 310,000.** A group therefore reaches 512 segments, and starts to [merge them](archive-cost.md), at about 60 million retained tasks instead of 160 million.
In one run of the loop to 92 million, merges then rose from 0.6 to 2.9 µs. **So the result above holds only below that size, and is about 2 µs higher beyond it.** With three groups, segments are under 4 MiB and always merged, which was not timed.

### More groups

They were the expected remedy for the leader's loop. But three groups on one host cost [30 µs per task at a low rate](locality.md#how-many-groups), have a third of the buffer size, and cannot be changed later. Two more threads cost less, so the default is still a group per host.

## Stalls

- **New buffers** were allocated in the young generation when the rate rose, and then copied, on all replicas at once.
- **A saturated leader** made commits take 90 ms.
- **A growing log** is filled with zeros, which adds 240 to 300 B per task until it has its full size. That takes 0.7 to 0.9 µs, and up to 4.3 in a VM whose memory is still untouched. It remains.

No run was traced to one of these, so they are the likely causes of the runs that fell behind at 300,000 tasks/s.

## What failed

- **One collection after allocating all buffers.** The young collection in between promoted 560 MiB, and later pauses took 50 to 90 ms; two of three runs at 340,000 tasks/s collapsed. The collector probably expected as much again, and did full collections. One collection per buffer avoids that.
- **Pooling the Raft library's request buffers** saves a quarter of a leader's collections, but each keeps the size of its largest request. It was taken back.
- **Not comparing the words of a payload** once they have differed gained nothing.
- **The JVM's default inlining** gained nothing in a cluster of store nodes.
- **Direct I/O for the log** would save about 0.17 µs: an append of 1 MiB with its sync record takes 190 µs of CPU instead of 290. At 8 KiB it takes 105 instead of 64, and mixing both kinds in one file risks stale pages. Not built.
- **Wrong guess:** that the young rows were slow because of their ring. Copying only the young puts saved 0.35 µs, and removing everything 0.45 more.

## Fault tests

They ran on 4 CPUs of a machine with a load average of 80 to 115. No run had a violation, but **all three on the new code failed the limit of 32 s on a task's wait.**

| Build | `chaos --seed 7 --seconds 70` | Longest wait |
|---|---|---|
| 9cb21b6e, compressing at any throughput | All faults; it reached 126 of 2,000 tasks/s, and 131 enqueues failed | 174 s |
| The same | 400 tasks/s, with kills, pauses, erased and restored disks | 35 s |
| 2d80ba0b | The same | 33 s |
| e2eed568, before these changes | The same | Passed |

In each of the last three, enqueues waited for up to 24 s, probably for the restart of all nodes. The likely cause is the lack of CPU, which needs a run on an idle machine.

## What is left

Rows that live for seconds reach RocksDB. In an overloaded run of `peer`, whose tasks wait for predecessors and write 14 mutations, the store took 37 µs per task, a third of it in the writer. That was not improved.
