package io.fenceq.core.gateway.routing;

import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.v1.RequestOrBuilder;
import io.fenceq.protocol.v1.Response;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses at a gateway most of the enqueues that their receiver, an owner, would refuse, because even a refusal costs it CPU.
 * While the receiver refuses enqueues of a destination, each task for it needs a permit, and the answers return permits.
 * The receiver thus gets somewhat more than it accepts, and alone decides the rate.
 *
 * @param <D> identifies a destination, such as a queue
 */
final class EnqueueThrottle<D> {
    private static final double PERMITS_PER_REFUSED_TASK = 0.5;

    /** A destination is throttled for this long after its receiver's last refusal. */
    private static final long DURATION_MILLIS = 500;

    private static final class Permits {
        double count;
        long expiryMillis;

        @Nullable
        Response lastRefusal;
    }

    private final Map<D, Permits> permitsByDestination = new HashMap<>();
    private final double permitsPerAcceptedTask;
    private long nextCleanupMillis = Long.MIN_VALUE;

    /** The receiver gets about {@code sentPerAcceptedTask} times the tasks that it accepts. */
    EnqueueThrottle(double sentPerAcceptedTask) {
        permitsPerAcceptedTask = 1 + (sentPerAcceptedTask - 1) * (1 - PERMITS_PER_REFUSED_TASK);
    }

    /** Returns false only if no destination is throttled. */
    boolean isActive() {
        return !permitsByDestination.isEmpty();
    }

    /**
     * Returns null if {@code enqueue} may be sent, as a {@linkplain Enqueues#isSampled sample} always may. Otherwise returns
     * the receiver's last refusal, which names the cause.
     */
    @Nullable
    Response acquirePermits(D destination, RequestOrBuilder enqueue, long nowMillis) {
        Permits permits = permitsByDestination.get(destination);
        if (permits == null || nowMillis >= permits.expiryMillis) return null;
        if (permits.count <= 0) return Enqueues.isSampled(enqueue) ? null : permits.lastRefusal;
        permits.count -= Enqueues.countTasks(enqueue);
        return null;
    }

    /** Returns whether one task may be sent, whether or not it is a sample. */
    boolean tryAcquirePermit(D destination, long nowMillis) {
        Permits permits = permitsByDestination.get(destination);
        if (permits == null || nowMillis >= permits.expiryMillis) return true;
        if (permits.count <= 0) return false;
        permits.count--;
        return true;
    }

    /** {@code refusal} is null unless the receiver has refused {@code enqueue}. */
    void recordResponse(D destination, RequestOrBuilder enqueue, @Nullable Response refusal, long nowMillis) {
        recordResponse(destination, Enqueues.countTasks(enqueue), refusal, nowMillis);
    }

    void recordResponse(D destination, int taskCount, @Nullable Response refusal, long nowMillis) {
        boolean isRefused = refusal != null;
        if (nowMillis >= nextCleanupMillis) {
            permitsByDestination.values().removeIf(permits -> nowMillis >= permits.expiryMillis);
            nextCleanupMillis = nowMillis + DURATION_MILLIS;
        }
        Permits permits = permitsByDestination.get(destination);
        if (permits == null || nowMillis >= permits.expiryMillis) {
            if (!isRefused) return;
            permits = new Permits();
            permitsByDestination.put(destination, permits);
        }
        if (isRefused) {
            permits.expiryMillis = nowMillis + DURATION_MILLIS;
            permits.lastRefusal = refusal;
        }
        permits.count += taskCount * (isRefused ? PERMITS_PER_REFUSED_TASK : permitsPerAcceptedTask);
    }
}
