# A removed replica's name at another address

**Found by** an independent tester (a model).

**How it showed.** After the name was added again, an intact majority elected no leader. A leader with the old address in its `--nodes` instead refuses the change, and reports the node as not running.

**Cause.** `PeerNetwork` never replaces a configured address, and `MemberChanges` checks only the leader's link.

**Fix.** Open. Use a new name.

**Test.** `MemberChangesTest.detectsARemovedNameAtAnotherAddress` is the expected failure for the wrong reason. The failed election has no test.
