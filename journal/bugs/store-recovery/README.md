# Bug notes: recovery after a majority loss

`store recover`, and lost disks that return. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [A copy of a store with added replicas joined its original](copy-joins-original.md)
- [A copy of an abandoned history replaced shards of an intact set](abandoned-history-replaces-intact-set.md)
- [A duplicate let the rest of its batch pass a recovery](duplicate-leads-batch-past-recovery.md)
- [A group reused task IDs after the catalog lost its deletion](lost-deletion-reuses-task-ids.md)
- [A group that was deleted after a recovery reused task IDs](deletion-after-recovery-reuses-task-ids.md)
- [A recovery dropped a named set whose index another set had](known-set-with-used-index.md)
- [A kept slot served again without being listed](kept-slot-serves-again.md)
- [`store recover` reported a recovery that had paused no queue](already-recovered-without-pause.md)
- [A lost disk stopped the store after a recovery from a rolled-back survivor](rolled-back-survivor.md)
- [A lost disk stopped the store after `store recover --outdated-copies`](lost-disk-after-accepted-rollback.md)
- [A lost disk that 0.4.0 wrote kept its abandoned state](lost-disk-of-earlier-release.md)
- [A lost disk that returned after a recovery kept its state](lost-disk-returns.md)
- [A lost disk that started first voted after a recovery (partly open)](lost-disk-starts-first.md)
- [A new replica served during an unfinished recovery](new-replica-lacks-recovery-lock.md)
- [A recovered replica exited once more](recovered-replica-exits-again.md)
- [A recovered shard recorded no feed events](recovered-shard-records-no-events.md)
- [A recovery of store nodes started no replay](recovery-starts-no-replay.md)
- [A repeated recovery did not list the shards that it had emptied](repeated-recovery-omits-emptied-shards.md)
- [A state beyond the longest log survived a recovery](state-beyond-log.md)
- [`store recover` never finished after a replica move](recover-after-replica-move.md)
- [`store recover` refused a majority with corrupt logs](recover-with-corrupt-logs.md)
- [Overlapping recoveries left slots that replaced live shards](overlapping-recoveries.md)
- [Recovering an added set erased set 0](added-set-erases-set-0.md)
- [Recovering copies of a store changed the running original](copies-change-original.md)
- [A client of a snapshot reached the original once that returned](snapshot-reaches-returning-original.md)
- [A `--single-replica` copy started no replay](single-replica-starts-no-replay.md)
- [Partitions stayed paused if a waiting set got its disks back](returning-disks-leave-partitions-paused.md)
- [A stalled recovery continued after another had finished](stalled-recovery-continues.md)
- [A broker exited while the store restarted after a set's removal](broker-exits-before-log-replay.md)
