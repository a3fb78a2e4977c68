# A backup of a store that a switchover had ended claimed to be current

Found by an independent tester (a model).

**How it showed.** The scheduled backup and the follower still used the old store nodes. Both reported the present as their time, so a replay would have skipped the tasks of the promoted cluster.

**Cause.** The time came from the clock alone.

**Fix.** A seal has its time, and no backup or cut with a seal claims a later one. The follower's metric therefore stops, and raises the alert. A refusal was rejected, because the old store can be the only copy.
A seal of 0.5.0 has no time, so its backup is as of 1970.

**Test.** `ContinuousBackupTest.cutsOfAnEndedStoreHaveTheTimeOfItsSeal` and `SwitchoverTest`.
