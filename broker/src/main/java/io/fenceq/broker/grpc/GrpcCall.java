package io.fenceq.broker.grpc;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.connection.Http2Exchange;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.transport.EventLoops;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one streaming gRPC call.
 *
 * <p>Input that the listener has not asked for gets no window update, which pauses the client. A client that stops
 * reading, or stops in the middle of a message, loses its call. All methods run on the connection's event loop.
 */
final class GrpcCall {
    /** The time that a client may make no progress in reading its output, or take to send one message. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration STALL_CHECK_INTERVAL = Duration.ofMillis(250);

    /** An estimate for the buffer, promise and queue entry of a message, which far exceed the size of a heartbeat. */
    private static final int UNSENT_MESSAGE_BYTES = 768;

    private static final int MAX_UNFLUSHED_BYTES = 16 << 10;

    interface Listener {
        /** Input arrived or ended, or delayed output was written. */
        void onProgress();

        /** The last call: the exchange has ended. */
        void onClosed();
    }

    private final Http2Exchange exchange;
    private final EventLoop eventLoop;
    private final GrpcMessageBuffer input;
    private final MemoryBudget outputBudget;
    private @Nullable Listener listener;

    private int unacknowledgedBytes;
    private boolean isInputDiscarded;
    private boolean isHalfClosed;
    private boolean isMessageIncomplete;
    private long incompleteSinceNanos;

    private long unsentBytes;
    private long unsentMessageCount;
    private long unsentSinceNanos;
    private long lastWriteNanos;
    private long chargedBytes;
    private @Nullable Future<?> stallTimer;

    /** The write of the only message that may be unsent without being counted. */
    private @Nullable ChannelFuture unflushedWrite;

    private int unflushedBytes;

    GrpcCall(Http2Exchange exchange, MemoryBudget inputBudget, MemoryBudget outputBudget) {
        this.exchange = exchange;
        eventLoop = exchange.getEventLoop();
        this.outputBudget = outputBudget;
        input = new GrpcMessageBuffer(inputBudget);
    }

    /** Writes the response headers, which leave with the first message. */
    void start(Listener newListener) {
        listener = newListener;
        exchange.setDataListener(this::handleData);
        GrpcResponses.writeHeaders(exchange);
        exchange.addEndListener(() -> {
            discardInput();
            if (stallTimer != null) stallTimer.cancel(false);
            newListener.onClosed();
        });
    }

    /** Returns the next message, or null and lets the client send more. Throws {@link ApiException} for a bad one. */
    <M extends Message> @Nullable M pollMessage(M prototype) {
        return pollDecoded((bytes, offset, length) -> GrpcMessageBuffer.parseMessage(prototype, bytes, offset, length));
    }

    <M> @Nullable M pollDecoded(GrpcMessageBuffer.Decoder<M> decoder) {
        M message = input.pollDecoded(decoder);
        if (message == null && input.getBufferedBytes() > 0) {
            if (isHalfClosed) throw ApiException.createInvalidArgument("the stream ends in the middle of a message");
            if (!isMessageIncomplete) incompleteSinceNanos = exchange.connection.getNanos();
            isMessageIncomplete = true;
            scheduleStallCheck();
        } else {
            isMessageIncomplete = false;
        }
        if (message == null) acknowledgeInput();
        return message;
    }

    /** Returns whether the client has ended its input and every message has been polled. */
    boolean isInputExhausted() {
        return isHalfClosed && input.getBufferedBytes() == 0;
    }

    /** Drops the buffered and all further input. */
    void discardInput() {
        isInputDiscarded = true;
        isMessageIncomplete = false;
        input.clear();
        acknowledgeInput();
    }

    void limitInputWindow(int maxBytes) {
        if (!exchange.isEnded()) exchange.limitInputWindow(maxBytes);
    }

    void setInputSuspended(boolean isSuspended) {
        if (!exchange.isEnded()) exchange.setInputSuspended(isSuspended);
    }

    int getBufferedBytes() {
        return input.getBufferedBytes();
    }

    long getUnsentBytes() {
        return unsentBytes;
    }

    void sendMessage(MessageLite message) {
        sendMessage(message, Unpooled.EMPTY_BUFFER);
    }

