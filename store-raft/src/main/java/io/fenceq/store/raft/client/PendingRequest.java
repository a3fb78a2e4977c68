package io.fenceq.store.raft.client;

import io.netty.buffer.ByteBuf;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A read or write that awaits its results, of type {@code R}. */
final class PendingRequest<R> {
    /** The decoder of one kind of request, and its result for an operation that timed out. */
    record Kind<R>(byte type, Function<ByteBuf, List<R>> decoder, R timeoutResult) {}

    private static final int MAX_RETRY_DELAY_EXPONENT = 4;

    final int group;

    /** When the timeout began. {@link #postponeTimeoutOnSlowLink} advances it. */
    long startNanos = System.nanoTime();

    /** Kept for retransmission, and released when the request ends. */
    final ByteBuf frame;

    /** The node from which a reply is expected, or null if there is no leader or it asked for a retry. */
    @Nullable
    NodeConnection destination;

    private final Kind<R> kind;
    private final int operationCount;
    private final Consumer<List<R>> callback;
    private int retryCount;
    private int ticksUntilRetry;

    PendingRequest(Kind<R> kind, int group, int operationCount, ByteBuf frame, Consumer<List<R>> callback) {
        this.kind = kind;
        this.group = group;
        this.operationCount = operationCount;
        this.frame = frame;
        this.callback = callback;
    }

    /** The delay doubles, so that an overloaded leader does not receive the whole backlog again at every tick. */
    void scheduleRetry() {
        destination = null;
        ticksUntilRetry = 1 << Math.min(retryCount++, MAX_RETRY_DELAY_EXPONENT);
    }

    /** Excludes one tick from the timeout if the reply may be in, or behind, a slow frame. A repeat would wait behind it. */
    void postponeTimeoutOnSlowLink() {
        if (destination != null && destination.isReceivingSlowFrame())
            startNanos += TimeUnit.MILLISECONDS.toNanos(NodeConnection.TICK_MILLIS);
    }

    /** Counts one tick, and returns whether the request must be sent now. */
    boolean advanceRetryTimer() {
        return destination == null && --ticksUntilRetry <= 0;
    }

    /** Runs {@code beforeCallback} and the callback, unless {@code body} is malformed and this method throws. */
    void complete(ByteBuf body, Runnable beforeCallback) {
        List<R> results = kind.decoder().apply(body);
        if (results.size() != operationCount) {
            throw new IllegalArgumentException(results.size() + " results for " + operationCount + " operations");
        }
        beforeCallback.run();
        callback.accept(results);
    }

    void completeWithTimeout() {
        callback.accept(Collections.nCopies(operationCount, kind.timeoutResult()));
    }
}
