# An idle owner refused the tail of a valid batch

**Found by** a developer and an independent tester (models).

**How it showed.** With 24 owner threads and a heap of 192 MiB, the last tasks of a batch of 200 got `OVERLOADED` on every repeat of the batch.

**Cause.** A gateway splits a batch by ordering key, and the parts arrive at once. The limit on waiting enqueues is divided among the owner threads, which left
128 for one queue. Only 136 tasks were accepted.

**Fix.** Parts of batches may exceed a small limit, up to the cost of the largest valid batch (3,048). They do not use the reserve for other queues.

**Cost.** An owner thread with a smaller limit can hold about one full batch of waiting enqueues, as it already could for an atomic batch. The limits on
waiting time still apply, so under overload a caller should repeat only the refused tasks.

**Test.** `OverloadTest.acceptsAWholeBatchAtAnIdleOwnerWithSmallLimits`.
