# A restored scheduled task overtook the replayed tasks

**Found by** an independent tester (a model).

**How it showed.** A payout was scheduled before the backup, and a charge enqueued after it. After the documented restore, the payout ran first.

**Cause.** A scheduled task joins its key when it is due, also in a paused queue, and so before the replay could begin.

**Fix.** A restore marks each queue as awaiting the replay, until `paused` is set explicitly. Due tasks are skipped while any marked queue of their group has scheduled tasks in the shard, and the timer index is then read
again. Deferring by queue would have reordered a key's scheduled tasks by the order of resumption. `backup resume` also clears the mark of the queues that stay paused. An ordinary pause is unchanged.

A tester of this fix found two faults. A broker of 0.4.0 resumes a queue without clearing the mark, which then deferred its tasks for ever; the mark now counts only while the queue is paused.
And a queue that is created during the replay has no mark. See [new-queue-during-replay.md](new-queue-during-replay.md).

**Cost.** One additive field in a queue's descriptor. A scheduled task that had preceded a lost task now follows it, unless the replay runs it at its position; the backup cannot tell the two cases apart.

**Test.** `RestoredScheduleTest`.
