package io.fenceq.core.shard.lifecycle;

import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.TaskEvent;
import java.util.random.RandomGenerator;

/** Decides from a queue's settings whether and when a failed task runs again. */
final class TaskRetryPolicy {
    private static final int MAX_BACKOFF_DOUBLINGS = 24;

    private TaskRetryPolicy() {}

    /** An attempt stays open after its lease has expired, so it can still be failed, or be extended and expire again. */
    static boolean isFailureCounted(TaskRow task) {
        return task.record.history.getLast().getType() == TaskEvent.Type.EXPIRED;
    }

    static boolean isLastAttempt(TaskRow task, QueueSettings settings) {
        int maxAttempts = settings.getMaxAttempts();
        return maxAttempts > 0 && task.record.failureCount + (isFailureCounted(task) ? 0 : 1) >= maxAttempts;
    }

    /** Returns between half of the exponential backoff and all of it. */
    static long drawBackoffMillis(TaskRow task, QueueSettings settings, RandomGenerator random) {
        int doublings = Math.min(task.record.failureCount - 1, MAX_BACKOFF_DOUBLINGS);
        long backoffMillis = Math.min(settings.getRetryInitialMillis() << doublings, settings.getRetryMaxMillis());
        return backoffMillis - random.nextLong(backoffMillis / 2 + 1);
    }
}
