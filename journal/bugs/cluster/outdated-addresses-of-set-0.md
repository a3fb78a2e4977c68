# Other sets never learned the new addresses of set 0

Found by an independent tester (a model). After set 0 had restarted with new addresses, `store replicas` on another set failed for good, although the cluster was healthy.

**Cause.** That command finds set 0 through the layout's copy, which only commands updated.

**Wrong guess.** Each set's leader published its addresses by itself. A node cannot tell a move from a copy, so [a copy redirected its original](../store-recovery/copies-change-original.md), and that fix was reverted.

**Fix.** Only the operator can state that the nodes have moved, so `store replicas` takes `--other-sets`, and its error names that option.

**Tests.** `ReplicaSetsCommandTest.changesTheReplicasOfAnotherSetAfterSetZeroHasMoved` and `tellsTheOtherSetsOfTheNewAddressOfSetZero`.
