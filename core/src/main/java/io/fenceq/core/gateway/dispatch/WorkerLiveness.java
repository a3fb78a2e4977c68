package io.fenceq.core.gateway.dispatch;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.gateway.request.RequestValidator;
import io.fenceq.protocol.v1.Subscription;

/**
 * Detects a worker that has gone silent, before any lease that was pushed into the silence expires. Such a worker
 * therefore costs a task at most one attempt. A false alarm only withholds credits until the worker's next frame.
 */
final class WorkerLiveness {

    private static final long HEARTBEAT_TOLERANCE_MILLIS = 1_500;

    private final Context context;
    private final Runnable onSilence;
    private final Timers.Timer timer;
    private final long maxSilenceNanos;
    private long deadlineNanos;
    private boolean isSilent;

    /** While set, {@link #timer} runs at or before {@link #deadlineNanos}. */
    private boolean isTimerScheduled;

    WorkerLiveness(Context context, Subscription subscription, Runnable onSilence) {
        this.context = context;
        this.onSilence = onSilence;
        timer = context.timers.create(this::checkDeadline);
        long heartbeatMillis = subscription.hasHeartbeatMillis()
                ? subscription.getHeartbeatMillis()
                : RequestValidator.MAX_HEARTBEAT_MILLIS;
        maxSilenceNanos = (heartbeatMillis + HEARTBEAT_TOLERANCE_MILLIS) * MILLISECOND;
    }

    boolean isSilent() {
        return isSilent;
    }

    void recordFrame() {
        isSilent = false;
        setDeadline(context.getNanos() + maxSilenceNanos);
    }

    /** A live worker extends or ends a lease by half of its duration. The last quarter is for the recall of credits. */
    void recordPush(long leaseStartNanos, long leaseMillis) {
        setDeadline(Math.min(deadlineNanos, leaseStartNanos + leaseMillis * MILLISECOND * 3 / 4));
    }

    void close() {
        timer.cancel();
    }

    private void setDeadline(long nanos) {
        if (!isTimerScheduled || nanos < deadlineNanos) timer.scheduleBy(nanos);
        isTimerScheduled = true;
        deadlineNanos = nanos;
    }

    private void checkDeadline() {
        isSilent = context.getNanos() >= deadlineNanos;
        isTimerScheduled = !isSilent;
        if (isSilent) onSilence.run();
        else timer.scheduleBy(deadlineNanos);
    }
}
