package io.fenceq.core.common;

import static io.fenceq.core.common.Context.TASK_KEY_GRACE_MILLIS;

import com.google.common.math.LongMath;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.QueueSettings;

/**
 * The grace period: the time for which the row of a task key outlives its retention. An older call cannot tell a new task key from
 * a forgotten one. See journal/request-age.md.
 */
public final class TaskKeyGrace {
    private static final long MINUTE_MILLIS = 60_000;
    private static final long RETENTION_DIVISOR = 24;

    private TaskKeyGrace() {}

    /** Returns the minutes beyond {@link Context#TASK_KEY_GRACE_MILLIS} for a task key that gets {@code retentionMillis}. */
    public static long getExtraMinutes(long retentionMillis) {
        return Math.max(0, (retentionMillis / RETENTION_DIVISOR - TASK_KEY_GRACE_MILLIS) / MINUTE_MILLIS);
    }

    public static long getEndMillis(long retentionEndMillis, long extraMinutes) {
        return LongMath.saturatedAdd(retentionEndMillis, TASK_KEY_GRACE_MILLIS + extraMinutes * MINUTE_MILLIS);
    }

    /** Returns the shortest grace period of any task key of {@code queue}, or {@code Long.MAX_VALUE} if none can expire. */
    public static long getShortestMillis(QueueDescriptor queue) {
        long retentionMillis = getLowestRetentionMillis(queue.getSettings(), queue.getLowerRetentionMillis());
        return retentionMillis == Long.MAX_VALUE ? Long.MAX_VALUE : getEndMillis(0, getExtraMinutes(retentionMillis));
    }

    /** Records in {@code next} the lowest retention that the queue has had, if its new one is higher. */
    public static void recordRetention(QueueSettings previous, QueueDescriptor.Builder next) {
        long lowestMillis = getLowestRetentionMillis(previous, next.getLowerRetentionMillis());
        if (lowestMillis < getLowestRetentionMillis(next.getSettings(), 0)) next.setLowerRetentionMillis(lowestMillis);
    }

    private static long getLowestRetentionMillis(QueueSettings settings, long lowerRetentionMillis) {
        long retentionMillis = settings.getTaskKeyRetentionMillis();
        return Math.min(
                retentionMillis == QueueDefaults.RETAIN_FOREVER ? Long.MAX_VALUE : retentionMillis,
                lowerRetentionMillis == 0 ? Long.MAX_VALUE : lowerRetentionMillis);
    }
}
