# Row storage in the built-in store

Figures here come from one 32-vCPU virtual machine that other work kept busy (load average 5 to 25), with one run each,
on JDK 17 with a 1 GiB heap. They are indications only. A cache miss seems unusually expensive on this machine, and it
dominated every profile.

`StateMachineBenchmark`, in the test sources of `store-raft`, drives one state machine without Raft or a network. A task
is 10 mutations in two commits: a body, an index row and an ordering key row that are put and deleted, a status row that
is put twice and kept, and a queue row that is overwritten. Log entries hold 50 tasks, and a flush is requested every
256 MB of log. Unless stated, reads are sampled for one task in 16, so they run on cold CPU caches.

```sh
mvn -pl store-raft -am test-compile
java -Xms1g -Xmx1g -Dtasks=5000000 -Dqueues=40000 -cp TEST_CLASS_PATH \
    io.fenceq.store.raft.state.StateMachineBenchmark EMPTY_DIRECTORY flow
```

## The problem

Each of three replicas applies every mutation. A random RocksDB put costs about 10 µs with compaction, so ten mutations
per task would exceed the CPU budget of the whole system, 88 µs per task. But of a task's mutations only the last status
row outlives a few seconds, and the Raft log already makes all of them durable.

## The design

| Part | What it does |
|---|---|
| `MutationBuffer` | Up to eight (at first two) reused 64 MiB arrays of mutations in log order, with a hash index from a key to its versions. A read sees the versions below the position that was published with the shard's lease, so it never blocks the apply thread. |
| `WriteBehindQueue` | Delays the write of a buffer by 3 s, or until the buffer is needed again. See [A standing backlog](#a-standing-backlog). |
| `NetEffectWriter` | Writes the mutations that no later one replaces, sorted, and then the leases and the applied index. |
| `StoredKeyFilter` | One Bloom filter of all stored keys per column family. It ends most missing Gets, and shows which deletes need no tombstone. |
| `ScanIndex` | Sorts the buffered keys of one shard and first key byte, when a scan asks for them. |
| `ExpirySweeper`, `TombstoneCompactor` | Delete expired rows, and compact ranges and column families that are mostly tombstones. |

A flush or a checksum writes the active buffer up to its current end instead of switching buffers. Switching would make
the apply thread wait whenever the other buffer was still being written.

Considered and not built:

- **A sorted map on the heap.** Millions of entries that live for seconds are what a generational collector copies most.
- **An "insert" mutation** by which the broker asserts that a row is new, so that a later delete needs no tombstone. One
  wrong assertion would bring a deleted row back, on some replicas only.
- **Ingesting table files** instead of using memtables. It might save 1 µs per row, but the Java API cannot ingest into
  several column families atomically.

## From the first version to the second

The first version (commit d847e3d) asked RocksDB for every missing key, checked whether a deleted row was stored with a
range scan or a point lookup, indexed one mutation at a time, and made one JNI call per row. Figures are µs per task
at 5 million tasks of 256 B. The three changes were measured together, but each row of the table has one cause, except
for the writer's.

| | 40,000 queues: first | second | One queue: first | second | Cause |
|---|---|---|---|---|---|
| Apply thread (median entry) | 3.8 | 1.6 | 2.3 | 0.9 | Hashing an entry's keys first, and loading 32 slots at once |
| Writer thread | 5.5 | 2.8 | 2.8 | 1.65 | The key filter, a batch serialized in Java, and prefetching |
| Missing Get, status row | 17.3 | 1.3 | 11.8 | 1.0 | The key filter |
| Missing Get, ordering key | 7.5 | 0.8 | 3.8 | 0.7 | The key filter |
| Tasks/s, with the generator on the apply thread | 151,000 | 333,000 | 255,000 | 561,000 | |

The guess that RocksDB answers a missing key in 3 µs was wrong for this load. With partitioned filters, each sorted run
costs an index search, a block cache lookup and a filter probe, all of them cache misses.

The key filter wrote 0.5% more tombstones than the exact check (1,056,322 against 1,051,050), and replaced its code.

Mistakes on the way:

- **`multiGetAsList` returns null for a row in a corrupt block.** The test that flips one bit in a table file caught it
  before it was committed. A missing status row would have duplicated a task. Reads use `get`, which throws.
- **The key filter began on the heap.** At 256 MiB it kept G1 above its marking threshold, and collections rose from 40
  to about 400 per 10 million tasks. In direct memory they stayed at 38.
- **The scan index began as one pass over all new mutations of the group**, made by whichever scan came next. A rare scan
  on an event loop would have paid for seconds of other shards' traffic. The apply thread now links new keys by shard
  and first byte. This was found by reading the code, and was not measured.

## By size

Tasks that complete at once (1,024 queues, 16 B payloads), as fast as possible. Each column covers the last 10 million
tasks. The first is instead the second million of a run at 30,000/s with 40,000 queues, 256 B payloads and every read.

| Status rows | 1-2 million | 10 million | 100 million |
|---|---|---|---|
| Tasks/s | 30,000 (paced) | 319,000 | 328,000 |
| Apply thread, µs per task (median entry) | 2.1 | 1.4 | 1.4 |
| Writer thread | 3.6 | 2.7 | 2.9 |
| RocksDB flush | 0.7 | 0.65 | 0.6 |
| RocksDB compaction | 0.15 | 1.0 | 6.6 |
| Missing Get, µs (mean) | 1.3 | 1.5 | 1.5 |
| Table files | 0.2 GB | 1.0 GB | 10.6 GB |
| Resident memory | 1.2 GB | 1.3 GB | 2.8 GB |

In the paced run, apply never waited for the writer. Applying 50 tasks took 0.85 ms at p99.9 and 8.8 ms at most; young
collections averaged 6 ms on the busy machine. Above the writer's capacity, apply waits for a whole buffer at a time:
about 0.15 s in these runs, and up to 1 s while a backlog grows.

In a cluster of three brokers and three replicas, on the `peer` workload at 30,000/s with a load average near 40, one
replica spent 2.4 µs per task in the writer, 0.65 µs in flushes and 0.3 µs in the sweeper.

**The key filter has a limit.** By default it holds 168 million status rows at full precision, which is 93 minutes at
30,000/s. Beyond that it passes more and more absent keys, until every Get goes to RocksDB's filters and, once those
exceed the cache, to the disk. With a budget of 50 MB (a filter for 3.9 million keys) and the files in the page cache, a
missing Get took 1.9, 5.5 and 12 µs on average over the first, second and third 5 million rows. Billions of rows were not
measured. After a start, and when it grows, the filter is built by a scan that costs about 0.6 µs per row.

## A backlog

25 million tasks of 16 B in 4 queues, which is 100 million rows, 6.3 GB, and at most 3.6 GB resident. The cache was then
5/8 of the budget. It is now 3/8, to leave more room below 4 GiB.

| | |
|---|---|
| Filling | 205,000 tasks/s, limited by the writer; 21 µs of background CPU per task, 12 of them in compaction |
| Draining, without most of the Gets | 77,000 to 86,000 tasks/s, limited by the benchmark's one thread; 18 to 25 µs of background CPU |
| Get of a body, an ordering key, a status row | 17, 36 and 45 µs sampled; 8.5, 18 and 21 µs with every read, at 4 million tasks |
| Scan of 256 rows from a cursor | 0.5 ms |
| Scan from the start of a range that is being drained | 0.2 to 0.3 s, at most 0.73 s |

Gets that hit are the largest remaining cost: a drain of 90,000 tasks/s needs at least four cores for them. A scan from
the start of a range passes every delete that is buffered or not yet compacted, so it suits a takeover but not polling.

## A standing backlog

On a quiet machine with 12 cores, the `peer` workload collapsed to 54,000 tasks/s at 80,000/s offered, and to 16,000/s at
120,000/s. The writer cost three times what `StateMachineBenchmark` had predicted. To find the cause, the commands and reads
of a leader were recorded and replayed into one state machine. The figures of this section are CPU time on JDK 25 with a
load average of 25 to 80, one run each. Differences under 15% mean little.

In a recording of 2.4 million tasks that all waited for a predecessor, a task was 14 mutations and 1,100 bytes of log. One
buffer then holds 55,000 tasks, or 0.4 s at 150,000/s. The benchmark kept 4,500 tasks in flight, so almost all rows died in
their buffer. A task that waits longer reaches RocksDB as 5.5 puts and 3.2 tombstones instead of one put, and is read back at
16 µs per row. That lengthens the wait, so the cluster never recovers from its first backlog.

### Omitting what later buffers replace

A larger buffer helps little: an exact copy of the state must include every row that is alive at its boundary, and the log's
truncation asks for one every 256 MB. So the database is no longer exact. A range of mutations is written late, without
those that any newer buffer replaces. Mutations do not depend on rows, so the replay after a restart corrects the omissions.
The database stores the index up to which that takes, and no read is served before it. A checksum still writes an exact
state. Batches need not be atomic any more, so they are now 96 KiB instead of a whole buffer.

| µs per task and replica | Writer | Flush | Compaction | Key filter | Rows + tombstones written |
|---|---|---|---|---|---|
| 250,000 tasks in flight (`-DinFlight=250000 -Dqueues=96`), before | 8.65 | 3.1 | 5.3 | 1.2 | 5.0 + 3.0 |
| After, with the compaction options below | 3.2 | 0.75 | 0.9 | 0 | 1.0 + 0.04 |
| Recording at 25,000/s, before | 4.0 | 0.7 | 0 | 0.1 | 1.4 + 0.4 |
| After | 3.1 | 0.4 | 0 | 0.1 | 1.0 + 0 |
| Recording with a backlog of up to 1.6 million tasks, before | 11.4 | 3.5 | 10.7 | 1.6 | 5.5 + 3.2 |
| After | 9.4 | 3.3 | 11.2 | 1.7 | 4.8 + 2.9 |

The first pair covers the second 2 million tasks. Each recording's reads returned the same values before and after.

The window is 3 s or about 340 MB of log, whichever is less; the last pair shows that a longer backlog gains little. It costs
576 MiB more heap, of which 256 MiB came from RocksDB's cache. A missing Get probes every buffer (1.4 µs instead of 0.8, at the
median). The log is truncated up to 3 s later, so a restart replays more of it, and a graceful stop may wait that long for
a running truncation.

