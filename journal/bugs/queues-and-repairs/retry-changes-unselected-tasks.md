# A retry changed tasks that nobody had selected

**Found by** an independent tester (a model).

**How it showed.** "Retry 1,500 tasks" retried 3,000. The filter "bank timeout" retried tasks whose last error was an expiry. An open dialog retried a task that had run and blocked again.

**Cause.** A repair excluded only new IDs and the successors that a cancellation had released. Its preview was another selection, its filter ignored expiries, and no repair compared the attempt.

**Fix.** A task's record notes the lowest unallocated task ID at each change of state, and a repair selects only tasks that have not changed since its snapshot ID. The preview and the repair
share a request ID. The filter, the dashboard and the command line use one definition of the last error. Repairs of one task send `expectedAttempt`.

**Cost.** Up to 11 bytes in the record of an unfinished task that has changed its state. Brokers of 0.4.0 ignore the field.

**Test.** `RepairSelectionTest.retriesOnlyTheTasksOfTheDryRunWithTheSameRequestId`, `retriesNoSuccessorThatACompletionReleasedAfterTheFirstPage` and `matchesAnExpiryAsTheLastError`;
the browser test "retries no task that was blocked after its dialog opened".
