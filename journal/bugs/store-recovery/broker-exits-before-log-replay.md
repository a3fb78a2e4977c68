# A broker exited while the store restarted after a set's removal

Found by an independent tester (a model). The broker reported that its addresses covered only set 0 of 2.

**Cause.** The removal was only in the log of the one node that had started. Without a leader, that node had not applied it, and reported no stored layout.

**Fix.** A refusal of the seeds is final only if it repeats after every seed without a layout has caught up. Until then the client waits, and logs the reason.

**Cost.** A wrong address of a node that has no leader makes a broker wait instead of exit.

**Test.** `ReplicaSetsCommandTest.clientWaitsForANodeThatMayNotHaveAppliedTheRemovalOfAnInitialSet`.
