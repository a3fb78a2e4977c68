# A client of a snapshot reached the original once that returned

Left open by [the first fix](copies-change-original.md), and shown by its author (a model) with real processes: a broker that had started on the snapshot of set 0 while the original was down wrote its tasks to the original.

**Cause.** A set with new addresses counted as a copy only if its original answered at that moment. A client also trusted any layout that it learned after its start, as it does if the nodes are still replaying their logs.
And a set that was added to a copy inherited the original's addresses.

**Fix.** No probe tells a copy from a move, so both get one rule: a client uses no stored address until it has seen a layout in which each set of its seeds has a current one. `store replica-sets` first stores the addresses that it was given.
`store replicas` takes `--other-sets`, which is also how it [finds a moved set 0](../cluster/outdated-addresses-of-set-0.md).

**Cost.** After a real move of all nodes of set 0, a starting broker needs an address of each set, or waits until that command has run.

**Tests.** `ReplicaSetsCommandTest.clientThatStartsOnCopiesWhileTheOriginalIsDownNeverReachesIt`, `clientThatLearnsTheLayoutOfACopyAfterItsStartNeverReachesTheOriginal` and `setThatIsAddedToCopiesLeadsNoClientToTheOriginal`.
