# `store init` at a joining node with a removed replica's name

**Found by** an independent tester (a model).

**How it showed.** The command failed after 60 s, although the cluster was initialized.

**Cause.** The node had the name of an initial member, so it waited to see all members intact, which only a current member can.

**Fix.** Open. A node that is not among the known members should not wait for the initialization.

**Test.** None.
