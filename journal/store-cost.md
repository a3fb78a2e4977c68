# The store's CPU and bytes per task

## Problem

At 100,000 tasks/s, the three store nodes took about 24 µs per task, and the goal is 6. The goal for the disk is 650 B per replica and task.
`/proc/PID/io` counted 3,200 B, although the log has 820 B. **Neither goal is met.** The changes below keep the archive's format, and the last section describes the format that should follow.

All figures are µs per task, summed over three replicas. They come from a driver without brokers, which sends the nine mutations and two Gets of a `peer` task to one group.
Other load shared the 32 cores (load average 10 to 90), so equal builds differ by up to 1 µs, and no run shows the highest rate.

## The 3,200 B are accounting

The log's files are filled with zeros in writes of 256 KiB, so ext4 caches them in folios of that size. `write_bytes` counts a whole folio whenever it becomes dirty,
which is after each fsync, but the device receives only the changed blocks. A loop of `pwrite` and `fdatasync` shows it, as multiples of the appended bytes, in two runs each:

| Append | File filled in writes of | `write_bytes` | Device | CPU per append (µs) |
|---|---|---|---|---|
| 24 kB | 256 KiB | 11.8, 11.9 | 1.17, 1.25 | 23, 32 |
| 24 kB | 16 KiB | 1.68, 1.68 | 1.19, 1.22 | 26, 32 |
| 24 kB | 256 KiB, then `O_DIRECT` | 1.17, 1.17 | 1.19, 1.17 | 19, 18 |
| 130 kB | 256 KiB | 3.02, 3.02 | 1.03, 1.03 | 55, 44 |
| 130 kB | 256 KiB, then `O_DIRECT` | 1.03, 1.03 | 1.03, 1.03 | 36, 27 |

So nothing was changed. **Measure bytes with `/sys/block/DEVICE/stat`.** The disk took 1.1 GB/s from three `dd` processes with direct, synchronous writes of 1 MiB.
At 1,360 B on three replicas, that is 280,000 tasks/s.

## Changes

Two runs at 100,000 tasks/s, with all builds running at the same time. Each cell has 12 s of thread time after 9 s of load, and then in brackets the profile of the next 5 s.
The JIT was still busy in both periods. A third run saturated the disk, and is omitted.

| Build | Group loop | Writer | Apply |
|---|---|---|---|
| Before | 6.6, 7.2 (6.3, 7.7) | 4.9, 6.1 (6.0, 5.7) | 3.6, 3.7 (3.7, 4.2) |
| With overlapped cache misses | 6.6, 7.3 (6.4, 7.6) | 5.7, 5.8 (4.8, 5.6) | 3.3, 3.5 (3.4, 3.6) |
| Also with socket reads of 1 MiB, not kept | 6.7, 7.4 (6.4, 7.8) | 5.3, 5.9 (5.8, 4.9) | 3.3, 3.6 (3.3, 3.7) |
| Also with compression | 6.8, 7.7 (7.0, 8.5) | 5.1, 5.6 (6.1, 5.5) | 3.7, 4.1 (3.8, 4.3) |

The gains of the single changes are the differences of their frames in one profile each, at 210,000 to 250,000 tasks/s unless stated.

| Change | Before | After |
|---|---|---|
| The writer selects and writes 32 mutations at a time, and prefetches the key filters (100,000 tasks/s) | 3.5 | 2.4 |
| Apply: keys are compared by words | 0.66 | 0.16 |
| Apply: a key of 16 to 32 bytes takes three multiplications instead of up to nine | 0.31 | 0.12 |
| Segments are merged through a tournament tree of 63-bit key prefixes, instead of a priority queue. The cursor's share of the merge: | 63% | 57% |
| A Get prefetches all filters and slots of its keys together | 1.0 | No gain shown |
| The sort prefetches its keys (100,000 tasks/s) | 0.92 | 0.84 |
| Index runs are merged without a branch per comparison | | No gain shown |

### Compression of the log

