package io.fenceq.core.owner;

import io.fenceq.core.CoreMetrics;
import io.fenceq.core.CoreMetrics.Counter;

/** An owner's recent completions per enqueued task. */
final class CompletionRatio {
    private static final double DECAY = 0.85;

    private final CoreMetrics metrics;
    private long enqueuedTotal;
    private long completedTotal;
    private double recentEnqueuedCount;
    private double recentCompletedCount;

    CompletionRatio(CoreMetrics metrics) {
        this.metrics = metrics;
    }

    /** Returns the ratio over about the last seven calls. */
    double updateRatio() {
        long enqueued = metrics.get(Counter.ENQUEUED_TASKS);
        long completed = metrics.get(Counter.COMPLETED_TASKS);
        recentEnqueuedCount = DECAY * recentEnqueuedCount + (enqueued - enqueuedTotal);
        recentCompletedCount = DECAY * recentCompletedCount + (completed - completedTotal);
        enqueuedTotal = enqueued;
        completedTotal = completed;
        return recentCompletedCount / Math.max(1, recentEnqueuedCount);
    }
}
