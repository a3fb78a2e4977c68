package io.fenceq.core.admission;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Context;
import io.fenceq.protocol.v1.TaskState;
import org.jspecify.annotations.Nullable;

/** Counts the work in progress, measures it, and compares it with the {@link TotalWindow}, the {@link BulkWindow} and {@link LeasePacing}. */
final class WorkWindows {
    private static final long SAMPLE_NANOS = 10 * MILLISECOND;
    private static final long MIN_STALL_NANOS = 50 * MILLISECOND;
    private static final int PROBE_DIVISOR = 8;

    /** Commits are confirmed in order, so with jitter a lone one is faster than several can be, even without queueing. */
    private static final int MIN_PROBE_COST = 12;

    /** Bulk work yields for this long after regular work has finished. */
    private static final long REGULAR_WORK_NANOS = 250 * MILLISECOND;

    /** The rest of the total window lets regular work start at once. */
    private static final double MAX_BULK_SHARE = 0.75;

    /** From this latency on, a probe takes longer than an enqueue may wait. */
    private static final long SLOW_STORE_NANOS = 250 * MILLISECOND;

    private final Context context;
    private final TotalWindow total;
    private final BulkWindow bulk = new BulkWindow();
    private final LeasePacing pacing = new LeasePacing();
    private final BaseLatencyProbe probe;
    private int runningCost;
    private int runningBulkCost;
    private long lastRegularNanos;
    private long lastLatencyNanos;
    private long minStoreNanos;
    private boolean hasRegularWork;

    /** As of the probe's start. Withholding makes leases late, which queues that are catching up may never make up for. */
    private boolean mayWithholdBacklogs;

    private Sample sample = new Sample(0);

    WorkWindows(Context context) {
        this.context = context;
        total = new TotalWindow(Math.max(1, context.options.maxPendingEnqueues() / 2));
        probe = new BaseLatencyProbe(context);
    }

    boolean hasCapacity() {
        double size = probe.isWithholdingAll() ? total.getSize() / PROBE_DIVISOR : total.getSize();
        return runningCost < Math.min(size, pacing.getMaxSize());
    }

    boolean hasBulkCapacity() {
        if (runningBulkCost > 0 && hasRegularWork && runningCost >= MAX_BULK_SHARE * total.getSize()) return false;
        // With a tighter limit than that of regular work, a load that fitted could stay refused.
        if (bulk.isCatchingUp) return true;
        double size = bulk.getSize();
        if (probe.isWithholdingBulk())
            size = Math.max(size / PROBE_DIVISOR, MIN_PROBE_COST - (runningCost - runningBulkCost));
        return runningBulkCost < size && bulk.getNextStartNanos() <= context.getNanos();
    }

    long getNextBulkStartNanos() {
        return bulk.getNextStartNanos();
    }

    /** Late leases alone can saturate the store, which a probe would take for its base latency. */
    boolean withholdsBacklogs() {
        return mayWithholdBacklogs && (probe.isWithholdingAll() || (probe.isRunning() && !hasRegularWork));
    }

    boolean hasRegularWork() {
        return hasRegularWork;
    }

    boolean isBulkYielding() {
        return bulk.isYielding();
    }

    boolean isWithholdingAll() {
        return probe.isWithholdingAll();
    }

    /** Returns whether the throughput is below the capacity for a moment. */
    boolean isStalled() {
        return runningCost > 0
                && context.getNanos() - sample.startNanos
                        > MIN_STALL_NANOS + 2 * Math.max(total.getTargetNanos(), lastLatencyNanos);
    }

    void startWork(int cost, boolean isBulk) {
        runningCost += cost;
        sample.peakCost = Math.max(sample.peakCost, runningCost);
        if (!isBulk) return;
        runningBulkCost += cost;
        sample.peakBulkCost = Math.max(sample.peakBulkCost, runningBulkCost);
        bulk.recordStart(cost, context.getNanos());
    }

    /** {@code cost} is the sum over {@code count} enqueues or hand-outs. */
    void finishWork(int count, int cost, boolean isBulk, long startNanos, boolean isCommitted) {
        runningCost -= cost;
        if (isBulk) runningBulkCost -= cost;
        checkState(
                runningBulkCost >= 0 && runningBulkCost <= runningCost,
                "runningBulkCost=%s, runningCost=%s",
                runningBulkCost,
                runningCost);
        if (!isCommitted) return;
        long nowNanos = context.getNanos();
        sample.addWork(count, cost, isBulk, nowNanos - startNanos);
        if (probe.isRunning()) probe.recordWork(count, cost, isBulk, startNanos);
    }

