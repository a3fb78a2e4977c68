# What a log entry costs

## Problem

On `peak` at 100,000 tasks/s, replication took 22 µs per task, and expanding entries 2 µs more. On `reference` it was about a third of the servers' CPU time.
A profile of the full `peak` on an idle host divides that roughly as follows. The counts of entries are inferred from the intervals.

| Part | Count | µs per task |
|---|---|---|
| Fixed per entry: three fsyncs and renames, four messages, and about eight wake-ups | 1,600 entries/s at about 690 µs | 11 |
| Bytes: sockets, page cache and copies | 1.1 kB per task | 5 |
| Requests of brokers | 3,000 writes and 1,900 reads per second | 3 |
| Compression, and two expansions | | 4.7 |

## Choices

- **The interval is proportional to the throughput,** at 1 ms per 32 MB/s of the node. It had been 0.2 ms up to 64 MB/s, and half as long beyond. A node therefore syncs at most about 1,000 entries per group and second
  from 32 MB/s on. The cost is half of the added interval in each write: about 0.35 ms on `reference`, and 0.8 ms on `peak` at 100,000 tasks/s. Nothing changes below 6 MB/s or above 256 MB/s.
- **Compression must save a quarter,** and backs off for up to 128 entries when it does not. Sparse traffic has too many shapes of rows for too few records:

  | Entry, from a real log of `peak` | Size after compression | Compression; expansion (µs per kB) |
  |---|---|---|
  | 53 kB | 80% | 2.3; 1.2 |
  | 213 kB | 78% | 1.8; 0.7 |
  | 853 kB | 77% | 1.2; 0.5 |

  `peer-wide` had [shrunk by a third](store-throughput.md#columns), for a quarter of that time. The cost is a quarter more bytes on the disks and links of `peak`.
- **The leader applies up to 384 KiB on its event loop,** instead of 48, because the larger entries would otherwise each cost two hand-offs.
- **A write from the clients' thread does not wake the group's loop** while its timer is running.

## Results

**The goal of 10 µs is missed.** A driver replayed a real log of `peak` to one group of three replicas, on 6 cores of a busy host with little steal. A patched build switched its settings every 3 s, three times.
CPU is µs per task for the loops and the log, encoder and apply threads, so it includes about 5 µs of applying.

| Load | Setting | CPU | Write p50 (ms) |
|---|---|---|---|
| 33,333 tasks/s, 1,000 writes/s: a group of `peak` | 1.4 ms, compressed, as before | 29.1; 31.4; 31.2 | 1.7 to 2.0 |
| | Not compressed | 24.8; 26.3; 26.4 | 1.6 to 1.8 |
| | And 2.8 ms | 22.1; 23.6; 23.6 | 2.7 to 3.1 |
| | **And applied on the loop** | 22.1; 23.6; 22.6 | 2.7 to 3.1 |
| | And 555 writes/s | 22.3; 21.8; 23.8 | 2.9 to 3.9 |
| | And 4 ms | 19.6; 20.3; 19.4 | 3.6 to 4.0 |
| 30,000 tasks/s, 5,000 writes/s, like `reference` | 0.2 ms, as before | 57.1; 44.5; 45.3 | 1.0; 1.9; 1.9 |
| | 0.6 ms | 44.7; 43.9; 40.5 | 1.1; 1.2; 2.4 |
| | **0.94 ms** | 36.6; 36.5; 37.1 | 1.3; 1.4; 2.6 |

So **a write takes longer, not shorter.** Applying on the loop removed 13% of the wake-ups, with no visible gain in CPU. The saved wake-up of the group's loop was not measured.

**What stands in the way.** An entry still causes 15 wake-ups. Nine are in its three fsyncs, each of which sleeps for the data, the inode and the flush. Writing, syncing and renaming take a third of the remaining time, and the sockets with their waits over a quarter.

**Wrong guess:** that fewer requests from the brokers would help. Halving them gained nothing measurable, so their pacing is unchanged.

## Not done

- **Direct I/O** would save the page cache's part, about 1.5 µs. But the sync record after each fsync would be a second write to the device, and leaving it out weakens the detection of corruption.
- **Renaming the progress record less often** would leave acknowledged entries without that record.
- **The write of the inode** in each `fdatasync` was seen on ext4 without a journal, and comes from the file's modification time.
- **Batches for the third replica** [lengthen the tail](commit-path.md#choice).
