# Bug notes: recovery after a majority loss

`store recover`, and lost disks that return. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [A duplicate let the rest of its batch pass a recovery](duplicate-leads-batch-past-recovery.md)
- [A group reused task IDs after the catalog lost its deletion](lost-deletion-reuses-task-ids.md)
- [A group that was deleted after a recovery reused task IDs](deletion-after-recovery-reuses-task-ids.md)
- [A lost disk stopped the store after a recovery from a rolled-back survivor](rolled-back-survivor.md)
- [A lost disk stopped the store after `store recover --outdated-copies`](lost-disk-after-accepted-rollback.md)
- [A lost disk that 0.4.0 wrote kept its abandoned state](lost-disk-of-earlier-release.md)
- [A lost disk that returned after a recovery kept its state](lost-disk-returns.md)
- [A lost disk that started first voted after a recovery (partly open)](lost-disk-starts-first.md)
- [A recovered replica exited once more](recovered-replica-exits-again.md)
- [A state beyond the longest log survived a recovery](state-beyond-log.md)
- [`store recover` never finished after a replica move](recover-after-replica-move.md)
- [`store recover` refused a majority with corrupt logs](recover-with-corrupt-logs.md)