    void setCatchingUp(boolean isCatchingUp) {
        bulk.isCatchingUp = isCatchingUp;
        // Bulk work is no longer withheld, so the probe would take its queueing for the base.
        if (isCatchingUp && probe.isWithholdingBulk()) probe.cancelProbe();
    }

    void setMinStoreLatency(long nanos) {
        minStoreNanos = nanos;
    }

    void recordEnqueue(int taskCount, boolean isBulk) {
        sample.enqueuedTaskCount += taskCount;
        if (isBulk) sample.bulkEnqueueCount++;
    }

    void recordLease(@Nullable TaskState lateState, long attemptNanos, long backlogCount) {
        sample.leaseCount++;
        if (lateState == null) return;
        double weight = LateLeases.computeWeight(lateState, attemptNanos, lastLatencyNanos);
        sample.lateLeaseCount += weight;
        if (weight == 0 || backlogCount <= LeasePacing.MIN_BACKLOG) return;
        sample.backlogLeaseCount++;
        sample.backlogAttemptNanos += attemptNanos;
    }

    /** Call it before waiting work is started. */
    void updateSizes(boolean hasWaitingWork) {
        long nowNanos = context.getNanos();
        if (sample.finishedCost == 0 || nowNanos - sample.startNanos < SAMPLE_NANOS) return;
        lastLatencyNanos = (long) sample.getMeanNanos();
        if (sample.regularCount > 0) lastRegularNanos = nowNanos;
        hasRegularWork = runningCost > runningBulkCost || nowNanos - lastRegularNanos < REGULAR_WORK_NANOS;
        boolean isFull = sample.peakCost >= MAX_BULK_SHARE * total.getSize();
        total.measureLateLeases(sample, nowNanos, hasWaitingWork);
        boolean isSaturated = hasWaitingWork || total.exceedsLateTarget(sample.getMeanNanos());
        pacing.addSample(sample, nowNanos, isSaturated, total.getBaseLatencyNanos() + total.getStallDelayNanos());
        total.measureStall(sample, nowNanos, hasWaitingWork);
        if (minStoreNanos > Math.max(SLOW_STORE_NANOS, total.getTargetNanos())) {
            // If queueing is the cause after all, the latency rises with the window, and a probe corrects the base.
            probe.cancelProbe();
            // The first work to finish is the fastest, and the base follows lower latencies by itself.
            total.setBaseLatency(2 * Math.max((double) minStoreNanos, sample.getMeanNanos()));
            bulk.raiseBase(total.getBaseLatencyNanos());
        }
        if (probe.isRunning()) {
            boolean isBulkProbe = probe.isWithholdingBulk();
            boolean needsPrecision = isBulkProbe && bulk.isYielding();
            double maxExpectedNanos =
                    needsPrecision ? bulk.getMaxExpectedProbeNanos() : (double) total.getTargetNanos();
            Sample result =
                    probe.pollResult(hasRegularWork, needsPrecision, maxExpectedNanos, total.getBaseLatencyNanos());
            if (result != null) {
                total.setBaseLatency(result.getMeanNanos());
                if (isBulkProbe) bulk.recordProbe(result);
                else bulk.raiseBase(result.getMeanNanos());
            }
        } else {
            total.updateSize(sample, nowNanos, hasRegularWork, hasWaitingWork);
            bulk.updateSize(sample, nowNanos, hasRegularWork, isFull, total);
            // A probe would take throughput from queues that are catching up.
            boolean isBulkLimiting =
                    hasWaitingWork && !isFull && !bulk.isCatchingUp && sample.peakBulkCost >= bulk.getSize() / 2;
            boolean isTotalLimiting = isFull && hasWaitingWork && total.isNearTarget(sample.getMeanNanos());
            mayWithholdBacklogs = total.hasManyLateLeases() || !bulk.isCatchingUp;
            probe.startIfDue(isTotalLimiting, isBulkLimiting, sample.getMeanNanos(), total.getTargetNanos());
        }
        sample = new Sample(nowNanos);
        sample.peakCost = runningCost;
        sample.peakBulkCost = runningBulkCost;
    }
}
