package io.fenceq.broker.connection;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fenceq.broker.http.ClientConnection;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Pauses a connection whose input has started many streams, or many calls without a token. Such connections then take
 * turns, and together use at most half of their event loop's time.
 */
final class ReadThrottle extends ChannelDuplexHandler {
    static final int MAX_UNTHROTTLED_CALLS_PER_READ = 8;

    /** One read can start thousands of calls, so during a flood all input is decoded in slices of this size. */
    static final int SLICE_BYTES = 1 << 10;

    private static final long SLICING_NANOS = SECONDS.toNanos(1);

    /** Shared by the connections of one event loop. */
    static final class Schedule {
        private long lastResumeNanos = Long.MIN_VALUE;
    }

    private final ClientConnection connection;
    private final Schedule schedule;
    private final ArrayDeque<ByteBuf> pendingInput = new ArrayDeque<>(1);
    private long chargedBytes;
    private @Nullable Future<?> resumeTimer;

    ReadThrottle(ClientConnection connection, Schedule schedule) {
        this.connection = connection;
        this.schedule = schedule;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        pendingInput.add((ByteBuf) message);
        decodeInput(context);
    }

    /** Netty's decoders request input even while automatic reading is off. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (resumeTimer == null) context.read();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (resumeTimer != null) resumeTimer.cancel(false);
        while (!pendingInput.isEmpty()) pendingInput.remove().release();
    }

    private void decodeInput(ChannelHandlerContext context) {
        long initialCallCount = connection.getThrottledCallCount();
        long startNanos = connection.getNanos();
        int maxBytes = startNanos - SLICING_NANOS < schedule.lastResumeNanos ? SLICE_BYTES : Integer.MAX_VALUE;
        while (resumeTimer == null && !pendingInput.isEmpty()) {
            ByteBuf input = pendingInput.element();
            context.fireChannelRead(
                    input.readableBytes() > maxBytes ? input.readBytes(maxBytes) : pendingInput.remove());
            if (!context.channel().isActive()) return;
            if (connection.getThrottledCallCount() - initialCallCount > MAX_UNTHROTTLED_CALLS_PER_READ)
                pauseReading(context, startNanos);
        }
        long delta = -chargedBytes;
        for (ByteBuf input : pendingInput) delta += input.capacity();
        chargedBytes += delta;
        if (delta != 0) connection.addPipelinedBytes(delta);
    }

    private void pauseReading(ChannelHandlerContext context, long startNanos) {
        long endNanos = connection.getNanos();
        schedule.lastResumeNanos = Math.max(schedule.lastResumeNanos, startNanos) + 2 * (endNanos - startNanos);
        context.channel().config().setAutoRead(false);
        resumeTimer = context.executor()
                .schedule(() -> resumeReading(context), schedule.lastResumeNanos - endNanos, NANOSECONDS);
    }

    private void resumeReading(ChannelHandlerContext context) {
        resumeTimer = null;
        context.channel().config().setAutoRead(true);
        if (!pendingInput.isEmpty()) {
            decodeInput(context);
            context.fireChannelReadComplete();
        }
        if (context.channel().config().isAutoRead()) read(context);
    }
}
