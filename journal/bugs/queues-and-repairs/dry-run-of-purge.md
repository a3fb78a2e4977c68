# A dry run of a purge never ended

**Found by** an independent tester (a model) of [the fix of purges](../sqs/purge-leaves-messages.md).

**How it showed.** With a worker running, `allStates` and `dryRun` listed 30,000 results for 300 tasks.

**Cause.** A purge restarts a partition when a task has changed its state, which ends only because it removes what it lists.

**Fix.** The combination is refused. The field is new in 0.4.1, and `GetQueue` has the counts.

**Cost.** None.

**Test.** `RepairSelectionTest.refusesAPurgeWithAFilterOrAnotherAction`.