LZ4 was later [replaced](log-encoding.md).

A real log of `peer`, with random payloads of 256 B, repeats digests, task IDs and field tags. In blocks of 128 KiB, per 820 B:

| Codec | Size | Compression | Decompression |
|---|---|---|---|
| LZ4, native | 60% | 1.4 | 0.2 |
| LZ4, Java without `Unsafe` | 60% | 4.4 | 0.9 |
| **LZ4 of aircompressor** | 60% | 1.5 | 0.3 |
| Zstandard, level 1 | 53% | 3.2 | Not measured |

aircompressor needs no native library, which each killed process would leave in the temporary directory. The leader compresses an entry once, and applies the original.
That saves **330 B per replica and task** on the disk and on the network, and costs about **1 µs**, half of it on the group loops. So a group compresses only above 64 MB/s, where `EntryInterval` also gives up latency for throughput.
The new entry type needs no migration, because earlier entries stay readable. The limits on the log count compressed bytes, and the pages of a stream count the original ones.

`chaos --seed 7 --seconds 70`, with kills, pauses and erased disks, ran twice on a build that compresses at any throughput, at a load average near 100. Neither run had a violation,
but **both failed the limit of 32 s on a task's wait**, with 41 and 56 s; in the first, one restart of all nodes took 16 s. The build without these changes passed once, and failed with 50 s beside the second run.
So the likely cause is the machine's load. That needs a run on an idle machine.

## What failed

- **Writing archived puts without a look-up in the newer buffers** saves 0.8 µs, and the contract of `ArchivedKeys` allows it. But `ExporterConformance` deletes such a key before its expiry, and passes only because of that look-up. The change was taken back.
- **Decoding a replication request without a copy.** Protobuf 4.36 copies a direct buffer both in `CodedInputStream` and in `unsafeWrap`, so a follower copies each entry twice (0.4 µs).
- **Socket reads of 1 MiB** instead of 64 KiB gained nothing.
- **Huge pages for `malloc`** (`glibc.malloc.hugetlb=1`): 22.8 against 23.2 µs in one run, which is noise.
- **Three groups on one host** cost 26.5 against 23.2 µs in one run, and carried no more on the busy machine. The default stays; `FENCEQ_STORE_GROUPS` sets the count for a local cluster.
  A group has one loop, one apply thread and one writer, so repeat this comparison on an idle machine.
- The guess that prefetching would halve the cost was wrong. The cost follows the number of rows: a task has nine mutations, each of which misses the cache in several structures on each replica.

## Design: the archive takes blocks

This is not built, and its figures are estimates; [another design](archive-cost.md) was chosen. Two archived rows per task now cost about 7 µs: 0.7 to apply, 4 in the writer, and 2 to 4 in merges, which also write each row up to three times.

1. **A block is a mutation kind.** The owner collects a shard's finished tasks, sorts them by digest, and commits them as one block without the shard number. Until then a task's last row stays in the journal.
   `Mutations.forEach` expands a block into puts, so PostgreSQL, the stream and backups need no change.
2. **One record per task** has the key's digest, the outcome, and the ordering key's digest and history fields. The block ends with its records' two hashes: of the task key and of the ordering key. Only the owner hashes.
3. **Apply appends the block unchanged** to the open segment of its lifetime class, and its hashes to an array. Blocks bypass `MutationBuffer`'s index, the selection and the key sort. A small table of hashes serves reads until the array is written.
4. **An index entry names a block**, not a segment, so segments need no order and **are never merged**. They close at 1 GiB or after a sixteenth of their lifetime. The index runs and filters stay, with wider entries.
5. A row export walks a shard's blocks. Its cursor must be valid on another replica, so it is the sequence of the block's commit.

That leaves about 90 B of records and 24 B of index entries per task, the index's merges, and 1.5 to 2 µs. In an earlier run with one journal row per commit, the driver took 4.0 µs without archived rows, so the total would be near 6.
An account's history then reads one block per task instead of one range per segment, and the old segments must stay readable until they expire.
