# No leader after a replica missed a replica change

Found by an independent tester (a model). An intact majority of one added and one outdated replica elected nobody.

**Cause.** The library refuses the pre-vote of a candidate outside the voter's configuration.

**Fix.** A pre-vote stores nothing, so `RaftNode` passes it on under a member's name. The checks of the leader's liveness and of the log still keep a removed replica from disrupting the group. It has no cost.

**Test.** `MemberChangesTest.electsAnAddedReplicaWithTheVoteOfOneThatMissedTheChange`.
