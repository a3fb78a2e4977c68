package io.fenceq.client;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;

/** Passes actions to an event loop in call order, with one wake-up per batch. */
final class CallInbox {
    /** A caller that is this far ahead of the event loop waits for it, unless it is an event loop itself. */
    private static final int MAX_ACTIONS = 16_384;

    private final ClientEnvironment environment;
    private final Object lock = new Object();
    private List<Runnable> actions = new ArrayList<>();
    private boolean isClosed;

    CallInbox(ClientEnvironment environment) {
        this.environment = environment;
    }

    void add(Runnable action) {
        boolean isFirst;
        synchronized (lock) {
            awaitCapacity();
            checkState(!isClosed, "the client is closed");
            isFirst = actions.isEmpty();
            actions.add(action);
        }
        if (isFirst) environment.execute(this::runActions);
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
        List<Runnable> batch;
        synchronized (lock) {
            batch = actions;
            actions = new ArrayList<>();
            if (batch.size() >= MAX_ACTIONS) lock.notifyAll();
        }
        batch.forEach(Runnable::run);
    }
}
