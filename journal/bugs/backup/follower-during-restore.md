# A follower that started during a restore reported cuts that could not be restored

Found by an independent tester (a model).

**How it showed.** A supervisor started `backup follow` with the new store nodes. Its metric stayed current, but `verify` and `restore` refused every cut until the next base, up to a day later.

**Cause.** The stream had the restore's unfinished format rows. The readers refused any such row, although a later commit replaces it, and the follower never looked at them.

**Fix.** A format row is judged at a cut. The follower writes no cut while a shard's row is unfinished, and the readers skip the rows that a later one replaces. So the affected directories of 0.5.0 restore too.
Beginning a new base after the restore was rejected, because it is a gap. The retention runs without cuts, or the directory of a standby's follower would grow without limit.

**Cost.** The files have format version 2, for the set of unfinished shards. The follower reads each mutation's key.

**Test.** `ContinuousBackupTest.reportsNoCutDuringARestoreIntoTheStore`, `StandbyTest.followsASourceThroughARestoreIntoIt`, and `BackupOfEarlierReleaseTest` for the files of 0.5.0.
