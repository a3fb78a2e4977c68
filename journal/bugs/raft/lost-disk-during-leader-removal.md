# No leader after a disk was lost while the leader removed itself

Found by `RecoverySimulationTest` with seed 465. Nothing was lost, but the group elected nobody.

**Cause.** Only the removed leader had the change's last entry, so it neither campaigned nor voted for another log. A suspect replica took that entry as its floor, and the
remaining replicas were no majority of the old members.

**Fix.** The floor falls to the longest log of the remaining members, if all of them answer and every removed replica reports that it is a follower. Every committed entry is on a
majority of the remaining members. The answers must be from a round after that report, because the leader can commit between a member's answer and its own.

**Rejected.** Always leaving a non-member's log out of the floor. That node can still be the leader, and count an acknowledgment of the lost disk.

**Cost.** One status field. The removed node must be running, with this release.

**Tests.** In `RecoverySimulationTest`: `electsALeaderIfOnlyTheRemovedLeaderHasTheFinalConfiguration`, and the original seed. `RecoveryRaceTest.omitsTheEntriesOfARemovedLeaderOnlyInARoundAfterItHasSteppedDown`.
