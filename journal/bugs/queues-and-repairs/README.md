# Bug notes: queue changes and repairs

Pauses, purges, deletions, listings and repairs of tasks. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [`expectedSuccessorCount` was ignored for a scheduled or unkeyed task](successor-count-ignored.md)
- [A cancellation by ordering key cancelled later tasks](cancellation-by-key-cancels-later-tasks.md)
- [A cancellation of all waiting tasks counted as a purge](cancellation-by-filter-counts-as-purge.md)
- [A change was taken for the repeat of another one](change-id-omits-labels.md)
- [A copy of a change with another timeout was applied again](change-copy-with-other-timeout.md)
- [A dry run of a purge never ended](dry-run-of-purge.md)
- [A late copy of a creation undid a later deletion](creation-copy-undoes-deletion.md)
- [A listing returned, and a purge cancelled, a task of another queue](listing-returns-task-of-another-queue.md)
- [The copy of a denied change was applied](denied-change-applied-by-copy.md)
- [A partly applied repair reported "not applied"](partial-repair-reports-not-applied.md)
- [A purge deleted a step that arrived after it began](purge-deletes-later-step.md)
- [A purge dropped a pending cancellation of successors](purge-drops-pending-cancellation.md)
- [A purge never ended if a partition was not resident](purge-of-evicted-partition.md)
- [A purge of a later step's queue left the deduplication window open](purge-of-later-step-keeps-window.md)
- [A purge with the request ID of a dry run ended no deduplication window](purge-with-request-id-of-dry-run.md)
- [A queue that was reported as paused handed out tasks](unsynchronized-pause.md)
- [A repair by filter reordered a key's tasks](repair-by-filter-reorders-key.md)
- [A repair reported the successors that it had cancelled as refused](cancelled-successors-reported-refused.md)
- [A retried deletion purged the queue that was created again](retried-deletion-purges-recreated-queue.md)
- [A retry changed tasks that nobody had selected](retry-changes-unselected-tasks.md)
- [A search missed an ordering key in a group of many queues](search-misses-key-of-lazy-queue.md)
- [An owner of 0.4.0 ignored a repair's conditions](old-owner-ignores-conditions.md)
- [Long names were listed out of order](long-names-listed-out-of-order.md)
- [The copy of a refused split was applied](refused-split-applied-by-copy.md)
- [The repeat of a successful deletion reported a missing queue](repeated-deletion-reports-missing-queue.md)
