# A store whose group directories were deleted started empty

Found by a developer (a model), by reading. With `raft/group-N` and `state/group-N` deleted on every replica, as on the only one of a one-node store, the group served without its data.

**Cause.** Nothing outside those directories showed that the group had existed, so it looked new.

**Fix.** A node creates each group's progress marker before it joins a cluster. A member with neither that marker nor a vote therefore knows that it has lost data, and waits for its peers or for `store recover`.

**Cost.** None.

**Test.** `ReplicaIntegrityTest.doesNotTakeTheLossOfEveryLogForANewGroup`.
