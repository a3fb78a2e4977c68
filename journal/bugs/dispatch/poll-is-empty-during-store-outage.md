# A poll returned nothing during a store outage

**Found by.** An independent tester (a model).

**How it showed.** With a task ready and the store paused for 8 s, a poll returned an empty list after 5 s.

**Cause.** Only [unanswered probes](poll-misses-ready-task.md) made an empty poll fail. The owner answers those from memory, and the pull
then timed out. A pull that failed after more than 1 s, as in a slow takeover, also ended the poll with an empty list.

**Fix.** A poll returns nothing only if its probes are complete, no pull is outstanding and no task is announced. Otherwise
it continues until 5 s after its wait, and then gets `UNAVAILABLE`.

**Cost.** A poll whose ready tasks are withheld for 5 s, as at an owner's lease limit, gets `UNAVAILABLE` too.

**Test.** `EmptyPollScenarioTest`: `returnsTheTaskOrAProblemDuringAStoreOutage` and `awaitsTheNextOwnerAfterASlowPullHasFailed`.
