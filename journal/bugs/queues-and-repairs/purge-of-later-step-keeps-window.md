# A purge of a later step's queue left the deduplication window open

**Found by** an independent tester (a model). A task with a deduplication ID continued in a second queue, which was purged. The producer enqueued the
work again, got `duplicate: true` for the cancelled task, and nothing ran.

**Cause.** An enqueue read the window's task only if the window preceded the latest purge of its own queue.

**Fix.** An enqueue that meets an open window always reads its task. `is_purged` ends the window, and for an unfinished task the latest purge of the current step's queue decides whether the
enqueue must wait. The task's key can expire before its window, so the cancellation of a later step also raises `purged_step_id_limit` in the purge row of the first queue.
One purge row per group was rejected, because it would have ended the windows of unrelated queues.

**Cost.** A discarded enqueue reads one more row unless the task is in memory, and two for a task in another queue. An enqueue that finds no window reads the same rows as before.

**Test.** The cases of `DeduplicationWindowTest` with a later step. The simulation's `DeduplicationWindows` now refuses a discard for a purged task.
