package io.fenceq.client.producer;

import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Limits the enqueues in flight to a partition whose broker has refused some. The others wait here, oldest first, which costs
 * neither side any CPU. Each task needs a permit, and the responses return permits, so the broker alone decides the rate. See
 * journal/enqueue-windows.md.
 */
final class EnqueueWindows {
    /** One try of an enqueue. */
    interface Call {
        int countTasks();

        long getStartMillis();

        long getDeadlineMillis();

        void sendPermitted();

        /** The call's deadline is near, and {@code refusal} is the broker's last one. */
        void onExpired(Problem refusal);
    }

    /** {@code partition} is {@link RequestRouter#UNKNOWN_PARTITION} for all partitions of a queue without a hint. */
    record Destination(String queue, int partition) {}

    /** Also for a try that timed out, or had another retryable problem. */
    private static final double PERMITS_PER_REFUSED_TASK = 0.5;
    /** A lasting overload then refuses one try in eleven, from which the broker recognizes it. */
    private static final double PERMITS_PER_ACCEPTED_TASK = 1.05;
    /** Without recent refusals, or if only some partitions of the destination may be refusing. */
    private static final double FAST_PERMITS_PER_ACCEPTED_TASK = 1.5;

    private static final long RECENT_REFUSAL_MILLIS = 500;
    private static final long TICK_MILLIS = 50;

    /**
     * A call stops waiting this long before its deadline, or after half of its timeout. The oldest calls go first, so under a
     * lasting overload every call would otherwise be sent too late for its response.
     */
    private static final long RESPONSE_MILLIS = 500;

    private final ClientEnvironment environment;
    private final Map<Destination, Window> windowsByDestination = new HashMap<>();

    EnqueueWindows(ClientEnvironment environment) {
        this.environment = environment;
    }

    /** Returns false only if no destination has a window. */
    boolean isActive() {
        return !windowsByDestination.isEmpty();
    }

    boolean hasWindow(Destination destination) {
        return windowsByDestination.containsKey(destination);
    }

    boolean hasWaitingCalls(Destination destination) {
        Window window = windowsByDestination.get(destination);
        return window != null && window.hasWaitingCalls();
    }

    /** Sends {@code call} now, or at its turn. Retries go first. */
    void submitCall(Destination destination, Call call, boolean isRetry) {
        Window window = windowsByDestination.get(destination);
        if (window == null) {
            call.sendPermitted();
            return;
        }
        (isRetry ? window.retries : window.firstTries).add(call);
        window.sendWaitingCalls();
    }

    /** Counts a call that is sent without waiting for its turn. */
    void consumePermits(Destination destination, int taskCount) {
        Window window = windowsByDestination.get(destination);
        if (window != null) window.consumePermits(taskCount);
    }

    /** {@code problem} is null if the try has succeeded. */
    void recordResponse(Destination destination, int taskCount, @Nullable Problem problem) {
        Window window = problem != null && problem.getCode() == ErrorCode.OVERLOADED
                ? windowsByDestination.computeIfAbsent(destination, key -> new Window(key, problem))
                : windowsByDestination.get(destination);
        if (window != null) window.recordResponse(taskCount, problem);
    }

    private static long computeWaitEndMillis(Call call) {
        long deadlineMillis = call.getDeadlineMillis();
        return deadlineMillis - Math.min(RESPONSE_MILLIS, (deadlineMillis - call.getStartMillis()) / 2);
    }

    private final class Window {
        final Queue<Call> firstTries = new ArrayDeque<>();
        final Queue<Call> retries = new PriorityQueue<>(Comparator.comparingLong(Call::getDeadlineMillis));

        private final Destination destination;
        /** The next tick ends them, so that no call ends while it is submitted. */
        private List<Call> lateCalls = new ArrayList<>();

        private double permitCount;
        private Problem lastRefusal;
        private long lastRefusalMillis;
        /** A lower bound, because calls can be older than the window. */
        private int inFlightCount;

        Window(Destination destination, Problem refusal) {
            this.destination = destination;
            lastRefusal = refusal;
            environment.schedule(TICK_MILLIS, this::runTick);
        }

        void recordResponse(int taskCount, @Nullable Problem problem) {
            inFlightCount = Math.max(0, inFlightCount - 1);
            if (problem != null && problem.getCode() == ErrorCode.OVERLOADED) {
                lastRefusal = problem;
                lastRefusalMillis = environment.getTimeMillis();
            }
            if (problem != null && problem.getRetryable()) {
                permitCount += taskCount * PERMITS_PER_REFUSED_TASK;
            } else if (hasRecentRefusal() && destination.partition() != RequestRouter.UNKNOWN_PARTITION) {
                permitCount += taskCount * PERMITS_PER_ACCEPTED_TASK;
            } else {
                permitCount += taskCount * FAST_PERMITS_PER_ACCEPTED_TASK;
            }
            sendWaitingCalls();
        }

        void consumePermits(int taskCount) {
            permitCount -= taskCount;
            inFlightCount++;
        }

        void sendWaitingCalls() {
            while (permitCount > 0 && hasWaitingCalls()) {
                Call call = retries.isEmpty() ? firstTries.remove() : retries.remove();
                if (computeWaitEndMillis(call) <= environment.getTimeMillis()) {
                    lateCalls.add(call);
                } else {
                    consumePermits(call.countTasks());
                    call.sendPermitted();
                }
            }
        }

        boolean hasWaitingCalls() {
            return !retries.isEmpty() || !firstTries.isEmpty();
        }

        private boolean hasRecentRefusal() {
            return environment.getTimeMillis() - lastRefusalMillis < RECENT_REFUSAL_MILLIS;
        }

        private void runTick() {
            // Refusals can use up all permits, and then no response would return any.
            if (inFlightCount == 0) permitCount = Math.max(permitCount, 1);
            sendWaitingCalls();
            List<Call> expiredCalls = lateCalls;
            lateCalls = new ArrayList<>();
            long nextTickMillis = environment.getTimeMillis() + TICK_MILLIS;
            for (Queue<Call> calls : List.of(retries, firstTries)) {
                while (!calls.isEmpty() && computeWaitEndMillis(calls.element()) <= nextTickMillis)
                    expiredCalls.add(calls.remove());
            }
            if (hasWaitingCalls() || hasRecentRefusal()) environment.schedule(TICK_MILLIS, this::runTick);
            else windowsByDestination.remove(destination);
            for (Call call : expiredCalls) call.onExpired(lastRefusal);
        }
    }
}
