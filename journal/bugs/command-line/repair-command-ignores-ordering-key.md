# A repair command changed another ordering key's task

**Found by** an independent tester (a model).

**How it showed.** `task cancel QUEUE fee --ordering-key account-4 --successors cancel` cancelled the tasks of `account-0`, which is in the same partition.

**Cause.** The look-up uses the ordering key only to find the partition, and the command then sent the key of the task that it had found.

**Fix.** It compares the two keys, and exits with 4 before it asks or changes anything.

**Cost.** None.

**Test.** `IncompleteCommandTest.repairsNoTaskOfAnotherOrderingKey`.
