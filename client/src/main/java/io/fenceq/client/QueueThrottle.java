package io.fenceq.client;

import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.v1.RequestOrBuilder;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses in the client most of the enqueues that an overloaded broker would refuse, because even a refusal costs the broker
 * CPU. Once a broker has refused an enqueue of a queue, each request needs a permit, and answers return permits. Brokers
 * then receive about twice as much as they accept, so a queue is throttled only while most of its enqueues are refused.
 */
final class QueueThrottle {
    private static final double PERMITS_PER_ANSWER = 1.5;
    private static final double PERMITS_PER_REFUSAL = 0.5;

    /** A queue may have no request in flight that could earn a permit, so each check gives it some. */
    private static final int PERMITS_PER_CHECK = 10;

    private static final long CHECK_INTERVAL_MILLIS = 100;
    private static final int CHECKS_WITHOUT_REFUSAL_BEFORE_END = 5;

    private static final class ThrottledQueue {
        double permits = PERMITS_PER_CHECK;
        int checkCountSinceRefusal;
    }

    private final ClientEnvironment environment;
    private final Map<String, ThrottledQueue> queuesByName = new HashMap<>();

    QueueThrottle(ClientEnvironment environment) {
        this.environment = environment;
    }

    /** Returns whether {@code request} may be sent. */
    boolean tryAcquire(RequestOrBuilder request) {
        ThrottledQueue queue = findQueue(request);
        if (queue == null) return true;
        if (queue.permits < 1 && !Enqueues.isSampled(request)) {
            queue.checkCountSinceRefusal = 0;
            return false;
        }
        queue.permits = Math.max(0, queue.permits - 1);
        return true;
    }

    void recordResponse(RequestOrBuilder request, boolean isOverloaded) {
        if (isOverloaded && Enqueues.countTasks(request) > 0) {
            if (queuesByName.isEmpty()) environment.schedule(CHECK_INTERVAL_MILLIS, this::runCheck);
            queuesByName.computeIfAbsent(Enqueues.getFirstTask(request).getQueue(), name -> new ThrottledQueue());
        }
        ThrottledQueue queue = findQueue(request);
        if (queue == null) return;
        queue.permits += isOverloaded ? PERMITS_PER_REFUSAL : PERMITS_PER_ANSWER;
        if (isOverloaded) queue.checkCountSinceRefusal = 0;
    }

    private void runCheck() {
        queuesByName.values().removeIf(queue -> {
            queue.permits += PERMITS_PER_CHECK;
            return ++queue.checkCountSinceRefusal > CHECKS_WITHOUT_REFUSAL_BEFORE_END;
        });
        if (!queuesByName.isEmpty()) environment.schedule(CHECK_INTERVAL_MILLIS, this::runCheck);
    }

    private @Nullable ThrottledQueue findQueue(RequestOrBuilder request) {
        if (queuesByName.isEmpty() || Enqueues.countTasks(request) == 0) return null;
        return queuesByName.get(Enqueues.getFirstTask(request).getQueue());
    }
}
