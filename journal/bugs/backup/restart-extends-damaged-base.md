# A restarted follower extended a damaged base

Found by an independent tester (a model).

**How it showed.** By reading: a restart checked only the headers, so the follower kept reporting cuts that needed a file with damaged content.

**Fix.** After a restart, it reads those files between its other steps. After a damage it reports a gap, copies a new base, and reports no cut until that is complete. The commits continue, so a standby
that has applied the file is not affected. Reading the files before the first step was rejected, because the logs could outrun a large base.

**Cost.** A restart reads the current base once. Until then, and for damage that occurs later, only `backup verify` finds it.

**Test.** `ContinuousBackupTest.restartedFollowerReplacesABaseWithDamagedContent`.
