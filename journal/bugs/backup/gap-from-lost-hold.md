# Planned operations gave a follower a gap

Found by an independent tester (a model).

**How it showed.** A follower reported a gap, which ends every standby, in three cases: a second follower had the same path; a store node restarted while the follower was down; a replica set was removed while the follower was distant.

**Cause.** The reader ID was the hash of the path. Holds existed only in memory. The removal waited for a fixed 3 s, while the follower read the imported rows in the target's log at 1 MiB per round trip, only to skip them.

**Fix.** A hold has the [follower's ID](../../follower-identity.md), and each replica saves it in `log-holds`. A follower ends its hold on a group that it has left, and the removal waits until the set has no such hold.
A response covers up to 16 MiB of the log if little of that is for the reader. The follower also renews its holds while one group does not answer.

**Wrong guess.** That one save a second suffices. A node that stopped right after a second follower had started lacked its hold, in one of three runs. A new reader is now saved at once.

**Cost.** With a follower, each replica writes and syncs a small file per group every 2 s. A removal waits up to 10 minutes for a stopped follower.

**Test.** `ContinuousBackupTest.anotherFollowerDoesNotAdvanceTheHoldOfAStoppedOne` and `releasesAGroupOnlyAfterItHasSavedTheMovesOutOfIt`, `LogRetentionTest.keepsTheHoldOfABackupThroughARestartUntilItsEnd`, `LogHoldFileTest`, `RebalancerTest.removesASetOnlyAfterEveryBackupHasLeftIt`.
