# A task of 0.3.0 whose key has the form of a step's could not be repaired

**Found by** an independent tester (a model).

**How it showed.** After the upgrade, `task show`, `key retry` and `key cancel` got `TASK_NOT_FOUND`, and the task blocked its account.

**Cause.** Such a key was only looked up as a step of another task.

**Fix.** If there is no such step, the gateway asks for the enqueued task of that key. A key whose first queue is no valid name is an ordinary key.

**Cost.** A second request for a step that is not found. During a rolling upgrade, its repair gets `UNAVAILABLE` at an owner of 0.4.0.

**Test.** `StepFormTaskKeyTest`.
