package io.fenceq.broker.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Runnables;
import io.fenceq.core.environment.Clock;
import io.fenceq.core.environment.Role;
import io.fenceq.core.environment.RoleExecutor;
import io.fenceq.transport.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.AbstractEventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link Role} on an event loop. Every call into the role goes through {@link #runInRole}, which flushes it at
 * the end of the event loop iteration and treats an exception as fatal.
 */
public final class RoleLoop<R extends Role> implements RoleExecutor {
    /** A task does not wake a thread whose timer is due this soon, because the role is holding its output until then. */
    private static final long MAX_DEFERRED_WAKE_UP_NANOS = 500_000;

    private final EventLoop eventLoop;
    private final EventClock clock = new EventClock();
    private final LoadPacing pacing;
    private final Consumer<Throwable> onFatalError;
    private final Runnable flushTask = this::flushRole;
    private final Runnable timerTask = this::handleTimer;
    private final CompletableFuture<Boolean> drained = new CompletableFuture<>();

    private @Nullable R role;
    private @Nullable Future<?> timer;
    private volatile long timerDeadlineNanos;
    private boolean isFlushScheduled;
    private boolean isDraining;
    private boolean isStopped;

    public RoleLoop(EventLoop eventLoop, StoreQueueingMeter queueingMeter, Consumer<Throwable> onFatalError) {
        pacing = new LoadPacing(clock::getCpuNanos, queueingMeter::getQueueingNanos);
        this.eventLoop = eventLoop;
        this.onFatalError = onFatalError;
    }

    public Clock getClock() {
        return clock;
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Returns null until the store has been reached. Only for tasks that this class runs. */
    public @Nullable R getRole() {
        return role;
    }

    public void setRole(R role) {
        this.role = role;
    }

    /** Runs {@code task} on the role's thread; may be called on any thread. */
    @Override
    public void execute(Runnable task) {
        if (eventLoop.isShuttingDown()) return;
        ((AbstractEventExecutor) eventLoop).lazyExecute(() -> runInRole(task));
        // The deadline is read after the task is queued, so a timer that is still ahead will find the task.
        long idleNanos = timerDeadlineNanos - EventClock.readNanos();
        if (idleNanos <= 0 || idleNanos > MAX_DEFERRED_WAKE_UP_NANOS) eventLoop.execute(Runnables.doNothing());
    }

    /** Runs {@code task} once the role has sent the output of all earlier calls; must be called on the role's thread. */
    public void executeAfterFlush(Runnable task) {
        EventLoops.runAfterIteration(eventLoop, () -> runInRole(task));
    }

    public <T> CompletableFuture<T> supplyAsync(Supplier<T> supplier) {
        CompletableFuture<T> result = new CompletableFuture<>();
        execute(() -> result.complete(supplier.get()));
        return result;
    }

    /** Runs {@code task} now; must be called on the role's thread. */
    public void runInRole(Runnable task) {
        if (isStopped) return;
        scheduleFlush();
        clock.update();
        try {
            task.run();
        } catch (Throwable cause) {
            handleFatalError(cause);
        }
    }

    /** Starts the hand-over of shards and streams; may be called on any thread. The future completes at its end. */
    public CompletableFuture<Boolean> drainRole() {
        execute(() -> {
            isDraining = true;
            if (role == null) drained.complete(true);
            else role.startDraining();
        });
        return drained;
    }

    /** Returns once the role ignores all further events; must be called on another thread. */
    public void stopRole() {
        eventLoop.submit(() -> isStopped = true).awaitUninterruptibly();
    }

    private void scheduleFlush() {
        if (isFlushScheduled) return;
        isFlushScheduled = true;
        EventLoops.runAfterIteration(eventLoop, flushTask);
    }

    private void flushRole() {
        isFlushScheduled = false;
        if (role == null || isStopped) return;
        clock.update();
        try {
            setTimer(role.flush());
            EventLoops.setInterval(eventLoop, pacing.updateInterval(clock.getNanos(), role.getRequestCount()));
            if (isDraining && role.isDrained()) drained.complete(true);
        } catch (Throwable cause) {
            handleFatalError(cause);
        }
    }

    /** Keeps a timer that expires earlier, because an extra flush costs less than moving the timer at each flush. */
    private void setTimer(long deadlineNanos) {
        if (timer != null) {
            if (timerDeadlineNanos <= deadlineNanos) return;
            timer.cancel(false);
        }
        timerDeadlineNanos = deadlineNanos;
        clock.update();
        timer = eventLoop.schedule(timerTask, deadlineNanos - clock.getNanos(), NANOSECONDS);
    }

    private void handleTimer() {
        timer = null;
        scheduleFlush();
    }

    private void handleFatalError(Throwable cause) {
        isStopped = true;
        onFatalError.accept(cause);
    }
}
