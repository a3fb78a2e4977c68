# A repair by filter reordered a key's tasks

**Found by** an independent tester (a model).

**How it showed.** A redrive appended a refund before its charge, and `runNow` used the enqueue order instead of the scheduled times.

**Cause.** A page's repairs ran concurrently, and the index of scheduled tasks is in enqueue order.

**Fix.** `redrive`, `runNow` and `reschedule` repair a key's tasks one after the other. After a retryable failure, or half of the call's time, the page returns its own position, so no later task overtakes.
`runNow` scans the shard's index of wall-clock timers. `reschedule` gives all tasks one time, so they join in enqueue order, as documented.

**Rejected.** Sorting each page, which leaves the order between pages wrong.

**Cost.** One commit latency per task of a key. `runNow` also reads the timers of the shard's other queues, and its page token can hold the time and ID of one. It gets `UNAVAILABLE` from an owner of 0.4.0.

**Test.** `RepairSelectionTest.redrivesAStepWhoseFirstQueueIsNotCachedBeforeItsSuccessor`, `runsScheduledTasksNowInTheOrderOfTheirTimes` and `continuesAKeysRedriveInTheNextPageWhenTheCallRunsOutOfTime`.
