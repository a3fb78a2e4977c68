# No leader after a disk is lost while the leader removes itself

Found by `RecoverySimulationTest` with seed 465, and still open. Nothing is lost, but the group elects nobody.

**Cause.** Only the removed leader has the change's last entry, so it neither campaigns nor votes for another log. A suspect replica takes that entry as its floor, and the
remaining replicas are no majority of the old members.

**Rejected.** Leaving a non-member's log out of the floor. That node can still be the leader, and count an acknowledgment of the lost disk.

**Test.** `knownIssueElectsALeaderAfterADiskIsLostWhileTheLeaderRemovesItself`, an expected failure.