### Other changes, each by itself

| Change | Result | Kept |
|---|---|---|
| Memtables of 128 MiB, 8 level-0 files and a base level of 1 GiB, instead of 64 MiB, 4 and 256 MiB | Compaction per task: 11.2 to 3.7 µs on the backlog recording; 5.5 to 1.6 µs filling 5 million tasks and 11.7 to 7.4 µs draining them; 2.2 to 1.6 µs for 25 million status rows. Gets cost the same. Just after the drain, the files took 2.5 GB instead of 1.2. | Yes |
| A scan skips or concatenates a sorted run after comparing its ends | Watermark scans 5.9 to 3.7 µs per task at 25,000/s (elapsed time); no gain under the backlog | Yes |
| `multiGetAsList` for 32 keys, with `get` to confirm each null | Gets 21.6 against 21.9 µs per task on the backlog recording | No |
| A hash index in data blocks, with a restart interval of 4 | Gets 21.0 against 21.6 µs; compaction 13.2 against 11.2 | No |

A Get that reaches a table file is still the limit of a drain. Its time goes to cache misses in the partitioned filter, the
index and the block cache of each sorted run, and less than a tenth to reading the file. Ingesting table files was not tried.
It no longer needs to be atomic across column families, and memtable insertion is now 45% of the writer's time.

