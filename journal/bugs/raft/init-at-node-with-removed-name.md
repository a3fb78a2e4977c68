# `store init` at a joining node with a removed replica's name

**Found by** an independent tester (a model).

**How it showed.** The command failed after 60 s, although the cluster was initialized.

**Cause.** The node had the name of an initial member, so it waited to see all members intact, which only a current member can.

**Fix.** A node whose survey shows that it is not a member saves that it [was added](removed-name-at-another-address.md), and does not wait.

**Test.** `MemberChangesTest.confirmsTheInitializationAtAJoiningNodeWithARemovedName`.
