# Three copies from before a growth to five replicas served alone

Found by an independent tester (a model). The first three nodes were restored from copies, and started before the two intact ones. They served without 50 confirmed tasks, although `--nodes` listed all five.

**Cause.** Only [copies of fewer than three members](early-copy-of-first-replica.md) allowed for a later growth.

**First fix.** In 0.4.1, copies also waited while any known peer had not answered. If the options lacked the added nodes too, the copies had the files, options and messages of a store
that never grew, after a move to new volumes, and still resumed.

**Fix.** Copies of any number of members [wait for `store recover`](../../raft-recovery.md#when-every-replica-is-a-copy).

**Tests.** In `MemberChangesTest`: `electsNoCopyFromBeforeAGrowthWhileTheAddedReplicasAreDown` and `electsNoCopyWhoseOptionsLackTheAddedReplicas`.
