# A week of task keys

## Problem

A week at 30,000 tasks/s leaves 18 billion task keys, and each enqueue looks one up. In RocksDB a finished task took about 170 bytes, every level
rewrote it, and a sweeper deleted it with a tombstone. At 0.25 bytes of memory per key no filter of all keys fits, so a new key read a filter block
in several levels. The account history would have doubled all of that.

## Design

One read per look-up needs a single sorted run with most keys, and such a run must be rewritten whenever the newer ones outgrow their filters:
about once per 6% of growth, at this memory. Rewriting rows that often is too costly, but rewriting 8-byte hashes is not. So rows stay in segments
in arrival order, and only the index of hashes is merged across ages.

| Choice | Reason |
|---|---|
| Segments are separated by the binary logarithm of their rows' lifetime | A queue that retains forever does not hold other queues' rows, and no segment needs purging |
| Among versions of a key, the latest expiry wins | Expiry cannot expose an older version. It equals the newest version because writers never shorten a row's life (`ArchivedKeys`), which the simulated store enforces. |
| The manifest is a row in RocksDB | It is durable together with the applied index |
| History rows are indexed by their account's prefix | A quiet account reads only its own segments, and `search` can probe 40,000 groups |
| Format 1 opens in place | Its rows expire in RocksDB, so the migration is one rename and needs no disk or downtime |

Considered and not built: a filter per segment, whose false positives add up over hundreds of segments; a linked list per account, whose head would
cost every task a second read; and RocksDB's FIFO compaction, which drops files by wall-clock age rather than by shard time.

## Two layouts

Both ran the same build, with packed records and the history. For the LSM layout, `MutationBuffer.isArchivedPut` returned false and the key filter
got the archive's memory. One run each on a busy machine, unpaced, over the last 20 to 50% of the tasks. Background CPU is that of the writer, flush,
compaction, filter and archive threads.

```sh
java -Xms1100m -Xmx1100m -Dbudget=715000000 -Dtasks=83300000 -Dcache=20830000 -cp TEST_CLASS_PATH \
    io.fenceq.store.raft.state.StateMachineBenchmark EMPTY_DIRECTORY flow
# Steady expiry: -Dtasks=54000000 -Drate=30000 -Dretention=300000 -Dcache=2250000
```

| Tasks in one group | Layout | Reads per enqueue | Look-up of a new key (µs, median) | Bytes written per task | Background CPU (µs) | Disk per task |
|---|---|---|---|---|---|---|
| 20 million, default memory | LSM | 0.01 | 2.0 | 820 | 11.7 | 165 |
| | Archive | 0.03 | 3.8 | 420 | 5.7 | 149 |
| 8.3 million, 0.25 B each | LSM | 0.8 to 1.8 | 25 | 650 | 9.3 | 174 |
| | Archive | 1.17 to 1.30 | 8 | 540 | 5.4 | 149 |
| 83 million, 0.25 B each | LSM | 2.0 to 2.6, rising | 44 | 1,900 | 21.7 | 168 |
| | Archive | 1.09 to 1.23 | 11 | 675 | 7.3 | 144 |

The first pair's look-up times are at 10 million tasks. The archive loses there, because it probes about a dozen filters instead of one; loading
their cache lines together saved 0.5 µs. Its reads exceed the planned 1.08 while merges lag behind an unpaced load, and were 1.06 at 30,000 tasks/s.

With 400,000 tasks in flight, nearly every task reaches RocksDB before it finishes, and the archive gains nothing: 19.4 µs of background CPU against 19.0.

Packing the record of a task with one attempt saves 31 of 78 bytes by itself.

## Mistakes on the way

- **RocksDB's flush can return early.** One model test run in about a hundred restored a checkpoint whose manifest named a missing file. The first
  guess, a race in the archive's reference counts, was wrong. RocksDB's log showed an atomic flush of version 11.8.1 returning when only the previous
  flush had been committed. It probably pairs column families with each other's memtable IDs; the current source looks each ID up by its family. The
  log's truncation relied on the same call. `RowDatabaseTest` reproduces it, and `RowDatabase` now waits for the memtables itself.
- **Deduplication rows broke the contract.** When the wall clock ended a window early, the next window's row could expire before the old one. The
  simulation's check found it.
- **Cache-only Gets on the event loop** stalled it for 6 ms at times, and each miss cost an exception and a second read. Now only the buffers and
  filters answer there.
- **Scaling memory with `--memory-mib`** also shrank the write buffers, to 2,400 tasks, and doubled the writer's CPU. Hence `--cache-mib`.

## Payloads of a backlog

1.7 million tasks of 2,560 bytes in one group (`backlog -Dpayload=2560 -Dqueues=16`), which is 4.4 GB.

| | Written by the end of the fill | Compaction still pending | Written by the end of the drain | Get of a body (µs, median) |
|---|---|---|---|---|
| Payloads in table files | 15.2 GB | 5.8 GB | 20.3 GB | 38 |
| In blob files, from 768 bytes | 6.5 GB | 0.01 GB | 8.0 GB | 23 |

RocksDB's own blob relocation stays off, because it rewrites the oldest blobs at each compaction whether or not any are deleted. It runs only once
three quarters of the blob bytes are garbage, or [the files are many and small](bugs/store-disks/small-blob-files-accumulate.md). A rebuild of the key filter reads every blob, so that filter takes its full size as soon as blobs appear.

In a cluster, RocksDB then still delayed or stopped writes 91 times per node in a fill of 37 s at 40,000 tasks/s: the three groups shared one flush
thread. With a thread per group, a fill of 43 s at 30,000 tasks/s had no such delay. The rates differ, so that is no exact comparison.

## Latency in a cluster

[Figures of 0.4](figures-of-0.4.md#latency-without-the-page-cache) has the figures of commit 9db4f77. With 25 million tasks and 0.97 reads per task,
the p50 rose from 2.9 to 9.9 ms. The cause was not traced. The disk of a like VM served 15,000 random reads/s to one thread, 52,000 to eight and
85,000 to 32, through one queue. In the run it also wrote 385 MB/s and read 320 MB/s, against 158 and 1 when empty. Look-ups explain only 120 MB/s
of the reads, so the three replicas were probably merging the loaded segments. More threads per request were not timed.

Three replicas of 250 million tasks need 112 GB, and the disk had 80. So one replica with three groups was loaded on tmpfs, in 183 s, and its
archive was to be shared through hard links. That run timed out without output, apparently on a full disk: the copy took 50 GB, and the directories of
the previous runs had been kept. It was not repeated.
