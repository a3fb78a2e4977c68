# A follower that started before a restore reported cuts of the empty store

Found by an independent tester (a model).

**How it showed.** A new store got a follower, and then became a standby. Its directory restored as an empty cluster, with a time after the source's tasks had been confirmed.

**Cause.** The follower withheld cuts only [during a restore](follower-during-restore.md), and took a store without rows for a finished one.

**Fix.** It writes no cut until it has read a row other than the store's own. Rejecting such cuts in the readers would not help, because the later files that show the restore may never be shipped.

**Cost.** One more byte in the files of format version 2. A store that no broker has used has no cut. Such cuts in the files of 0.5.0 still restore.

**Test.** `ContinuousBackupTest.reportsNoCutBeforeTheFirstUseOfTheStore`.
