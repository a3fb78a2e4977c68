# A removed replica's name at another address

**Found by** an independent tester (a model).

**How it showed.** After the name was added again, an intact majority elected no leader. A leader with the old address in its `--nodes` instead refuses the change, and reports the node as not running.

**Cause.** `PeerNetwork` never replaced a configured address, and `MemberChanges` checked only the leader's link.

**Fix.** A node saves that it has joined a running cluster, and says so with its address in each status request. A peer whose address for that name fails alternates between the two, and saves the one that works.
An added node also tries the addresses that the members report.

Trying the announced address of every node was rejected: it would bypass a proxy that an operator has put between initial members.

**Test.** `MemberChangesTest.addsARemovedNameAtAnotherAddressThanTheMembersOptionsHave`.
