package io.fenceq.broker.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceq.broker.config.ClientLimits;
import io.fenceq.core.common.MemoryBudget;
import io.netty.channel.Channel;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;

/** The open exchanges of one connection, and the timeouts and memory of both. All methods run on the channel's event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // The listener of the close future follows each close.
public final class ClientConnection {
    /** An estimate for the channel and its handlers. */
    private static final int CONNECTION_BYTES = 8 << 10;

    /** The decoders hold at most an incomplete TLS record, frame and request head. */
    private static final int MAX_UNDECODED_BYTES = 56 << 10;

    public final Channel channel;
    public final boolean isTls;

    /** The memory for the input of all authenticated calls. */
    public final MemoryBudget inputBudget;

    /** Those that are not released, oldest first. */
    private final Set<Exchange> exchanges = new LinkedHashSet<>();

    private final Map<CallerClass, ConnectionBudget.Account> accounts = new EnumMap<>(CallerClass.class);
    private final long connectedNanos;
    private long throttledCallCount;
    private int openExchangeCount;
    private long exchangeBytes;

    /** The class that is charged {@link #overheadBytes}, the memory that belongs to no exchange. */
    private CallerClass overheadClass = CallerClass.UNAUTHENTICATED;

    private long overheadBytes;
    private int undecodedBytes;
    private long pipelinedBytes;
    private boolean isClosed;
    private long idleSinceNanos;
    private Future<?> timer;

    public ClientConnection(
            Channel channel, boolean isTls, MemoryBudget inputBudget, Map<CallerClass, ConnectionBudget> budgets) {
        this.channel = channel;
        this.isTls = isTls;
        this.inputBudget = inputBudget;
        budgets.forEach((callerClass, budget) ->
                accounts.put(callerClass, budget.openAccount(channel.eventLoop(), () -> evictOldest(callerClass))));
        connectedNanos = getNanos();
        idleSinceNanos = connectedNanos;
        timer = scheduleCheck(ClientLimits.IDLE_TIMEOUT.toNanos());
        channel.closeFuture().addListener(closed -> releaseAll());
    }

    /** Returns the number of streams that were requested, plus that of the calls up to the first authenticated one. */
    public long getThrottledCallCount() {
        return throttledCallCount;
    }

    public void countStream() {
        throttledCallCount++;
    }

    /** Returns whether any exchange has been authenticated. */
    private boolean isAuthenticated() {
        return overheadClass == CallerClass.AUTHENTICATED;
    }

    public long getAgeNanos() {
        return getNanos() - connectedNanos;
    }

    /** Bypasses the HTTP/2 and TLS handlers, which would wait for the client to read. */
    public void abort() {
        if (channel.isActive()) channel.pipeline().firstContext().close();
    }

    /** Counts {@code byteCount} bytes from the socket, which the decoders may keep. */
    public void addUndecodedBytes(int byteCount) {
        undecodedBytes = Math.min(undecodedBytes + byteCount, MAX_UNDECODED_BYTES);
    }

    /** A decoder has emitted a part of a request. It may keep the rest of the read, so without a token that stays charged. */
    public void markInputDecoded() {
        if (isAuthenticated()) undecodedBytes = 0;
    }

    /** Counts requests that wait for an earlier response, or for the connection's turn. A negative {@code delta} releases bytes. */
    public void addPipelinedBytes(long delta) {
        pipelinedBytes += delta;
        chargeOverhead();
    }

    /** Updates the charge for the memory that belongs to no exchange. This can close the connection. */
    public void chargeOverhead() {
        if (isClosed) return;
        // Control frames and the output of cancelled calls also wait in the channel.
        long unsentBytes = channel.isWritable()
                ? channel.config().getWriteBufferHighWaterMark() - channel.bytesBeforeUnwritable()
                : 0;
        // Undecoded input takes a read buffer, and the fields that are parsed from it.
        setOverheadBytes(
                CONNECTION_BYTES + 2L * undecodedBytes + pipelinedBytes + Math.max(0, unsentBytes - exchangeBytes));
    }

    void markAuthenticated() {
        if (isAuthenticated()) return;
        setOverheadBytes(0);
        overheadClass = CallerClass.AUTHENTICATED;
        markInputDecoded();
        chargeOverhead();
    }

    void addExchangeBytes(CallerClass callerClass, long delta) {
        exchangeBytes += delta;
        requireNonNull(accounts.get(callerClass)).addBytes(delta);
    }

    public long getNanos() {
        return channel.eventLoop().ticker().nanoTime();
    }

    void addExchange(Exchange exchange) {
        exchanges.add(exchange);
        if (!isAuthenticated()) throttledCallCount++;
        openExchangeCount++;
    }

    void countEndedExchange() {
        if (--openExchangeCount == 0) idleSinceNanos = getNanos();
    }

    void removeExchange(Exchange exchange) {
        exchanges.remove(exchange);
    }

    private void setOverheadBytes(long byteCount) {
        long delta = byteCount - overheadBytes;
        overheadBytes = byteCount;
        requireNonNull(accounts.get(overheadClass)).addBytes(delta);
    }

    /** Ends one exchange of {@code callerClass}, or the connection if there is none or its client does not read. */
    private void evictOldest(CallerClass callerClass) {
        for (Exchange exchange : exchanges) {
            if (!exchange.isChargedTo(callerClass)) continue;
            exchange.evict();
            if (!exchange.isChargedTo(callerClass)) return;
            break;
        }
        abort();
        releaseAll();
    }

    private void releaseAll() {
        isClosed = true;
        timer.cancel(false);
        List.copyOf(exchanges).forEach(Exchange::release);
        setOverheadBytes(0);
    }

    /** Runs at least once per IDLE_TIMEOUT. No new deadline is nearer than that, so an exchange never moves the timer. */
    private void checkTimeouts() {
        long nowNanos = getNanos();
        long delayNanos =
                ClientLimits.IDLE_TIMEOUT.toNanos() - (openExchangeCount == 0 ? nowNanos - idleSinceNanos : 0);
        for (Exchange exchange : List.copyOf(exchanges)) {
            delayNanos = Math.min(delayNanos, exchange.checkTimeout(nowNanos));
        }
        if (delayNanos <= 0) channel.close();
        else if (channel.isActive()) timer = scheduleCheck(delayNanos);
    }

    private Future<?> scheduleCheck(long delayNanos) {
        return channel.eventLoop().schedule(this::checkTimeouts, delayNanos, NANOSECONDS);
    }
}
