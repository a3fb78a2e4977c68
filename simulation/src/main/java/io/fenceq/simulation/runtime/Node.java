package io.fenceq.simulation.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** One run of one process: a thread that can be paused or killed, and clocks that can drift and jump. */
public final class Node {
    private final Scheduler scheduler;
    private final String name;
    private final ArrayDeque<Runnable> deferredActions = new ArrayDeque<>();
    private final List<Runnable> exitListeners = new ArrayList<>();
    private Runnable afterEvent = () -> {};
    private boolean isAlive = true;
    private boolean isPaused;
    private double clockRate = 1;
    private long clockBaseNanos;
    private long rateChangeNanos;
    private long wallClockOffsetMillis;

    public Node(Scheduler scheduler, String name) {
        this.scheduler = scheduler;
        this.name = name;
        // The origin of a monotonic clock is arbitrary, and may be negative.
        this.clockBaseNanos =
                scheduler.getRandom().nextLong(-1_000_000 * Scheduler.SECOND, 1_000_000 * Scheduler.SECOND);
    }

    public String getName() {
        return name;
    }

    public boolean isAlive() {
        return isAlive;
    }

    public boolean isRunning() {
        return isAlive && !isPaused;
    }

    /** Sets what the process does after each of its events. */
    public void setAfterEvent(Runnable afterEvent) {
        this.afterEvent = afterEvent;
    }

    /** Runs {@code action} now, after the pause, or never if the process has exited. */
    public void run(Runnable action) {
        if (!isAlive) return;
        if (isPaused) {
            deferredActions.add(action);
            return;
        }
        action.run();
        if (isAlive) afterEvent.run();
    }

    /** Runs {@code action} after {@code delayNanos} of this node's clock, at its current rate. */
    public void schedule(long delayNanos, Runnable action) {
        scheduler.schedule((long) Math.ceil(delayNanos / clockRate), () -> run(action));
    }

    public void pause() {
        isPaused = true;
    }

    public void resume() {
        isPaused = false;
        for (int remaining = deferredActions.size(); remaining > 0; remaining--) run(deferredActions.remove());
    }

    /** Ends the process. Its peers see its connections close. */
    public void kill() {
        if (!isAlive) return;
        isAlive = false;
        exitListeners.forEach(Runnable::run);
    }

    /** Ends the process without closing its connections. */
    public void cutPower() {
        isAlive = false;
    }

    public void addExitListener(Runnable listener) {
        exitListeners.add(listener);
    }

    public long getMonotonicNanos() {
        return clockBaseNanos + (long) ((scheduler.getTimeNanos() - rateChangeNanos) * clockRate);
    }

    public long getWallClockMillis() {
        return wallClockOffsetMillis + scheduler.getWallClockMillis();
    }

    public void setClockRate(double clockRate) {
        clockBaseNanos = getMonotonicNanos();
        rateChangeNanos = scheduler.getTimeNanos();
        this.clockRate = clockRate;
    }

    public void advanceMonotonicClock(long nanos) {
        clockBaseNanos += nanos;
    }

    public void shiftWallClock(long millis) {
        wallClockOffsetMillis += millis;
    }
}
