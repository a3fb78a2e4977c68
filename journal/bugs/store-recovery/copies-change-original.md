# Recovering copies of a store changed the running original

Found by an independent tester (a model), as a regression before the release. With two initial sets, `store recover` on copies at new addresses paused every queue of the original.
With an added set, the original's layout soon named the copy's node, and 18 of 40 confirmed tasks were lost with the copy.

**Cause.** A copy has the IDs and the stored addresses of its original. The command took the other initial sets from those, and each set's leader [published its own addresses](../cluster/outdated-addresses-of-set-0.md) to them.

**Fix.** Nodes publish nothing. The command uses the stored addresses of other sets only if the recovered set still has one of its own, which a copy beside its original cannot. Otherwise it demands `--other-sets`.
Its clients also ignore the layout's addresses of each set that was named.

**Cost.** A recovery needs `--other-sets` after a move of all their nodes, and the addresses of a moved set 0 need a command again.

**Brokers and other commands** used the layout's addresses beside those that they were given, as in 0.5.0. Given only a copy of set 0, they wrote the other sets' shards to the original.
One rule in the discovery now covers all clients. A set that has none of its stored addresses has moved or is a copy, and it is a copy if its original answers there, or if the client is a recovery.
The client then ignores every stored address, and needs a seed in each set. A recovery stores the addresses that it was given, so later clients need no more seeds than before.
Refusing the stored addresses after every move was rejected, because a set that moves with its disks must keep working. A silent old address delays a client's start by 5 s until the new one is stored.

**Later.** A copy that serves without `store recover` looks like a move while its original is down, so [the probe was removed](snapshot-reaches-returning-original.md).

**Tests.** `ReplicaSetsCommandTest.copyOfAnAddedSetLeavesTheLayoutOfTheOriginalUnchanged`, `recoveryOfCopiedInitialSetsWritesOnlyToNamedSets`, `recoveryOfCopiesWithAnAddedSetWritesOnlyToNamedSets`,
`clientOfRecoveredCopiesWritesOnlyToThem` and `clientOfCopiesWithTheStoredAddressesOfTheirOriginalWritesOnlyToThem`.
