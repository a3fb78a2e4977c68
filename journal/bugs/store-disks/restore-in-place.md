# A replica that was restored in place counted as intact

Found by an independent tester (a model). After `rsync -a --delete` from an older copy, 200 of 200 confirmed tasks were lost.

**Cause.** The directory was judged by one file that never changes while the node runs, so rsync skipped it.

**Fix.** The [progress marker](lost-log-end.md) has a new name after each write. Every restore must therefore create the old name again, with another birth time, or leaves two markers.
Either makes the replica a copy.

Comparing change times cannot work: after `cp -a` over the directory, inodes, contents and times look exactly as after an earlier crash and a `chmod -R`. Inodes alone do not either, because ext4 reuses them at once.

**Cost.** That of the marker.

**Test.** `GroupStorageTest.detectsARestoreInPlaceAfterASingleWrite`.
