# A new cluster at a removed replica's address joined the old one

Found by an independent tester (a model). Its workers completed the old cluster's tasks.

**Cause.** Replicas keep calling a removed member, and an empty node adopted the cluster of any caller.

**Fix.** An empty node ignores the status of a node outside its `--nodes`, unless that node is intact and lists it as a member.

**Cost.** An emptied node whose peers are all suspect needs one of them in `--nodes`, as the manual already says.

**Test.** `MemberChangesTest.anEmptyNodeAtTheAddressOfARemovedReplicaStartsItsOwnCluster`.
