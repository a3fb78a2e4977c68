# Bug notes: backup, restore and replay

Backups, restores, and the replay that follows. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [A backup copied a restarted former primary](backup-of-former-primary.md)
- [A backup lost messages that moved between shards](backup-of-several-instants.md)
- [A backup of a database that had lost writes claimed to be current](backup-time-after-database-loss.md)
- [A backup of a store that a switchover had ended claimed to be current](backup-of-ended-store.md)
- [A dead follower raised no alert with the manual's certificates](no-alert-without-scrape.md)
- [A delayed Python or Go enqueue overtook the replay](delayed-http-enqueue-overtakes-replay.md)
- [A failed restore left an empty cluster](failed-restore-left-empty-cluster.md)
- [A follower on a new disk destroyed the shipped backup](new-disk-reuses-file-names.md)
- [A follower that started before a restore reported cuts of the empty store](follower-before-restore.md)
- [A follower that started during a restore reported cuts that could not be restored](follower-during-restore.md)
- [A mistyped backup name fixed a database's shard count](mistyped-backup-fixed-shard-count.md)
- [A PostgreSQL backup of large tasks exhausted the heap](backup-of-large-tasks.md)
- [A reconciled queue lost its labels (partly open)](reconciliation-drops-labels.md)
- [A recovered standby lost tasks in a switchover](recovered-standby-loses-tasks.md)
- [A refused promotion left a database with one shard](refused-promotion-created-cluster.md)
- [A refused restore let a secure local cluster start without tokens](refused-restore-drops-secure-flag.md)
- [A refused restore migrated a running database](refused-restore-migrated-database.md)
- [A repeated `backup resume` ended an operator's later pause](repeated-backup-resume.md)
- [A repeated promotion ignored `--source-stopped`](repeated-promotion-ignores-source-stopped.md)
- [A repeated promotion overwrote the shards of an intact replica set](repeated-promotion-overwrote-shards.md)
- [A replay decides deduplication windows again](replay-decides-windows-again.md)
- [A restarted follower extended a damaged base](restart-extends-damaged-base.md)
- [A restore cancelled a task that had left a deleted queue](reconciliation-cancels-continued-task.md)
- [A restore finished a deletion that had been refused](restore-finishes-refused-deletion.md)
- [A restore refused a new store with an added replica set](restore-refused-added-set.md)
- [A restore selected the backup of an abandoned store](restore-of-abandoned-store.md)
- [A restored scheduled task overtook the replayed tasks](restored-scheduled-task-order.md)
- [A running producer reordered the replay after a restore](replay-behind-failed-enqueue.md)
- [A scheduled task of a new queue overtook the replay](new-queue-during-replay.md)
- [A second standby was promoted as lossless after the first had served](second-standby-promoted-as-lossless.md)
- [A serving cluster got no further cut](no-cut-in-serving-cluster.md)
- [A standby at an outdated final cut was promoted as lossless](stale-final-cut.md)
- [A standby could build a request above the store's limit](standby-request-too-large.md)
- [A standby could not be promoted after an interrupted transfer](promotion-after-interrupted-transfer.md)
- [A switchover left no audit record](switchover-without-audit-record.md)
- [After a recovery, a follower silently left out shards](follower-in-dropped-slot.md)
- [After a refusal, a backup's time followed the lost tasks](backup-time-after-refusal.md)
- [After a restore, a correction got the idempotency key of another payload](correction-key-after-restore.md)
- [An interrupted backup left its partial file](interrupted-backup-leaves-file.md)
- [`backup resume` failed on a queue that had been deleted](resume-of-deleted-queue.md)
- [`backup resume` ignored a directory](resume-ignored-directory.md)
- [`cluster up --restore` refused other shard counts](restore-of-other-shard-count.md)
- [Every backup failed while a commit took over 1 s](backup-with-slow-commits.md)
- [Planned operations gave a follower a gap](gap-from-lost-hold.md)
- [Referrals between split groups raised epochs faster than the clock](split-referrals-outrun-clock.md)
- [The backup of a reloaded dump had the time of the server's start](backup-time-of-reloaded-dump.md)
- [The documented order of an upgrade ended every standby](upgrade-order-ends-standbys.md)
