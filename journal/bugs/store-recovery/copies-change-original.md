# Recovering copies of a store changed the running original

Found by an independent tester (a model), as a regression before the release. With two initial sets, `store recover` on copies at new addresses paused every queue of the original.
With an added set, the original's layout soon named the copy's node, and 18 of 40 confirmed tasks were lost with the copy.

**Cause.** A copy has the IDs and the stored addresses of its original. The command took the other initial sets from those, and each set's leader [published its own addresses](../cluster/outdated-addresses-of-set-0.md) to them.

**Fix.** Nodes publish nothing. The command uses the stored addresses of other sets only if the recovered set still has one of its own, which a copy beside its original cannot. Otherwise it demands `--other-sets`.
Its clients also ignore the layout's addresses of each set that was named.

**Cost.** A recovery needs `--other-sets` after a move of all their nodes, and the addresses of a moved set 0 need a command again.

**Open.** As in 0.5.0, other clients of a store whose sets have changed use the layout's addresses beside those that they were given, and a recovery uses them for a set that `--other-sets` omits.

**Tests.** `ReplicaSetsCommandTest.copyOfAnAddedSetLeavesTheLayoutOfTheOriginalUnchanged`, `recoveryOfCopiedInitialSetsWritesOnlyToNamedSets` and `recoveryOfCopiesWithAnAddedSetWritesOnlyToNamedSets`.
