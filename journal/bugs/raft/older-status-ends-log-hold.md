# An older status ended a confirmed log hold

**Found by** reading, after `CatchUpTest` had twice counted two copies of the state instead of one on a machine with a load average of 78 or more.

**Cause.** A replica that has copied a checkpoint asks the leader to hold the log from there. The leader read the replica's latest status at its next tick, which could be older than that request and name an expired hold.
It then truncated the log that it had just confirmed, so the replica copied the state again.

**Fix.** An expired hold never replaces a valid one.

**Test.** `LogRetentionTest.keepsAConfirmedHoldDespiteAnOlderStatusWithAnExpiredOne`. That this caused the failures of `CatchUpTest` is not shown: 138 runs without the fix, on busy CPUs, all passed.
