package io.fenceq.client;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Passes actions to an event loop in call order, with one wake-up per batch. */
final class CallInbox {
    /** A caller that is this far ahead of the event loop waits for it, unless it is an event loop itself. */
    private static final int MAX_ACTIONS = 16_384;

    /** After this many, the event loop serves its sockets and timers, so a fast caller cannot starve the responses. */
    private static final int MAX_ACTIONS_PER_ITERATION = 512;

    private final ClientEnvironment environment;
    private final Object lock = new Object();
    private final ArrayDeque<Runnable> actions = new ArrayDeque<>();
    private boolean isScheduled;
    private boolean isClosed;

    CallInbox(ClientEnvironment environment) {
        this.environment = environment;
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
        while (actions.size() >= MAX_ACTIONS && !ClientResources.isEventLoopThread()) {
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
        boolean hasMore;
        synchronized (lock) {
            if (actions.size() >= MAX_ACTIONS) lock.notifyAll();
            while (!actions.isEmpty() && batch.size() < MAX_ACTIONS_PER_ITERATION) batch.add(actions.remove());
            hasMore = !actions.isEmpty();
            isScheduled = hasMore;
        }
        // Unlike execute, this does not run within the current iteration.
        if (hasMore) environment.schedule(0, this::runActions);
        batch.forEach(Runnable::run);
    }
}
