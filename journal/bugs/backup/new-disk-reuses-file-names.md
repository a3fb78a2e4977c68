# A follower on a new disk destroyed the shipped backup

Found by an independent tester (a model).

**How it showed.** After the follower got an empty disk, `rsync` overwrote the old base and kept the old later files, so no cut of the copy could be restored. With `--ignore-existing`, the copy stayed old.

**Cause.** The names began at 1 again.

**Fix.** A name has the [ID of its process](../../follower-identity.md), and the readers handle several backups in one directory.

**Cost.** 0.5.0 does not see the new files. It restores only the cuts from before the upgrade.

**Test.** `ContinuousBackupTest.shippedCopyRestoresEveryCutAfterTheFollowerGetsAnotherDisk`, which also gives the follower an older snapshot of its disk.
