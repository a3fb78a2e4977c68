# An exception group hid a permanent failure or a release

Found by an independent tester (a model).

**Symptom.** Inside an `asyncio.TaskGroup`, a declined payment ran three times, and a release counted as a failure.

**Cause.** The worker did not look into the group.

**Fix.** It takes a permanent failure first, then any other failure, and a release only if the group has nothing else.

**Cost.** None.

**Test.** `test_error_decides_the_outcome`.
