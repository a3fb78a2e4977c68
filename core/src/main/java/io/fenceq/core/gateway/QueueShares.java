package io.fenceq.core.gateway;

import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.v1.Request;

/**
 * Keeps the last quarter of a gateway's unanswered enqueues for the queues that have few, so that a flooded queue does not
 * get the others refused. Queues are counted by a hash of their name, and a batch counts for the queue of its first task.
 */
final class QueueShares {
    private static final int BUCKET_COUNT = 1_024;
    private static final int RESERVED_SHARES = 64;

    private final int[] taskCountByBucket = new int[BUCKET_COUNT];
    private final int maxTaskCount;
    private int taskCount;

    QueueShares(int maxTaskCount) {
        this.maxTaskCount = maxTaskCount;
    }

    boolean hasCapacity(Request request) {
        return taskCount < maxTaskCount - maxTaskCount / 4
                || Enqueues.countTasks(request) == 0
                || taskCountByBucket[getBucket(request)] <= maxTaskCount / RESERVED_SHARES;
    }

    void add(Request request) {
        update(request, Enqueues.countTasks(request));
    }

    void remove(Request request) {
        update(request, -Enqueues.countTasks(request));
    }

    private void update(Request request, int delta) {
        if (delta == 0) return;
        taskCount += delta;
        taskCountByBucket[getBucket(request)] += delta;
    }

    private static int getBucket(Request request) {
        return Math.floorMod(Enqueues.getFirstTask(request).getQueue().hashCode(), BUCKET_COUNT);
    }
}