    /**
     * {@code fields} has further encoded fields of {@code message}. They are copied. On a shared connection, a small message
     * leaves at the end of the event loop's iteration, in one packet with those of the other streams.
     */
    void sendMessage(MessageLite message, ByteBuf fields) {
        flushMessage();
        if (exchange.isEnded()) return;
        unflushedWrite = GrpcResponses.writeMessage(exchange, message, fields);
        unflushedBytes = ClientLimits.GRPC_PREFIX_BYTES + fields.readableBytes() + message.getSerializedSize();
        if (unflushedBytes <= MAX_UNFLUSHED_BYTES && exchange.sharesConnection())
            EventLoops.runAfterIteration(eventLoop, this::flushMessage);
        else flushMessage();
    }

    long getConnectionId() {
        return exchange.getConnectionId();
    }

    /** Finishes the response. */
    void sendStatus(Status status) {
        prepareTrailers();
        GrpcResponses.sendStatus(exchange, status);
    }

    /** Finishes the response. */
    void sendProblem(Problem problem) {
        prepareTrailers();
        GrpcResponses.sendProblem(exchange, problem);
    }

    /** Flushes the last message, and counts it if the socket does not take it at once. */
    private void flushMessage() {
        ChannelFuture written = unflushedWrite;
        if (written == null) return;
        int byteCount = unflushedBytes;
        unflushedWrite = null;
        if (!written.isDone()) exchange.flush();
        if (written.isDone()) return;
        if (unsentBytes == 0) {
            unsentSinceNanos = exchange.connection.getNanos();
            lastWriteNanos = unsentSinceNanos;
        }
        unsentBytes += byteCount;
        unsentMessageCount++;
        outputBudget.addBytes(byteCount);
        written.addListener(result -> handleWritten(byteCount));
        scheduleStallCheck();
        chargeBuffers();
    }

    private void prepareTrailers() {
        discardInput();
        if (exchange.isEnded()) return;
        Future<?> timer = eventLoop.schedule(exchange::abortStalledCall, STALL_TIMEOUT.toNanos(), NANOSECONDS);
        exchange.addEndListener(() -> timer.cancel(false));
    }

    private void handleData(ByteBuf data, boolean isEndOfStream) {
        unacknowledgedBytes += data.readableBytes();
        if (isInputDiscarded) acknowledgeInput();
        else input.appendBytes(data);
        isHalfClosed |= isEndOfStream;
        notifyProgress();
    }

    private void chargeBuffers() {
        long delta = input.getCapacity() + unsentBytes + UNSENT_MESSAGE_BYTES * unsentMessageCount - chargedBytes;
        chargedBytes += delta;
        exchange.addHeldBytes(delta);
    }

    private void scheduleStallCheck() {
        if (stallTimer != null || exchange.isEnded()) return;
        stallTimer = eventLoop.schedule(this::checkStall, STALL_CHECK_INTERVAL.toNanos(), NANOSECONDS);
    }

    private void checkStall() {
        stallTimer = null;
        if (isStalled(exchange.connection.getNanos())) exchange.abortStalledCall();
        else if (unsentBytes > 0 || isMessageIncomplete) scheduleStallCheck();
    }

    private boolean isStalled(long nowNanos) {
        if (isMessageIncomplete && nowNanos - incompleteSinceNanos > STALL_TIMEOUT.toNanos()) return true;
        if (unsentBytes == 0) return false;
        return nowNanos - lastWriteNanos > STALL_TIMEOUT.toNanos()
                || (nowNanos - unsentSinceNanos > ClientLimits.OVERLOAD_TIMEOUT.toNanos() && outputBudget.isExceeded());
    }

    private void handleWritten(int byteCount) {
        unsentBytes -= byteCount;
        unsentMessageCount--;
        outputBudget.addBytes(-byteCount);
        lastWriteNanos = exchange.connection.getNanos();
        // Netty is in the middle of a flush here.
        if (!isInputDiscarded) eventLoop.execute(this::notifyProgress);
    }

    private void notifyProgress() {
        try {
            if (listener != null && !exchange.isEnded()) listener.onProgress();
        } finally {
            input.retainBytes();
        }
        chargeBuffers();
    }

    private void acknowledgeInput() {
        int byteCount = unacknowledgedBytes;
        unacknowledgedBytes = 0;
        if (!exchange.isEnded()) exchange.acknowledgeInput(byteCount);
    }
}
