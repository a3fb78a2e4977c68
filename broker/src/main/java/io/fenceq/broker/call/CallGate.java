package io.fenceq.broker.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceq.broker.http.Exchange;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Keeps a broker's start and stop from failing unary calls, whose clients may not retry. At the start, calls wait for
 * the core. At the stop, the port closes first, and each connection closes after a response instead of before a request.
 * A slow broker closes connections in the same way, so that a load balancer can select another broker for the next call.
 */
public final class CallGate {
    /** Calls wait for the core until this long after the port opens. The store is then taken to be unreachable. */
    private static final Duration START_TIMEOUT = Duration.ofSeconds(5);

    /** A connection without a call for this long is idle, and can close without meeting a request. */
    private static final Duration IDLE_TIME = Duration.ofMillis(200);

    /** A client that reaches only a slow broker reconnects at most this often. */
    private static final Duration SLOW_CONNECTION_MAX_AGE = Duration.ofSeconds(1);

    private final CompletableFuture<Boolean> opened = new CompletableFuture<>();
    private final AtomicInteger callCount = new AtomicInteger();
    private final BooleanSupplier isDrainedAsSlow;
    private volatile boolean isStopping;
    private volatile long idleSinceNanos;

    public CallGate(BooleanSupplier isDrainedAsSlow) {
        this.isDrainedAsSlow = isDrainedAsSlow;
    }

    /** Call it once the port is open. */
    public void startTimeout() {
        var unused = opened.completeOnTimeout(false, START_TIMEOUT.toMillis(), MILLISECONDS);
    }

    /** Lets the waiting calls proceed. */
    public void open() {
        opened.complete(true);
    }

    public void startStopping() {
        idleSinceNanos = System.nanoTime();
        isStopping = true;
        open();
    }

    /** Returns whether, after {@link #startStopping}, the remaining {@code connectionCount} connections are idle. */
    public boolean isIdle(int connectionCount) {
        return callCount.get() == 0
                && (connectionCount == 0 || System.nanoTime() - idleSinceNanos >= IDLE_TIME.toNanos());
    }

    /** Counts a unary call until it ends. */
    public void admitCall(Exchange exchange) {
        beginCall();
        exchange.addEndListener(this::endCall);
        boolean hasConnectionExpired =
                isDrainedAsSlow.getAsBoolean() && exchange.connection.getAgeNanos() > SLOW_CONNECTION_MAX_AGE.toNanos();
        if (isStopping || hasConnectionExpired) exchange.drainConnection();
    }

    /** Runs {@code action} now if calls may proceed, and otherwise on {@code executor} once they may. */
    void runWhenOpen(Runnable action, Executor executor) {
        if (opened.isDone()) {
            action.run();
        } else {
            var unused = opened.thenRunAsync(action, executor);
        }
    }

    void beginCall() {
        callCount.incrementAndGet();
    }

    void endCall() {
        if (isStopping) idleSinceNanos = System.nanoTime();
        callCount.decrementAndGet();
    }
}
