package io.fenceq.core.admission;

/** The work that has finished since {@link #startNanos}. */
final class Sample {
    final long startNanos;
    long finishedCost;
    int regularCount;
    int bulkCount;

    // The work that has started.
    int bulkEnqueueCount;
    long enqueuedTaskCount;
    long leaseCount;
    double lateLeaseCount;

    // The late leases of partitions with a backlog, and the sum of the durations of their attempts.
    long backlogLeaseCount;
    long backlogAttemptNanos;

    // Sums of latencies.
    long regularNanos;
    long bulkNanos;

    private double regularSquareSum;

    // The highest cost in progress.
    int peakCost;
    int peakBulkCost;

    Sample(long startNanos) {
        this.startNanos = startNanos;
    }

    void addWork(int count, int cost, boolean isBulk, long latencyNanos) {
        finishedCost += cost;
        if (isBulk) {
            bulkCount += count;
            bulkNanos += count * latencyNanos;
        } else {
            regularCount += count;
            regularNanos += count * latencyNanos;
            regularSquareSum += count * (double) latencyNanos * (double) latencyNanos;
        }
    }

    /** Returns the standard deviation of the regular work's latency, or 0 if it has fewer than two values. */
    double getDeviationNanos() {
        if (regularCount < 2) return 0;
        return Math.sqrt(Math.max(0, regularSquareSum - getMeanNanos() * (double) regularNanos) / (regularCount - 1));
    }

    /** Returns the mean latency of the regular work, or of the bulk work if there is no other. It is positive. */
    double getMeanNanos() {
        return Math.max(1, regularCount > 0 ? (double) regularNanos / regularCount : (double) bulkNanos / bulkCount);
    }
}
