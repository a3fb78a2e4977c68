# `store recover` never finished after a replica move

Found by an independent tester (a model). Each repeat demanded the address of the removed replica.

**Cause.** Emptied replicas used and reported the initial members, and so [refused the survivor's pre-vote](../raft/missed-replica-change.md).

**Fix.** A suspect replica uses and reports the members of its survey. It has no cost.

**Test.** `MemberChangesTest.recoversFromTheLossOfAMajorityAfterAMove`.
