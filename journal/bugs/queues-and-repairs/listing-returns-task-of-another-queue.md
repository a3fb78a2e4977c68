# A listing returned, and a purge cancelled, a task of another queue

**Found by** an independent tester (a model).

**How it showed.** Workers continued tasks in queue B while queue A was listed or purged. The listing had tasks of B, and the purge cancelled 2 of 98 steps there.

**Cause.** The owner reads an index page and then its tasks, and rechecked only each task's state.

**Fix.** It also compares the queue ID and the task ID. Each repair of a page carries its selection, and the owner checks the queue ID again before it applies it.

**Cost.** None.

**Test.** `RepairSelectionTest.listsNoTaskThatContinuedInAnotherQueueDuringTheScan`. Its first version passed without the fix: an empty state skips the page, so it needs a second task.
