# A scheduled task of a new queue overtook the replay

**Found by** an independent tester (a model).

**How it showed.** After the backup, `payouts` was created, a payout scheduled and a charge enqueued. After the restore and the same requests, the payout ran first.

**Cause.** Only restored queues deferred their due scheduled tasks.

**Fix.** The catalog records that a replay is running, until `paused` is first set on a restored queue, which `backup resume` does. A queue that is created meanwhile, in any group,
is marked. A shard defers its due scheduled tasks, and reads the catalog once per second until the replay has ended. The record names up to 16 restored queues, which the shard also
reads, so the replay ends too if a broker of 0.4.0 resumes them or if they are deleted.

**Rejected.** A mark that only `backup resume` clears: after a resume by hand or by 0.4.0, scheduled tasks of every later queue would never run, and nothing would show why.
For that reason, a backup without queues starts no replay. Creating the queue paused would stop programs that use a new queue in a restored cluster.

**Cost.** Two additive fields. A marked queue's scheduled tasks need one read of the catalog after each takeover, so they wait if its store group is down at that time.

**Test.** `RestoredScheduleTest`, with expected failures for a backup without queues and for a queue that was resumed early.
