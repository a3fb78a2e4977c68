# Small blob files accumulated, each with a file descriptor

**Found by** a developer (a model), in the file descriptors of a replica during [the soak](../../soak.md).

**How it showed.** At 30,000 tasks/s, a replica opened 16 more blob files a minute, of about 300 kB each. The soak's retention of 15 minutes ends that growth.
By extrapolation, the default of 7 days gives 160,000 files, and passes the 65,536 descriptors of the systemd unit on the third day. No run was that long.

**Cause.** The rows of `RetiredKeyLog` exceed 768 bytes, so each flush writes a blob file that lives for the retention. RocksDB never merges blob files, and keeps each open once it has read it.
`TombstoneCompactor` rewrote them only when they were mostly garbage.

**Fix.** It also rewrites a group's blobs when the files number more than 256 plus one per 4 MiB of their column family. That needs free disk space of 8 times that size, because the input is freed only at the end.
Limiting `max_open_files` was rejected. It would leave the files to every checkpoint and copy, and RocksDB then loads only part of the table statistics that the compactor reads.

One run each on real processes, with `--memory-mib 4` for frequent flushes, one group, 7 days of retention and 5,000 tasks/s for 245 s:

| Build | Blob files |
|---|---|
| Before | Rose to 225, and never fell |
| After | Rose to 252, and were 6 at the next sample. The dispatch p99 stayed below 70 ms around the merge. |

Neither run had a violation. Both failed over 100,000 enqueues in their first 105 s, long before the merge, while the machine's load average was about 100.

**Cost.** At most 4 MiB of rewriting per flush, on average. It comes in one compaction, which delays the group's compactions of tombstones. A merge of gigabytes under load has not been measured.

**Test.** `GroupStateMachineTest.mergesTheBlobFilesOfManySmallFlushes`.
