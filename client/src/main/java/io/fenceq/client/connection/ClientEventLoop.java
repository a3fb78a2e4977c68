package io.fenceq.client.connection;

import io.grpc.netty.shaded.io.netty.channel.IoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.IoHandlerFactory;
import io.grpc.netty.shaded.io.netty.channel.SingleThreadIoEventLoop;
import io.grpc.netty.shaded.io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;

/** Netty's event loop, with a short task quantum and without busy-waiting for timers. */
class ClientEventLoop extends SingleThreadIoEventLoop {
    /**
     * How long an event loop runs queued tasks before it reads its sockets again. With Netty's default of 1 s, a steady
     * supply of calls keeps their responses unread until they time out, and stops the workers on that loop.
     */
    private static final long TASK_QUANTUM_MILLIS = 1;

    private static final long MIN_SELECT_TIMEOUT_NANOS = 1_000_000;

    ClientEventLoop(IoEventLoopGroup group, Executor executor, IoHandlerFactory factory) {
        super(group, executor, factory, Integer.MAX_VALUE, RejectedExecutionHandlers.reject(), TASK_QUANTUM_MILLIS);
    }

    /**
     * NioIoHandler rounds its timeout to the nearest millisecond, so it would busy-wait for the last 0.5 ms before each
     * timer. Instead a timer runs up to 1 ms late. See journal/client-cost.md.
     */
    @Override
    protected long delayNanos(long currentTimeNanos) {
        long delayNanos = super.delayNanos(currentTimeNanos);
        return delayNanos == 0 ? 0 : Math.max(delayNanos, MIN_SELECT_TIMEOUT_NANOS);
    }
}
