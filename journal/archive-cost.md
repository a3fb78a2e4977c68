# The archive's CPU and bytes per task

## Problem

A task leaves two archived rows: its record and its history entry. In a cluster at 170,000 tasks/s, the writer took 4.4 to 5.1 µs per task and the merges 1.7 to 5.2, summed over three replicas.
Over a long run each replica wrote 540 B. The goal was 2 µs and 150 B. **The bytes are met up to 512 segments per group, about 170 million retained tasks per node. The CPU is 2.0 to 2.3 µs up to about 40 million, and more beyond.**

## Options

| Option | Outcome |
|---|---|
| Unsorted blocks that the owner builds, with index entries that name a block | Not built. Backups, the shard stream and moves read a shard in key order, from a key, on any replica. That would take a random read per row, or a new kind of cursor in all of them. By estimate the wider index entries and their merges write 90 B, so it would reach 180 to 230 B. |
| One record that the history points into | Not built. The two rows share only an ID and a time, which take 4 B once the equal bytes are gone, and a history page would read one block per entry. |
| Segments of 256 MiB from memory, never merged | Not built. It needs that memory in each group, and 900 MB of log to replay. |
| Merges that wait while the load is high | Rejected. It would flatter a short benchmark and save nothing. |
| **Sorted segments that are cheap to write, small, and merged only when there are too many** | Chosen. It changes nothing outside the store. |

## Result

```sh
java -XX:+UseParallelGC -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch -Xms2g -Xmx2g -Dqueues=24 -Daccounts=1000000 -Drate=600000 \
    -Dtasks=13500000 -Dreport=4500000 -Dbudget=715000000 -cp TEST_CLASS_PATH io.fenceq.store.raft.state.StateMachineBenchmark EMPTY_DIRECTORY archive
```

This drives one of three groups with only the archived rows. So "before" already has the full buffers that [cancelling short-lived rows](store-cost.md) brought, and a short run has fewer merges than a long one.
CPU is thread time over the last 9 million tasks, times three replicas. Bytes are per replica. Each cell is the range of three runs, two at a time, on a machine with a load average of 50.

| Build | Writer (µs) | Merges (µs) | Written (B) | Read from the disk (B) |
|---|---|---|---|---|
| Before | 3.6 to 4.2 | 2.3 to 2.6 | 283 to 299 | 0 |
| 1. No look-up of archived puts in newer buffers, a sort that misses the cache once, direct I/O, merges of 8 index runs | 2.0 to 2.2 | 1.5 to 1.7 | 265 to 275 | 135 to 146 |
| 2. Also leaves in columns. **This is the cost beyond 512 segments.** | 1.7 | 1.9 to 2.0 | 186 to 192 | 98 to 104 |
| 3. Also no merge of large segments up to 512 | **1.7 to 1.8** | **0.4** | **118** | 29 |
| 3, with buffered I/O | 1.6 to 1.8 | 0.4 | 118 | 0 |
| 3, with `Arrays.sort` | 1.5 to 1.7 | 0.4 | 118 | 29 |
| 3, with merges of 4 index runs | 1.6 to 1.7 | 0.5 to 0.6 | 135 | 46 |

The index is merged once more each time it grows eightfold, which adds about 0.15 µs and 13 B. A week's index has five to six levels instead of the two here.
Once the filters fill their memory, at about 45 million tasks per node by default, each is rebuilt smaller from time to time. In one run of 36 million tasks in this group,
the merges' column then rose to between 0.8 and 1.0 µs, and the reads to between 95 and 125 B.

## The single changes

- **Look-ups in newer buffers** took 0.95 µs in the cluster's profile, and almost never found an archived put replaced. `ExporterConformance` relied on them, because it deleted a row against the contract of `ArchivedKeys`.
- **Leaves in columns.** Rows of equal length differ in few byte positions, so a leaf stores the other bytes once. Real rows of `peer-wide` shrink from 132 to 76 B per task, and to 78 after a merge.
  With random task keys of 36 characters and 40,000 queues, the archive shrinks from 148 to 112 B. A leaf no longer shares a key's prefix with the previous key, which costs a busy account up to 16 B per entry.
  A merge must now expand and encode each leaf, so it takes more CPU than in step 1. LZ4 was not tried: at its cost in the log, it would take 0.7 µs.
- **Unmerged segments** need two remedies. A segment records the range of its history positions, so a page seeks in about 16 segments instead of all that hold the account. An export continues its cursor from chunk to chunk, instead of seeking in every segment.
- **Direct I/O** in steps of 1 MiB takes 0.09 to 0.14 ns of CPU per byte. Buffered writes with an fsync per MiB took 1.0 to 1.4 ns in a freshly started VM, and 0.44 ns later. Beside each other in three more runs, the writer took 1.59 to 1.66 µs against 1.67 to 1.78.
  The price is that merges read from the disk, as does the first look-up of a row.
- **Radix sort. Wrong guess: that it would gain here.** JDK 25 sorts longs with AVX-512 at 12 to 13 ns each, against 12 to 15. It stays for JDK 17 and other processors, where `Arrays.sort` takes 64 to 74 ns, which would be 0.6 µs per task.
- **Merges of 8 index runs** leave more runs, and an absent key probes the filter of each: about 0.06 µs per run, on the leader only. That cancels their gain in CPU for every key that is looked up in the store.
- **A filter may exceed 2 GiB**, in chunks of 1 GiB. One of 2.7 GB was built and probed once; the tests use small chunks.

## What is left

The writer's largest parts are the gathering of rows in key order (0.3 µs), the leaves (0.5), and the selection, which probes RocksDB's key filter for each put (0.3).
Index entries still take 8 bytes, of which a page's entries share two or three.
