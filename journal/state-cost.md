# The state machine's cost with many shards

## Problem

On `peak` at 100,000 tasks/s, the state machines of the three replicas took 22 µs per task: apply 8.1, the writer 5.8, readers 3.6, the archive 2.4, RocksDB's background work 1.5 and the sweeper 0.5.
With four queues they take about 4.5. The goal was 10 µs, and **it is missed.** With the changes below, and with fewer rows and scans from the owners, three runs at full size took about 13.5 µs:
apply 3.3, the writer 5, readers 1.9, and the archive and RocksDB 3.3.

A task had 7.3 mutations in 0.9 commits, each for another shard. Every prefetch loop covered one commit, so it had about eight loads, and each commit first waited for three dependent misses on its lease record.

## Changes

A leader's commands and reads were recorded, and replayed in real time into one state machine, at 33,000 tasks/s on 341 shards. Both builds ran at the same time on a host with heavy steal,
where everything cost up to twice as much as at full size. The figures are µs per task for three replicas, from one to three runs. A share is of one thread's profile.

| Change | Before | After |
|---|---|---|
| Apply indexes the mutations and publishes the leases once per log entry, and prefetches the leases and chain heads. | 6.2, 6.4 | 4.7 to 4.9 |
| The writer loads both keys of 128 probable replacements before it compares them. | Writer 10.6, 11.2 | 9.4 to 9.8 |
| `ExpiryBounds` lets the sweeper skip a range until one of its rows can have expired. | 0.9 | 0.2 |
| The archive's search for dropped shards reads an array instead of a skip list. | 21% | Under 2.5% |
| The key filter also has the first 9 bytes of scanned keys, so a scan of an empty range opens no iterator. | Readers 4.2 | 4.0 |
| The scan index holds four bytes of each key, so most of its comparisons read no key. | 18% | 14.5% |

The prefix filter gains little in the replay, whose queues with scans also had stored rows. A prefix stays in the filter until that is rebuilt.
After a restart, the sweeper's gain returns only once it has read each range, which takes hours with millions of rows.

**A cost.** [The second spare buffer](bugs/overload/fill-delays-live-queues.md) lets 0.67 instead of 0.60 rows and tombstones per task reach RocksDB, which cost the writer 0.4 µs in the replay. It was kept, because a write of one range may now take twice as long before it delays commits.

## Not kept or not built

- **Four larger buffers instead of six** saved the writer 1.3 µs of 9.4, and the other threads took 1.0 more. They leave no room for a second spare buffer.
- **Archiving the rows of several buffers together,** or calling smaller segments large, would remove the first merge of segments from a benchmark's first minutes. Over a retention of days each row would still be merged twice, so neither was built.
- **Wrong guess: that the readers mostly pay for empty ranges.** There are only 0.04 scans and 0.03 point reads per task. Most of their time is disk reads of the archive, for duplicates and key histories, and the first sort of a shard's buffered history rows.

## What stands in the way

Two archived rows per task take three fifths of the writer, for their sort, columns and files, and nearly all of the archive's threads. That is about 5 µs, and no part of it has over a tenth of the writer.
Only [one record per task, in blocks that the owner sorts](store-cost.md#design-the-archive-takes-blocks), would halve it. Most of the rows that reach RocksDB are the records of rarely used partitions.

**Tests.** `StoredKeyFilterTest` counts the empty ranges that pass the filter, and `ExpirySweeperTest` checks when a range is read again. `GroupStateMachineModelTest` covers the rest.
