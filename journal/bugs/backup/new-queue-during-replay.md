# A scheduled task of a new queue overtook the replay

**Found by** an independent tester (a model).

**How it showed.** After the backup, `payouts` was created, a payout scheduled and a charge enqueued. After the restore and the same requests, the payout ran first.

**Cause.** Only restored queues deferred their due scheduled tasks.

**Fix.** The catalog records that a replay is running, until `paused` is set on every queue that ran in the backup, which `backup resume` does. A queue that is created meanwhile, in any group,
is marked. A shard defers its due scheduled tasks, and reads the catalog once per second until the replay has ended. The record counts the awaited queues.

The first version ended the replay at the first resume, and started none for a backup without queues; the task overtook in both cases. The catalog now counts the queues that remain. Without any,
`backup resume` ends the replay by creating a queue with a reserved name, because an owner of 0.4.0 cannot handle a new request type.

**No timeout.** An operator who has resumed some queues and is done sends the same requests as one who replays more later. The second version therefore ended the replay 24 hours after the first resume,
and the task overtook a longer replay. Doubt must mean delay, so only the operator's requests now end it, as only they end a restored queue's pause. A repeated warning names an awaited queue.

**Brokers of 0.4.0.** An independent tester (a model) found that `backup resume` succeeded and left the tasks waiting, because a catalog owner of 0.4.0 does not lower the count. The count is now only an upper bound: while it is
positive, a shard scans the catalog for an awaited queue that is still paused, and continues from that queue a second later. That replaced a sample of 16 queues, which ended the replay at such an owner's first resume.

Such an owner also ignores the reserved name and the confirmation of a pause, which had the same symptom. The command adds a label to those requests, which a newer catalog discards.
If the result has the label, the command removes it and fails. A new request field would have changed the public API for one command.

**Rejected.** A mark that only `backup resume` clears: after a resume by hand or by 0.4.0, scheduled tasks of every later queue would never run.
Creating the queue paused would stop programs that use a new queue in a restored cluster.

**Cost.** Six additive fields and a reserved label. If `backup resume` is skipped and an awaited queue stays paused, or the backup has none, scheduled tasks of new queues wait until the operator acts.
A resumed queue also defers its due tasks while a new queue of its group does. A marked queue's scheduled tasks need one read of the catalog after each takeover, so they wait if its store group is down at that time.
After a resume by 0.4.0, that read is a scan of all queues, until a newer owner creates the reserved queue or updates `paused` of each awaited one.

**Tests.** `RestoredScheduleTest`.

**Open.** A restored queue that an owner of 0.4.0 resumes and pauses again defers scheduled tasks until `paused` is set once more. Its row equals that of a queue that had two other updates
and still awaits its replay, so ending the wait could reorder. Since 0.5.0 no such broker can run, and the command sends [a request of its own](repeated-backup-resume.md).
