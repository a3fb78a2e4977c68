# Recovering copies of a store changed the running original

Found by an independent tester (a model), as a regression before the release. With two initial sets, `store recover` on copies at new addresses paused every queue of the original.
With an added set, the original's layout soon named the copy's node, and 18 of 40 confirmed tasks were lost with the copy.

**Cause.** A copy has the IDs and the stored addresses of its original. The command took the other initial sets from those, and each set's leader [published its own addresses](../cluster/outdated-addresses-of-set-0.md) to them.

**Fix.** Nodes publish nothing. The command uses the stored addresses of initial sets only if the recovered set still has one of its own, which a copy beside its original cannot. Otherwise it demands `--other-sets`.

**Cost.** Initial sets need `--other-sets` after a move of all their nodes, and the addresses of a moved set 0 need a command again.

**Open.** As in 0.5.0, a client of a store whose sets have changed uses the layout's addresses beside those that it was given.

**Tests.** `ReplicaSetsCommandTest.copyOfAnAddedSetLeavesTheLayoutOfTheOriginalUnchanged` and `recoveryOfCopiedInitialSetsWritesOnlyToNamedSets`.
