# Three copies from before a growth to five replicas served alone (partly open)

Found by an independent tester (a model). The first three nodes were restored from copies, and started before the two intact ones. They served without 50 confirmed tasks, although `--nodes` listed all five.

**Cause.** Only [copies of fewer than three members](early-copy-of-first-replica.md) allowed for a later growth.

**Fix.** Copies also wait while any known peer has not answered. The added replicas' configuration then shows the loss of a majority.

**Cost.** A start from copies needs `store recover` while the nodes know a stopped former replica.

**What remains, and why.** If the options lack the added nodes too, and those have not connected, the copies have the files, options and messages of a store that never grew, after a move to new volumes.
So both resume, or both wait.

The second choice was tried: copies of any number of members waited for `store recover`. That removes this fault, but also the documented start from copies of all replicas: in the script of that
procedure, no broker became ready. The change was dropped, because it would stop every moved store to protect one whose `--nodes` is outdated and that has lost a majority of its disks.

**Tests.** In `MemberChangesTest`: `electsNoCopyFromBeforeAGrowthWhileTheAddedReplicasAreDown`, and the expected failure `knownIssueElectsNoCopyWhoseOptionsLackTheAddedReplicas`.
