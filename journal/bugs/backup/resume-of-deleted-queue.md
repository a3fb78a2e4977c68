# `backup resume` failed on a queue that had been deleted

**Found by** `DataLossHistoryTest`.

**How it showed.** In one of three runs on a loaded machine, the command failed with `OUTCOME_UNKNOWN`.

**Cause.** The first try of an update had an unknown outcome, and its retry found the queue deleted. The command expected only `QUEUE_NOT_FOUND`.

**Fix.** After a failed update, the command reads the queue.

**Cost.** None.

**Test.** `IncompleteCommandTest.resumesTheOtherQueuesIfOneIsDeletedBetweenTwoTries`.
