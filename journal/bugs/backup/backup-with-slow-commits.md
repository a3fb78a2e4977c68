# Every backup failed while a commit took over 1 s

Suspected by an independent tester (a model). With a delay of 1.1 s in each fsync, the store confirmed tasks, but `backup create` failed in all five tries.

**Cause.** A leader's pause of its writes ended after 1 s, and had to include the commit that fixes the snapshot.

**Fix.** That timeout covers only the wait for the snapshot's request. The commit has 10 s.

**Cost.** During a backup on a slow disk, writes wait for that whole commit.

**Test.** `StoreNodeTest.exportsWhileACommitTakesOverOneSecond`.
