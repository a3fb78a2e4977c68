package io.fenceq.core.admission;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.protocol.Enqueues;

/**
 * The waiting enqueues of one queue. It decides whether they are bulk work, and how long they may wait. Those that are {@linkplain
 * EnqueueTarget#isBehindBacklog behind a backlog} have a second flow, which is always bulk work. See journal/fairness-keys.md.
 *
 * <p>Invariant: the waiting enqueues of an ordering key are all in the same flow of their queue.
 */
final class EnqueueFlow extends Flow {
    /** Covers a failover, and is within the gateway's timeout, so that the client learns that nothing was applied. */
    private static final long MAX_WAIT_NANOS = 3 * SECOND;

    /** Applies under lasting overload. Otherwise, a longer wait can be the sign of a flood. */
    private static final long CONTENDED_WAIT_NANOS = 700 * MILLISECOND;

    /** Replaces CONTENDED_WAIT_NANOS while regular enqueues form a standing queue, which would outlast the overload. */
    private static final long STANDING_QUEUE_WAIT_NANOS = 200 * MILLISECOND;

    /** Applies to the queues with refusals under lasting overload. If callers timed out first, their retries would replace all useful work. */
    private static final long OVERLOADED_WAIT_NANOS = 50 * MILLISECOND;

    /** A refusal counts for this long, and refusals that go on for longer are lasting. */
    private static final long REFUSAL_PERIOD_NANOS = SECOND;

    /** From then on, only the total window limits an enqueue behind a backlog, so that it is not refused for the sake of latency. */
    private static final long MAX_YIELD_NANOS = 500 * MILLISECOND;

    final boolean isBehindBacklog;

    /** Follows {@link #shouldBeBulk}. Maintained by WorkScheduler. */
    boolean isBulk;

    private final WaitingEnqueues enqueues = new WaitingEnqueues();
    private int waitingCost;

    /** The waiting enqueues whose callers could time out while they yield. */
    private int shortTimeoutCount;

    // Copies from the first enqueue, so that a check of the flow reads no other object.
    private long firstArrivalNanos;
    private long firstTimeoutNanos;

    private boolean hasLargeTasks;
    private boolean hasRefusals;
    private long firstRefusalNanos;
    private long lastRefusalNanos;

    EnqueueFlow(long queueId, boolean isBehindBacklog) {
        super(queueId);
        this.isBehindBacklog = isBehindBacklog;
    }

    @Override
    boolean isEmpty() {
        return waitingCost == 0;
    }

    @Override
    boolean isBulk() {
        return isBulk;
    }

    /** Returns whether the flow can be removed. */
    boolean isIdle() {
        return isEmpty() && !hasRefusals;
    }

    boolean shouldBeBulk() {
        return hasRefusals || hasLargeTasks || isBehindBacklog;
    }

    boolean hasRefusals() {
        return hasRefusals;
    }

    boolean hasLastingRefusals() {
        return hasRefusals && lastRefusalNanos - firstRefusalNanos >= REFUSAL_PERIOD_NANOS;
    }

    boolean hasLongWait(long nowNanos) {
        return !isEmpty() && nowNanos - firstArrivalNanos >= CONTENDED_WAIT_NANOS;
    }

    boolean hasYieldedLongEnough(long nowNanos) {
        return shortTimeoutCount > 0 || nowNanos - firstArrivalNanos >= MAX_YIELD_NANOS;
    }

    private boolean hasShortTimeout(Enqueue enqueue) {
        return isBehindBacklog && Enqueues.getTimeoutNanos(enqueue.call.timeoutMillis) < 2 * MAX_YIELD_NANOS;
    }

    boolean mayPrecede(Enqueue enqueue) {
        return enqueues.mayPrecede(enqueue);
    }

    int getWaitingCost() {
        return waitingCost;
    }

    Enqueue getFirst() {
        return enqueues.getFirst();
    }

    Iterable<Enqueue> getEnqueues() {
        return enqueues;
    }

    void add(Enqueue enqueue) {
        if (isEmpty()) setFirst(enqueue);
        enqueues.add(enqueue);
        waitingCost += enqueue.cost;
        if (hasShortTimeout(enqueue)) shortTimeoutCount++;
        hasLargeTasks = enqueue.hasLargeTasks();
    }

    Enqueue removeFirst() {
        Enqueue enqueue = enqueues.removeFirst();
        waitingCost -= enqueue.cost;
        if (hasShortTimeout(enqueue)) shortTimeoutCount--;
        if (!isEmpty()) setFirst(getFirst());
        return enqueue;
    }

    /** Returns whether the first enqueue has waited too long, for this queue or for its caller. */
    boolean isFirstExpired(long nowNanos, boolean isOverloadLasting, boolean hasStandingQueue) {
        long maxWaitNanos = MAX_WAIT_NANOS;
        if (isOverloadLasting) maxWaitNanos = hasRefusals ? OVERLOADED_WAIT_NANOS : CONTENDED_WAIT_NANOS;
        if (hasStandingQueue) maxWaitNanos = Math.min(maxWaitNanos, STANDING_QUEUE_WAIT_NANOS);
        return nowNanos - firstArrivalNanos >= Math.min(maxWaitNanos, firstTimeoutNanos);
    }

    private void setFirst(Enqueue enqueue) {
        firstArrivalNanos = enqueue.arrivalNanos;
        firstTimeoutNanos = Enqueues.getTimeoutNanos(enqueue.call.timeoutMillis);
    }

    void recordRefusal(long nowNanos) {
        if (!hasRefusals) firstRefusalNanos = nowNanos;
        hasRefusals = true;
        lastRefusalNanos = nowNanos;
    }

    /** Call it periodically. */
    void forgetOldRefusals(long nowNanos) {
        if (nowNanos - lastRefusalNanos >= REFUSAL_PERIOD_NANOS) hasRefusals = false;
    }
}
