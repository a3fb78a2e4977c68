package io.fenceq.core.common;

import java.util.Comparator;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/** Deadlines on the broker's monotonic clock. Timers with equal deadlines run in the order of their creation. */
public final class Timers {
    private static final long NEVER = Long.MAX_VALUE;

    private final TreeSet<Timer> scheduled = new TreeSet<>(
            Comparator.<Timer>comparingLong(timer -> timer.deadlineNanos).thenComparingLong(timer -> timer.id));
    private final LongSupplier clock;
    private long nextId;

    Timers(LongSupplier clock) {
        this.clock = clock;
    }

    public Timer create(Runnable action) {
        return new Timer(action);
    }

    /** Runs the timers that are due on entry. A timer that is scheduled meanwhile runs in a later call. */
    public void runDueTimers() {
        long nowNanos = clock.getAsLong();
        while (!scheduled.isEmpty() && scheduled.first().deadlineNanos <= nowNanos) {
            Timer timer = scheduled.first();
            timer.cancel();
            timer.action.run();
        }
    }

    public long getNextDeadlineNanos() {
        return scheduled.isEmpty() ? clock.getAsLong() + Context.SECOND : scheduled.first().deadlineNanos;
    }

    /** An action with at most one pending deadline. */
    public final class Timer {
        private final long id = nextId++;
        private final Runnable action;
        private long deadlineNanos = NEVER;

        private Timer(Runnable action) {
            this.action = action;
        }

        /** Schedules the action for {@code nanos}, unless it is scheduled earlier. */
        public void scheduleBy(long nanos) {
            if (nanos >= deadlineNanos) return;
            cancel();
            deadlineNanos = Math.max(nanos, clock.getAsLong() + 1);
            scheduled.add(this);
        }

        public void scheduleWithin(long delayNanos) {
            scheduleBy(clock.getAsLong() + delayNanos);
        }

        public boolean isScheduled() {
            return deadlineNanos != NEVER;
        }

        public void cancel() {
            if (deadlineNanos != NEVER) scheduled.remove(this);
            deadlineNanos = NEVER;
        }
    }
}
