# Flushes, compactions and the log's fsync

## Problem

In `bin/benchmark overload` on an idle VM, other queues' p99 at half of capacity was 97 ms in one period of 5 s and 33 ms in another, with
a p50 of 3 to 4 ms. Timestamps at eight stages of each measuring task put 28 to 42 ms of the slowest tasks in the commit, outside garbage
collections. With 200 million task keys, the log's `fdatasync` p99 had risen from 0.7 to 5.4 ms ([backlogs](backlogs.md)).

## The disk alone

Three processes wrote 32 KiB and called `fdatasync` in a loop, while three others each wrote or deleted a file of 96 MiB. The machine was shared,
with ext4 mounted with `discard` on a virtual disk; one run each.

| The other processes | `fdatasync` p99 (ms) | Longest (ms) |
|---|---|---|
| None | 1.3 | 4 |
| Start the write-back of each MiB without waiting, as `bytes_per_sync` does | 54.8 | 84 |
| Wait for the write-back of each MiB | 4.9 | 6 |
| Direct I/O, 1 MiB at a time | 20.8 | 30 |
| 100 MB/s each, without waiting, in steps of 1 MiB and of 256 KiB | 2.3, 2.3 | 9, 13 |
| 100 MB/s each, with direct I/O | 2.0 | 4 |
| 50 MB/s each, without waiting | 1.3 | 6 |
| Delete their files (seven runs) | 1.4 to 8.8 | 47 to 72 |

**Wrong guess: that `bytes_per_sync` spreads the write-back.** It only starts it, and a flush fills the disk's queue faster than that drains.
Deletion had not been suspected at all.

## Options in the store

One run each on an idle VM whose host was contended to different degrees, so only the large differences count. They include changes of
admission control. The first row's fsyncs were not recorded.

| Option | Other queues' p99 at half of capacity (ms) | Longest append to the log (ms) | Note |
|---|---|---|---|
| 0.2.0 | 97 | | |
| Strict write-back of 256 KiB, deletion in steps of 2 MiB | 32 | 11 | The most contended run |
| That, and 150 MiB/s | 17 | 8 | Compaction took 0.8 cores |
| That, with RocksDB's auto-tuned limit and low CPU priority instead | 21 | 8 | The limit rose to its maximum in a later period: 2.8 cores, and a p99 of 62 ms |
| A rate that follows the backlog (`WriteRateController`) | 20, 15 | 11 | Chosen, at a higher load. A fixed rate would stall a fast fill. |

Low priority was dropped: under a saturated CPU it would starve compaction until writes stop. Direct I/O was not built, because reads of
new files would miss the page cache.

The controller's first version gave a flush one second, whatever waited behind it. In a fill on a busy machine, RocksDB delayed writes for
three waiting memtables. The limit is now lifted at two, and a later fill had no delay. Deletion first had a fixed rate of 200 MiB/s; it now follows the
write rate, so that replaced files cannot pile up. That change was not measured.

## Costs

After a fill of 10 million tasks the table files took 3.8 to 4.5 GiB, against 2.5 in 0.2.0, with the fixed deletion rate. A fill of 20 million tasks
of 256 B on three replicas did not end within about 235 s; in 0.2.0 it had taken 268 s on a contended host. With one replica on a saturated
machine, both versions had written 26 GB when their runs were stopped after 112 s. So a slower fill is neither shown nor excluded.

With 200 million task keys, the `fdatasync` p99 fell from 5.4 to 1.7 ms, but the dispatch p50 stayed at 6.6 ms, against 2.7 when empty.
**Wrong guess: that compaction caused most of that.** The remaining cause was not measured; the lookups are the next suspect.
