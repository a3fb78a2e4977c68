package io.fenceq.transport;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop with a limit on its iterations per second, as a network card limits its interrupts.
 *
 * <p>An iteration costs a wake-up and a system call per socket, however little it carries. Without a limit, a moderately
 * loaded loop iterates for every two or three messages, and that overhead exceeds the work.  A burst allowance lets a
 * lightly loaded loop answer without delay. See journal/event-loop-pacing.md.
 */
final class PacedEventLoop extends SingleThreadIoEventLoop {
    /**
     * How long a loop runs queued tasks before it returns to its sockets and timers; Netty checks it every 64 tasks. With
     * Netty's default of 1 s, a steady supply of tasks delays flushes, replies and heartbeats by that long.
     */
    private static final long TASK_QUANTUM_MILLIS = 1;

    private static final int BURST_ITERATIONS = 16;

    private final long minIntervalNanos;
    private long intervalNanos;
    private long nextIterationNanos = System.nanoTime();

    /** An {@code intervalNanos} of 0 sets no limit. */
    PacedEventLoop(IoEventLoopGroup group, Executor executor, IoHandlerFactory handlerFactory, long intervalNanos) {
        super(
                group,
                executor,
                handlerFactory,
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASK_QUANTUM_MILLIS);
        this.intervalNanos = intervalNanos;
        minIntervalNanos = intervalNanos;
    }

    void setInterval(long nanos) {
        intervalNanos = Math.max(minIntervalNanos, nanos);
    }

    @Override
    protected int runIo() {
        long nowNanos = System.nanoTime();
        long delayNanos = Math.max(nextIterationNanos + intervalNanos - nowNanos, -BURST_ITERATIONS * intervalNanos);
        nextIterationNanos = nowNanos + delayNanos;
        // Netty takes the loop for awake meanwhile, so senders do not pay for waking it.
        if (delayNanos > 0) LockSupport.parkNanos(delayNanos);
        return super.runIo();
    }
}
