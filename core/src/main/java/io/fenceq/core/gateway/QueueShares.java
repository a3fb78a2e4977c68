package io.fenceq.core.gateway;

import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.v1.Request;

/**
 * Keeps the last quarter of a gateway's unanswered enqueues, and the last half of their bytes, for the queues that have few,
 * so that flooded queues do not get the others refused. Queues are counted by a hash of their name, and a batch counts for
 * the queue of its first task.
 */
final class QueueShares {
    private static final int BUCKET_COUNT = 4_096;
    private static final int RESERVED_SHARES = 64;

    /** The use of one resource. */
    private static final class Usage {
        private final long[] amountByBucket = new long[BUCKET_COUNT];
        private final long maxAmount;
        private final long reservedAmount;
        private long amount;

        Usage(long maxAmount, long reservedAmount) {
            this.maxAmount = maxAmount;
            this.reservedAmount = reservedAmount;
        }

        boolean hasCapacity(int bucket) {
            return amount < maxAmount - reservedAmount || amountByBucket[bucket] <= maxAmount / RESERVED_SHARES;
        }

        boolean hasHalfOfReserve() {
            return amount < maxAmount - reservedAmount / 2;
        }

        void add(int bucket, long delta) {
            amount += delta;
            amountByBucket[bucket] += delta;
        }
    }

    private final Usage tasks;
    private final Usage bytes;

    QueueShares(int maxTaskCount, long maxBytes) {
        tasks = new Usage(maxTaskCount, maxTaskCount / 4);
        bytes = new Usage(maxBytes, maxBytes / 2);
    }

    boolean hasCapacity(Request request) {
        return Enqueues.countTasks(request) == 0
                || hasCapacity(getBucket(Enqueues.getFirstTask(request).getQueue()));
    }

    boolean hasCapacity(int bucket) {
        return tasks.hasCapacity(bucket) && bytes.hasCapacity(bucket);
    }

    /** Returns whether an enqueue beyond its queue's share passes, so that the owner learns of the demand. */
    boolean admitsSample(Request enqueue) {
        return Enqueues.isSampled(enqueue) && tasks.hasHalfOfReserve() && bytes.hasHalfOfReserve();
    }

    long countTasks() {
        return tasks.amount;
    }

    void add(Request request) {
        update(request, 1);
    }

    void remove(Request request) {
        update(request, -1);
    }

    /** Negative deltas remove enqueues. */
    void update(int bucket, long taskDelta, long byteDelta) {
        tasks.add(bucket, taskDelta);
        bytes.add(bucket, byteDelta);
    }

    private void update(Request request, long sign) {
        int taskCount = Enqueues.countTasks(request);
        if (taskCount > 0)
            update(
                    getBucket(Enqueues.getFirstTask(request).getQueue()),
                    sign * taskCount,
                    sign * request.getSerializedSize());
    }

    static int getBucket(String queue) {
        return Math.floorMod(queue.hashCode(), BUCKET_COUNT);
    }
}
