# A restore selected the backup of an abandoned store

Found by an independent tester (a model).

**How it showed.** After a promotion, the old store and its follower ran on, and both followers' files were shipped to one destination. A restore printed a current time, but lacked the promoted cluster's 20 tasks.

**Cause.** The selection among [several backups](new-disk-reuses-file-names.md) compared only the times of their cuts.

**Fix.** A directory with the files of several stores is refused. The check is per follower process, because a backup whose first files have expired looks like a damaged continuation of another.

**Cost.** A restore reads the last file of each follower process. The operator must separate the files first.

**Test.** `ContinuousBackupTest.refusesADirectoryWithTheBackupsOfSeveralStores`.
