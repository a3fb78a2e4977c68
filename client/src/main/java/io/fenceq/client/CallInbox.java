package io.fenceq.client;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.client.connection.EventLoopThread;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Passes actions to an event loop in call order, with one wake-up per batch. */
final class CallInbox {
    /** A caller that is this far ahead of the event loop waits for it, unless it is an event loop itself. */
    private static final int MAX_ACTIONS = 16_384;

    /** After this many, the event loop serves its sockets and timers, so a fast caller cannot starve the responses. */
    private static final int MAX_ACTIONS_PER_ITERATION = 512;

    /**
     * From this rate on, the event loop polls for actions, because a wake-up and a packet cost more than several calls
     * do. See journal/client-cost.md.
     */
    static final int MIN_POLLED_ACTIONS_PER_MILLISECOND = 8;

    private static final long POLL_INTERVAL_MILLIS = 1;

    private final ClientEnvironment environment;
    private final RateThreshold pollingThreshold;
    private final Object lock = new Object();
    private final ArrayDeque<Runnable> actions = new ArrayDeque<>();
    private boolean isScheduled;
    private boolean isClosed;

    CallInbox(ClientEnvironment environment) {
        this.environment = environment;
        this.pollingThreshold = new RateThreshold(MIN_POLLED_ACTIONS_PER_MILLISECOND, environment.getTimeMillis());
    }

    void add(Runnable action) {
        boolean wasScheduled;
        synchronized (lock) {
            awaitCapacity();
            checkState(!isClosed, "the client is closed");
            wasScheduled = isScheduled;
            isScheduled = true;
            actions.add(action);
        }
        if (!wasScheduled) environment.execute(this::runActions);
    }

    /** Adds {@code lastAction} and refuses any further one. */
    void close(Runnable lastAction) {
        synchronized (lock) {
            isClosed = true;
            actions.add(lastAction);
        }
        environment.execute(this::runActions);
    }

    private void awaitCapacity() {
        boolean isInterrupted = false;
        while (actions.size() >= MAX_ACTIONS && !EventLoopThread.isCurrent()) {
            try {
                lock.wait();
            } catch (InterruptedException exception) {
                isInterrupted = true;
            }
        }
        if (isInterrupted) Thread.currentThread().interrupt();
    }

    private void runActions() {
        List<Runnable> batch = new ArrayList<>();
        long nowMillis = environment.getTimeMillis();
        boolean hasMore;
        boolean isPolling;
        synchronized (lock) {
            if (actions.size() >= MAX_ACTIONS) lock.notifyAll();
            while (!actions.isEmpty() && batch.size() < MAX_ACTIONS_PER_ITERATION) batch.add(actions.remove());
            hasMore = !actions.isEmpty();
            // An empty poll ends the polling, so the first call after a gap is not delayed.
            isPolling = pollingThreshold.recordEvents(batch.size(), nowMillis) && !batch.isEmpty();
            isScheduled = hasMore || isPolling;
        }
        // Unlike execute, this does not run within the current iteration.
        if (hasMore || isPolling) environment.schedule(hasMore ? 0 : POLL_INTERVAL_MILLIS, this::runActions);
        batch.forEach(Runnable::run);
    }
}
