# A block-level rollback went unnoticed once its witnesses had restarted (partly open)

Found by a developer (a model), by reasoning. Replica b returned to a snapshot while c lagged and a was down. Then b and c elected a leader without the writes that a and b had confirmed.
A disk that returned after an empty one had replaced it had the same effect.

**Cause.** Peers kept their evidence of a replica's progress only in memory.

**Fix.** Each replica keeps a generation per peer, and that peer saves it. It rises at each start, [each second](rollback-of-idle-group.md), and before the admission of a suspect replica.
A peer with a higher value makes the replica suspect. Two replicas exchange votes only after that comparison, and a generation rises only after it, so restarts cannot hide a rollback.

Saving the peers' log positions was rejected: a restart or a replacement need not change them. One counter for all peers was rejected too: a replica that restarts alone would overtake the saved value.

**Cost.** Up to three small file replacements per second and group, off the commit path. A start waits up to 2 s for the peers to save a generation. Two status fields, which 0.4.0 ignores.

**What remains, and why no protocol can close it.** Take two executions that agree until c stops and b is snapshotted.

1. Replicas a and b lose power at that instant, and a never returns. Replicas b and c are an intact majority, so they must serve.
2. Replicas a and b confirm a write and stop. Then b returns to the snapshot, and a stays down. Replicas b and c must not serve.

In both, b and c start with identical disks and get no message from a. Their clocks do not help, because the outage in the first can have any length. They therefore act alike.
Waiting for all replicas after every restart would break the first. Only a counter outside the disk, or the operator's deletion of the marker, tells the two apart.
A snapshot from the last second before c stopped is missed too. Closing that second would put an fsync of every replica on the commit path.

**Tests.** `ReplicaIntegrityTest.waitsAfterABlockLevelRollbackWhileTheCompleteLogIsDown` and `RecoverySimulationTest.losesNothingAfterABlockLevelRollbackToBeforeAnotherReplicaStopped`.
The second execution is the expected failure `knownIssueWaitsAfterABlockLevelRollbackThatOnlyTheStoppedReplicaCanExpose`.
