package io.fenceq.broker.connection;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the small HTTP/2 frames of all streams of a connection in one buffer, in order with the codec's own writes. It
 * also drops a flush that follows no write, which HTTP/2 makes after each read.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The caller holds the promise.
final class FrameBatcher extends ChannelOutboundHandlerAdapter {
    private static final int MIN_BATCH_BYTES = 8 << 10;

    private @Nullable ChannelHandlerContext context;
    private @Nullable ByteBuf batch;
    private @Nullable ChannelPromise batchPromise;
    private @Nullable ChannelPromise lastWrite;
    private boolean hasUnflushedWrite;

    /** Whether the socket did not take all batches of the last flush. */
    private boolean isBlocked;

    @Override
    public void handlerAdded(ChannelHandlerContext newContext) {
        context = newContext;
    }

    /**
     * Writes the {@code byteCount} bytes that {@code encoder} appends to its argument. The caller must flush.
     *
     * @param expectsMore whether further frames are likely before the flush
     */
    ChannelFuture writeFrame(int byteCount, boolean expectsMore, Consumer<ByteBuf> encoder) {
        ChannelHandlerContext output = requireNonNull(context);
        if (batch != null && batch.writableBytes() < byteCount) writeBatch(output);
        if (batch == null) {
            // The budgets count the bytes of unsent frames, so a buffer that may stay unsent has no spare capacity.
            boolean hasSpareCapacity = expectsMore && !isBlocked;
            batch = output.alloc().directBuffer(Math.max(byteCount, hasSpareCapacity ? MIN_BATCH_BYTES : 0));
            batchPromise = output.newPromise().addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        }
        encoder.accept(batch);
        return requireNonNull(batchPromise);
    }

    @Override
    public void write(ChannelHandlerContext output, Object message, ChannelPromise promise) {
        writeBatch(output);
        hasUnflushedWrite = true;
        output.write(message, promise);
    }

    @Override
    public void flush(ChannelHandlerContext output) {
        writeBatch(output);
        if (!hasUnflushedWrite) return;
        hasUnflushedWrite = false;
        output.flush();
        if (lastWrite != null) isBlocked = !lastWrite.isDone();
        lastWrite = null;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext output) {
        writeBatch(output);
    }

    private void writeBatch(ChannelHandlerContext output) {
        ByteBuf frames = batch;
        if (frames == null) return;
        ChannelPromise promise = requireNonNull(batchPromise);
        batch = null;
        batchPromise = null;
        hasUnflushedWrite = true;
        lastWrite = promise;
        output.write(frames, promise);
    }
}
