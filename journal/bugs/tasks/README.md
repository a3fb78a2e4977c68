# Bug notes: enqueues, leases and task state

Deduplication, receipts, lease times and the order of enqueues in a broker. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [`after` accepted a finished task of another ordering key](predecessor-of-another-key.md)
- [A batch kept the second of two duplicates](batch-keeps-second-duplicate.md)
- [A batch that repeated confirmed tasks before a failed one never succeeded](batch-repeats-confirmed-tasks.md)
- [A batch was split by outdated routes](batch-split-by-cached-routes.md)
- [A clock jump ended deduplication windows](clock-jump-ends-deduplication-window.md)
- [A confirmation could shorten a lease at an owner of 0.4.0](confirmation-at-old-owner.md)
- [A discarded task key became a task](discarded-task-key-becomes-task.md)
- [A duplicate with its own call ID skipped the check of `after`](duplicate-skips-predecessor.md)
- [A late copy of an enqueue created a second task](late-enqueue-copy.md)
- [A late extension hid a released message](late-extension-undoes-release.md)
- [A late extension shortened a confirmed lease](late-extension-copy.md)
- [A late signal was reported as timely once its step had continued](late-signal-after-next-step.md)
- [A lease expired before its hand-out was committed](lease-expired-before-hand-out.md)
- [A call that was retried for over 5 minutes ran a finished task again](retry-after-grace-period.md)
- [An enqueue that flow control had held was applied after its timeout](enqueue-held-beyond-timeout.md)
- [A new task was confirmed as a duplicate after a broker's pause](duplicate-by-length-of-pause.md)
- [The retry of a full batch was refused as too large](ages-exceed-batch-limit.md)
- [A refused duplicate call let a successor overtake](refused-duplicate-enqueue.md)
- [A repeated enqueue returned another task ID after a redrive](repeated-enqueue-after-redrive.md)
- [A retry that arrived after the retention ran its task again](retry-after-retention.md)
- [A shard whose leases were all omitted saved its time only every 10 s](omitted-leases-slow-renewal.md)
- [A signal was reported as not applied while its first try was on its way](missing-task-with-try-in-doubt.md)
- [A task of 0.3.0 whose key has the form of a step's could not be repaired](task-key-in-step-form.md)
- [After a split, a deduplication ID could discard the task of another ordering key](deduplication-across-keys-after-split.md)
- [An applied failure or release was answered as stale](applied-outcome-rejected.md)
- [An enqueue was applied after its timeout](enqueue-after-timeout.md)
- [An evicted partition overwrote the live one](evicted-partition-changed.md)
- [An idle owner refused the tail of a valid batch](batch-refused-by-idle-owner.md)
- [An outage made a new task a duplicate](duplicate-by-age-across-outage.md)
- [Does the scope of a task key break the promise of one task per retry?](task-key-scope.md)
- [Failed enqueues that were repeated in order committed in another order](repeated-enqueues-reordered.md)
- [Fencing tokens fell after an ordering group was created again](recreated-group-fencing-tokens.md)
- [One task key in a partition and its ancestor broke repeats and purges](task-key-in-two-partitions-of-a-lineage.md)
- [gRPC ignored an unknown field of `after`](unknown-field-of-predecessor.md)
- [One task of a batch was reported as not applied while its first try was on its way](batch-task-refused-while-in-doubt.md)
- [The feed cursor of another cluster was accepted](feed-cursor-of-another-cluster.md)
- [The feed lacked concurrent queue changes and restored leases](feed-lacks-queue-changes-and-restored-leases.md)
- [The repeat of a failed batch was refused for ever](repeated-batch-refused.md)
- [The repeat of a refused duplicate was always rejected](refused-duplicate-blocked-repeats.md)
- [The retry of a committed enqueue got `PREDECESSOR_MISSING`](retry-after-discarded-predecessor-expires.md)
- [Two calls could both be told that they had created a task](colliding-call-ids.md)
- [Wall clocks that are far off](wrong-wall-clocks.md)
- [A ready task lost a confirmed signal after its partition was evicted](signal-lost-after-eviction.md)
- [A new task was confirmed as a duplicate by the age of another task](duplicate-by-age-of-other-task.md)
- [A commit had half of a transition](half-transition-committed.md)
