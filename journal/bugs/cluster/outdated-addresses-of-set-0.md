# Other sets never learned the new addresses of set 0

Found by an independent tester (a model). After set 0 had restarted with new addresses, `store replicas` on another set failed for good, although the cluster was healthy.

**Cause.** That command finds set 0 through the layout's copy, which only commands updated.

**Fix.** The leader of a set's first group compares its nodes with the layout each second, and stores them in all sets if one is missing. An option for the addresses would have left every other client of the copy without them.

**Cost.** One mostly idle thread per store node.

**Test.** `ReplicaSetsCommandTest.tellsTheOtherSetsOfTheNewAddressOfSetZero`.
