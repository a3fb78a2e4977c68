package io.fenceq.broker.connection;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceq.broker.http.ClientConnection;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Pauses a connection without a token after a read that started many calls. Such connections then take turns, and together
 * use at most half of their event loop's time.
 */
final class ReadThrottle extends ChannelDuplexHandler {
    static final int MAX_UNTHROTTLED_CALLS_PER_READ = 8;

    /** Shared by the connections of one event loop. */
    static final class Schedule {
        private long lastResumeNanos;
    }

    private final ClientConnection connection;
    private final Schedule schedule;
    private @Nullable Future<?> resumeTimer;

    ReadThrottle(ClientConnection connection, Schedule schedule) {
        this.connection = connection;
        this.schedule = schedule;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        long initialCallCount = connection.getCallCount();
        long startNanos = connection.getNanos();
        context.fireChannelRead(message);
        if (resumeTimer != null || !context.channel().isActive()) return;
        if (connection.isAuthenticated()) {
            context.pipeline().remove(this);
        } else if (connection.getCallCount() - initialCallCount > MAX_UNTHROTTLED_CALLS_PER_READ) {
            long endNanos = connection.getNanos();
            schedule.lastResumeNanos = Math.max(schedule.lastResumeNanos, startNanos) + 2 * (endNanos - startNanos);
            context.channel().config().setAutoRead(false);
            resumeTimer = context.executor()
                    .schedule(() -> resumeReading(context), schedule.lastResumeNanos - endNanos, NANOSECONDS);
        }
    }

    /** Netty's decoders request input even while automatic reading is off. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (resumeTimer == null) context.read();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (resumeTimer != null) resumeTimer.cancel(false);
    }

    private void resumeReading(ChannelHandlerContext context) {
        resumeTimer = null;
        context.channel().config().setAutoRead(true);
        context.read();
    }
}