## Expiry

RocksDB's Java API has no compaction filter that could read a row's expiry time, so a sweeper deletes expired rows. The
test load was 60,000 tasks/s on 1,024 shards with a retention of 30 s (`-Drate=60000 -Dretention=30000`), so 1.8 million
rows were live.

| Version | Rows deleted per second | Outcome |
|---|---|---|
| Fast only while one shard has more expired rows | 6,000 | It slept 100 ms after each small shard, and the disk grew without bound. |
| Each expired row earns eight examined rows at the fast pace | 30,000 | The writer thread read every row again before deleting it, at about 8 µs each. |
| That read only if the database changed since the scan | 60,000 | Steady at 2.2 to 2.4 million rows and 0.26 to 0.48 GB, for about 5 µs more per task in the sweeper and writer. |

An audit later ran 145,000 tasks/s on 2 cores with a retention of 180 s. The sweeper deleted only 14,000 rows/s, and the table grew to 148
million rows, of which 26 million were live. After each step it slept for as long as the step had taken, and that included the wait for the
writer thread: it slept through the time in which that thread was free. Without the wait in that delay, 100,000 tasks/s with a retention of
15 s (1.5 million live rows) left 2.3 million rows instead of 4.4 million. Those were single runs on a busy machine.

## RocksDB options

| Option | Result | Choice |
|---|---|---|
| Universal compaction for status rows | At 60 million rows, 1.9 to 3.1 µs of compaction per task against 5.4 to 5.8, and 20 GB written against 41 | Leveled. A full universal compaction needs free space equal to the data, and all replicas would run out together. It is one call, `setCompactionStyle`, in `DatabaseOptions`. |
| Compacting status rows at 8 level-0 files instead of 4 | 14.2 GB written against 15.3 at 30 million rows, with less compaction pending | 8 |
| `HyperClockCache` | Status Get 18.8 µs against 19.1 | `LRUCache` |
| Memtable Bloom filter | Status Get 15.4 µs against 18.8; the writer pays about 1 µs more per backlog task | On |
| Transparent huge pages for the heap | Apply 8% faster | Left to the JVM options |

## How the tests were checked

Each of these defects was introduced on purpose, and made a test fail: not waiting for running reads before a write; not
waiting before a buffer is reused; not adding keys to a filter that is being built; turning `atomic_flush` off.
