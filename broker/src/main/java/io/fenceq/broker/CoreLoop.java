package io.fenceq.broker;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceq.core.BrokerCore;
import io.fenceq.core.Clock;
import io.fenceq.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread of the {@link BrokerCore}. Every call into the core goes through {@link #runInCore}, which flushes the core
 * at the end of the event loop iteration and treats an exception as fatal.
 */
final class CoreLoop implements Executor, Clock {
    private final EventLoop eventLoop = EventLoops.createEventLoop("fenceq-core");
    private final Consumer<Throwable> onFatalError;
    private final long originNanos = System.nanoTime();
    private final Runnable flushTask = this::flushCore;
    private final Runnable timerTask = this::handleTimer;
    private final CompletableFuture<Boolean> drained = new CompletableFuture<>();

    private @Nullable BrokerCore core;
    private @Nullable Future<?> timer;
    private long timerDeadlineNanos;
    private boolean isFlushScheduled;
    private boolean isDraining;
    private boolean isStopped;

    CoreLoop(Consumer<Throwable> onFatalError) {
        this.onFatalError = onFatalError;
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Returns null until the store has been reached. Only for tasks that this class runs. */
    @Nullable
    BrokerCore getCore() {
        return core;
    }

    void setCore(BrokerCore core) {
        this.core = core;
    }

    /** Runs {@code task} on the core thread; may be called on any thread. */
    @Override
    public void execute(Runnable task) {
        if (!eventLoop.isShuttingDown()) eventLoop.execute(() -> runInCore(task));
    }

    <T> CompletableFuture<T> supplyAsync(Supplier<T> supplier) {
        CompletableFuture<T> result = new CompletableFuture<>();
        execute(() -> result.complete(supplier.get()));
        return result;
    }

    /** Runs {@code task} now; must be called on the core thread. */
    void runInCore(Runnable task) {
        if (isStopped) return;
        scheduleFlush();
        try {
            task.run();
        } catch (Throwable cause) {
            handleFatalError(cause);
        }
    }

    /** Starts the hand-over of shards and streams; may be called on any thread. The future completes at its end. */
    CompletableFuture<Boolean> drainCore() {
        execute(() -> {
            isDraining = true;
            if (core == null) drained.complete(true);
            else core.startDraining();
        });
        return drained;
    }

    /** Ignores all further events; must be called on the core thread. */
    void stopCore() {
        isStopped = true;
    }

    @Override
    public long getNanos() {
        return System.nanoTime() - originNanos;
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }

    private void scheduleFlush() {
        if (isFlushScheduled) return;
        isFlushScheduled = true;
        EventLoops.runAfterIteration(eventLoop, flushTask);
    }

    private void flushCore() {
        isFlushScheduled = false;
        if (core == null || isStopped) return;
        try {
            setTimer(core.flush());
            if (isDraining && core.isDrained()) drained.complete(true);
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
        timer = eventLoop.schedule(timerTask, deadlineNanos - getNanos(), NANOSECONDS);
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
