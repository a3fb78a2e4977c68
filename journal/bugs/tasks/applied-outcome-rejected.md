# An applied failure or release was answered as stale

**Found by** an independent tester (a model).

**How it showed.** The owner's response was lost, the task was leased again, and the gateway's own retry got `STALE_ATTEMPT`. A repeat after a redrive got it too, before any new lease.

**Cause.** The owner compared only the latest attempt and task ID.

**Fix.** The owner looks for the outcome in the task's events. Before the next lease a repeat succeeds. Afterwards the gateway's retry succeeds if the task's latest outcome has its call ID,
and gets `OUTCOME_UNKNOWN` if a later outcome has replaced that ID. A client's own repeat after the next lease still gets `STALE_ATTEMPT`, as every superseded receipt must.

**Cost.** 4 bytes and a tag in the record of a task that has failed or been released.

**Test.** `LateCopyScenarioTest.appliedOutcomeIsNotRejectedAfterTheNextLease` and `LateCopyTest.repeatedFailureSucceedsAfterARedriveUntilTheNextLease`.
The simulation's `FencedAttempts` required the wrong answer after a redrive, and now accepts exactly that repeat.
