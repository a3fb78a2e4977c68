# A scheduled task of a new queue overtook the replay

**Found by** an independent tester (a model).

**How it showed.** After the backup, `payouts` was created, a payout scheduled and a charge enqueued. After the restore and the same requests, the payout ran first.

**Cause.** Only restored queues deferred their due scheduled tasks.

**Fix.** The catalog records that a replay is running, until `paused` is set on every queue that ran in the backup, which `backup resume` does. A queue that is created meanwhile, in any group,
is marked. A shard defers its due scheduled tasks, and reads the catalog once per second until the replay has ended. The record names up to 16 restored queues, which the shard also
reads, so the replay ends too if a broker of 0.4.0 resumes them or if they are deleted.

The first version ended the replay at the first resume, and started none for a backup without queues; the task overtook in both cases. The catalog now counts the queues that remain. Without any,
`backup resume` ends the replay by creating a queue with a reserved name, because an owner of 0.4.0 cannot handle a new request type.

**The timeout.** An operator who has resumed some queues and is done sends the same requests as one who replays more later. The task must run in the first case and wait in the second, so no rule serves both without a limit.
The replay therefore ends 24 hours after the first resume, or after the start without queues.

**Rejected.** A mark that only `backup resume` clears: after a resume by hand or by 0.4.0, scheduled tasks of every later queue would never run, and nothing would show why.
Creating the queue paused would stop programs that use a new queue in a restored cluster.

**Cost.** Seven additive fields. If `backup resume` is skipped and a queue stays paused, or the backup has none, scheduled tasks of new queues are up to 24 hours late, with a warning in the log. A marked queue's scheduled tasks need one read of the catalog after each takeover, so they wait if its store group is down at that time.

**Test.** `RestoredScheduleTest`.

**Open.** An independent tester (a model) found that a catalog owner of 0.4.0 does not end a replay that a newer owner has begun to time, because it does not count resumptions. No fix was tried. That case and a replay beyond the timeout are expected failures in `RestoredScheduleTest`. A resumed queue also defers its due tasks while a new queue of its group does.
