# A signal was reported as not applied while its first try was on its way

**Found by** an independent tester (a model). A gateway repeats a request after a broken link. The repeat could get `TASK_NOT_FOUND`, and the delayed first try
could then arrive after the task's enqueue and be applied. The tester found this by reading, and the test below reproduces it.

**Cause.** Only retryable errors and `QUEUE_NOT_FOUND` became `OUTCOME_UNKNOWN` for a call in doubt.

**Fix.** The owner answers a signal or repair of a missing task with `OUTCOME_UNKNOWN` if an earlier try is in doubt.

**Cost.** One more retry by the client, only after a fault.

**Test.** `SignalTest.missingTaskIsNoFinalAnswerWhileAnEarlierTryCanStillArrive`.
