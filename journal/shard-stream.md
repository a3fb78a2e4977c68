# The shard stream

## Problem

Shard moves, continuous backups and a standby all need a shard's rows and then its commits, while the shard serves. A copy of retained rows takes
hours, so it must survive its own crash and changes of the leader. A cluster without a reader must pay nothing. The options were compared by reasoning.

## Where the commits come from

| Option | Why not |
|---|---|
| A bounded buffer of applied commits on every replica | The first plan. Every replica must learn of a reader before the first commit, and forgets it at a restart. At tens of MB/s, an affordable buffer lasts a few seconds, so each restart of a reader would start the copy again |
| A row per commit | Doubles the writes, and a dead reader fills the disks |
| **The Raft log** | Chosen. Every replica has it on disk, the apply path does not change, and the limit for a replica that is down also bounds a reader |

The log has operations and not their results, so it includes fenced, repeated and early commits. A reader's position therefore has the shard's lease, and
the reader runs `LeaseRules` again. Each page of rows has the lease too, which checks that replay.

The first interface was `readCommits(shard, afterSequence)`. A sequence does not locate an entry, and after `store recover` the same sequence names another commit.
A position has the entry's term and index instead. A recovery derives its term from the clock, so a reader of lost entries gets a gap and not a mix of two histories.
A reader of one shard scans its whole group's log, so one position can hold any number of a group's shards.

A leader's disk can still have the uncommitted entries of an earlier term at indexes that its followers have committed. It serves no entry until its disk has one of its own term.

## Where the rows come from

| Option | Why not |
|---|---|
| One snapshot for the whole copy, as for a backup file | It ends with its leader, and the log would have to be kept for hours |
| A snapshot per page | Each forces the write-behind buffers to the database |
| The database as it is, with a replay from an earlier position | The target would pass through states that the source never had, which the archive's contract forbids |
| **A snapshot that all readers of a group share for 2 s** | Chosen. A reader applies the commits through the page's position, and then the page. The cursor is a key, so it is valid on every replica |

Rows that are older than the applied commits undo them. `ShardImporterTest` fails if the importer does not pass its position as the minimum.

## Cuts

A backup file's pause lasts until a snapshot's entry is committed. A cut needs only a position, and takes each leader's last committed entry while all leaders defer new writes.
A write in the cut was sent before its leader paused, so what caused it was committed before any position was read. That takes one round trip, and no wait for the disk.
An empty write afterwards proves that the leader was not deposed. The node draws the pause's ID, because a repeated request with the reader's ID could renew a pause that had expired.

## The throttle

A fixed rate is too high for a busy cluster and too low for an idle one. The reader times a small commit at the source beside each page, and the importer one at the target after it.
While those take 10 ms longer than the fastest recent one, the pause after a page doubles, up to 15 times the page's duration. Commits are never throttled, since a reader that falls behind must start again.

## Measurements

One importer copied 2 million retained rows of 77 bytes between two groups of three nodes. All ran in one process, on four cores of a busy machine. Another client timed small commits in both groups.

| Run | Copy | Commit p99 without the copy | With it |
|---|---|---|---|
| 1 | 11.5 s | 8.1 ms | 34.2 ms |
| 2 | 8.9 s | 14.9 ms | 29.7 ms |
| 3 | 10.8 s | 12.6 ms | 31.3 ms |

That is about 200,000 rows/s, so a week of task keys still needs rows that travel as the archive's blocks. The throttle's share of these times was not measured.
