# A ready task lost a confirmed signal after its partition was evicted

**Found by** seed 4145799 of the simulation at fa4e9081, through `TaskSignalRules`. It was the only such seed of over 100,000.

**Cause.** An index row of a ready task has a copy of its record, which a signal removes. A signal changes no count, so it did not mark the partition as changed,
and the owner could evict and reload the partition while that commit was in flight. The new index did not wait for the commit, and read the old copy.
The task's lease then started from that copy, and overwrote the record that had the signal.

**Fix.** `ReadyTasks.replacePointers` marks the partition as changed, which keeps it in memory until the commit is confirmed.

**Cost.** The first signal to a ready task also writes the partition's record.

**Test.** That seed passes, and `EvictedSignalScenarioTest` loses the signal without the fix.
