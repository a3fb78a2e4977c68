package io.fenceq.core.lease;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.environment.Preloader;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.core.metrics.CoreMetrics.Latency;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Batches the operations of many shards into requests to one store group, and reports a request as overdue long before
 * the store's own timeout.
 *
 * <p>A request is overdue after twice the median latency, or once a later request has overtaken it. A deadline based on
 * a high percentile would feed back on itself, because retried requests form that percentile. Exponential backoff and a
 * retry budget keep a slow store from being flooded, and so does a limit on the overdue bytes that it may still hold.
 */
final class RequestPipeline<O, R> {
    private static final long MAX_BACKOFF_NANOS = 250 * MILLISECOND;
    private static final long DEADLINE_WITHOUT_BUDGET_NANOS = 100 * MILLISECOND;
    private static final long MAX_LATE_LATENCY_NANOS = 500 * MILLISECOND;
    // Covers a GC pause or a slow fsync.
    private static final long PIPELINED_DEADLINE_EXTENSION_NANOS = 10 * MILLISECOND;

    private static final long LATENCY_SAMPLE_INTERVAL_NANOS = 250 * MILLISECOND;

    private static final long NANOS_PER_BYTE = 10;
    // A large request is a sign of a saturated or cold store, which its resending would burden further.
    private static final long LARGE_REQUEST_BYTES = 32 << 10;
    private static final long NANOS_PER_EXCESS_BYTE = 400;
    // A small request can wait behind large ones, which its resending would repeat too.
    private static final long MAX_COUNTED_QUEUED_BYTES = 256 << 10;
    private static final double RETRIES_PER_SUCCESS = 0.5;
    private static final double MAX_RETRY_BUDGET = 16;
    private static final int MAX_BATCH_BYTES_PER_STALLED_BYTE = 4;

    /** Multiplies the limit on read requests in flight while they are full. */
    private static final int READ_BACKLOG_WINDOW_FACTOR = 3;

    /**
     * What distinguishes reads from writes.
     *
     * @param indefiniteResult the result that says nothing about its operation
     * @param isWrite whether the requests are writes, which the store normally answers in the order in which they were sent
     * @param hasLargeResults whether a few results can occupy a slow link for seconds, and delay those of other pipelines
     */
    record Kind(
            Class<?> indefiniteResult,
            long minDeadlineNanos,
            boolean isWrite,
            boolean hasLargeResults,
            int maxRequestBytes,
            Counter requestCounter,
            Counter timeoutCounter,
            Latency latency) {}

    /** A shard with operations to send. They are collected when a request leaves, so they batch until then. */
    abstract static class Source<O, R> implements Preloadable {
        private boolean isQueued;

        /** Adds operations, at least one if it has any, until the request is full. Returns whether more remain. */
        abstract boolean collectOperations(Request<O, R> request);
    }

    interface ResultHandler<R> extends Preloadable {
        /** Receives a definite result, possibly after {@link #onOverdue}. */
        void onResult(R result);

        /** Called at most once, and for every operation that has no definite result by its deadline. */
        void onOverdue();
    }

    static final class Request<O, R> {
        private final List<O> operations = new ArrayList<>();
        private final List<ResultHandler<R>> handlers = new ArrayList<>();
        private final int maxBytes;
        private long byteCount;
        private long number;
        private long sentNanos;
        private long deadlineNanos;
        private List<R> results = List.of();

        private Request(int maxBytes) {
            this.maxBytes = maxBytes;
        }

        void add(O operation, long bytes, ResultHandler<R> handler) {
            operations.add(operation);
            handlers.add(handler);
            byteCount += bytes;
        }

        boolean isFull() {
            return !operations.isEmpty() && byteCount >= maxBytes;
        }
    }

    private final Context context;
    private final BiConsumer<List<O>, Consumer<List<R>>> sender;
    private final Kind kind;
    private final Timers.Timer deadlineTimer;
    private final Timers.Timer pacingTimer;
    private final RequestPacer pacer = new RequestPacer();
    private final ArrayDeque<Source<O, R>> sources = new ArrayDeque<>();
    // Requests that are neither answered nor overdue, oldest first.
    private final List<Request<O, R>> inFlight = new ArrayList<>();
    // Overdue requests that are neither answered nor overtaken, and so may be queued in a saturated store.
    private final List<Request<O, R>> stalled = new ArrayList<>();
    private double medianNanos = 10 * MILLISECOND;
    private double retryBudget = MAX_RETRY_BUDGET;
    private int consecutiveOverdueCount;
    private long sentCount;
    // The size of the requests that have ended without a definite result since the last such result.
    private long timedOutBytes;

    // With large results, the limit on the requests in flight and stalled. Each punctual result raises it.
    // Any other sets it to 1, so that no retry is queued behind its own first copy.
    private long largeResultLimit = 2;

    private long lateLatencyNanos;
    // Whether operations did not fit into the last request.
    private boolean isBacklogged;
    private boolean hasNewResults;
    private boolean hasRetry;
    private boolean isLatencySampleDue = true;
    private long lastLatencyNanos;
    private long minLatencyNanos;
    private long intervalNanos;

    RequestPipeline(Context context, BiConsumer<List<O>, Consumer<List<R>>> sender, Kind kind) {
        this.context = context;
        this.sender = sender;
        this.kind = kind;
        deadlineTimer = context.timers.create(this::expireRequests);
        // It only wakes the thread: every iteration ends with flush(), which then finds the request due.
        pacingTimer = context.timers.create(() -> {});
    }

    void schedule(Source<O, R> source) {
        if (source.isQueued) return;
        source.isQueued = true;
        sources.add(source);
    }

    /** Returns the number of sources that wait for their turn. */
    int countSources() {
        return sources.size();
    }

    /** Returns whether a request has become overdue since the last definite result. */
    boolean isOverdue() {
        return consecutiveOverdueCount > 0;
    }

    /** Returns whether large requests have timed out, and may still be queued in the store. */
    boolean hasLargeTimedOutRequests() {
        return timedOutBytes > 0 && timedOutBytes >= getMaxStalledBytes();
    }

    /** Returns the lowest latency of the definite results since the last call, or 0 if there was none. */
    long pollMinLatencyNanos() {
        long latencyNanos = minLatencyNanos;
        minLatencyNanos = 0;
        return latencyNanos;
    }

    /** Returns whether results have arrived since the last call. */
    boolean pollNewResults() {
        boolean result = hasNewResults;
        hasNewResults = false;
        return result;
    }

    /** Returns true at most once per {@link #LATENCY_SAMPLE_INTERVAL_NANOS}. */
    boolean pollLatencySampleDue() {
        if (!isLatencySampleDue) return false;
        isLatencySampleDue = false;
        context.timers.create(() -> isLatencySampleDue = true).scheduleWithin(LATENCY_SAMPLE_INTERVAL_NANOS);
        return true;
    }

    boolean isIdle() {
        return sources.isEmpty() && inFlight.isEmpty();
    }

    long computeIntervalNanos(int threadCount) {
        return pacer.computeIntervalNanos(lastLatencyNanos, threadCount);
    }

    long getRoundTripNanos() {
        return pacer.getRoundTripNanos();
    }

    void setIntervalNanos(long intervalNanos) {
        this.intervalNanos = intervalNanos;
    }

    /** Sends requests, but none earlier than {@code delayNanos} after the time that the pacer allows. */
    void flush(long delayNanos) {
        if (sources.isEmpty()) return;
        long dueNanos = pacer.getNextNanos() + delayNanos;
        if (isBacklogged || hasRetry || context.getNanos() >= dueNanos) flushWithoutPacing();
        else pacingTimer.scheduleBy(dueNanos);
    }

    void flushWithoutPacing() {
        hasRetry = false;
        pacingTimer.cancel();
        while (!sources.isEmpty() && inFlight.size() < getMaxRequestsInFlight() && !isStoreSaturated()) {
            if (!isBacklogged) Preloader.preloadWithChildren(sources);
            var request = new Request<O, R>(Math.min(context.options.maxBatchBytes(), kind.maxRequestBytes()));
            while (!sources.isEmpty() && !request.isFull()) {
                Source<O, R> source = sources.remove();
                source.isQueued = source.collectOperations(request);
                if (source.isQueued) sources.add(source);
            }
            isBacklogged = !sources.isEmpty();
            if (!request.operations.isEmpty()) send(request);
        }
    }

    /**
     * Each retry repeats all unconfirmed commits of its shards, so unlimited retries keep a saturated store saturated.
     * One stalled request may just be lost. See journal/scale.md.
     */
    private boolean isStoreSaturated() {
        if (kind.hasLargeResults() && inFlight.size() + stalled.size() >= largeResultLimit) return true;
        if (stalled.size() < 2) return false;
        long stalledBytes =
                stalled.stream().mapToLong(request -> request.byteCount).sum();
        return stalledBytes >= getMaxStalledBytes();
    }

    private long getMaxStalledBytes() {
        return context.options.maxBatchBytes() / MAX_BATCH_BYTES_PER_STALLED_BYTE;
    }

    /** A store that falls behind gets fewer and larger writes. Reads stay small, so their window must grow with the distance. */
    private int getMaxRequestsInFlight() {
        if (isBacklogged && kind.isWrite()) return context.options.maxRequestsInFlight();
        int requestCount = context.options.maxRequestsInFlight() + pacer.countRequestsPerRoundTrip();
        return isBacklogged ? requestCount * READ_BACKLOG_WINDOW_FACTOR : requestCount;
    }

    private void send(Request<O, R> request) {
        long queuedBytes = 0;
        for (Request<O, R> other : inFlight) queuedBytes += other.byteCount;
        long pendingBytes = request.byteCount + Math.min(queuedBytes, MAX_COUNTED_QUEUED_BYTES);
        long baseNanos = Math.max(kind.minDeadlineNanos(), 2 * (long) medianNanos)
                + request.byteCount * NANOS_PER_BYTE
                + Math.max(0, pendingBytes - LARGE_REQUEST_BYTES) * NANOS_PER_EXCESS_BYTE;
        long backoffNanos = Math.min(baseNanos << Math.min(consecutiveOverdueCount, 8), MAX_BACKOFF_NANOS);
        request.number = sentCount++;
        request.sentNanos = context.getNanos();
        request.deadlineNanos = request.sentNanos + Math.max(Math.max(baseNanos, backoffNanos), 2 * lateLatencyNanos);
        inFlight.add(request);
        pacer.recordRequest(request.sentNanos, intervalNanos);
        deadlineTimer.scheduleBy(request.deadlineNanos);
        context.metrics.increment(kind.requestCounter());
        sender.accept(request.operations, results -> handleResults(request, results));
    }

    private void handleResults(Request<O, R> request, List<R> results) {
        checkState(
                results.size() == request.operations.size(),
                "the store returned %s results for %s operations",
                results.size(),
                request.operations.size());
        request.results = results;
        hasNewResults = true;
        stalled.remove(request);
        Preloader.preloadWithChildren(request.handlers);
        boolean isDefinite = true;
        for (int i = 0; i < results.size(); i++) {
            if (kind.indefiniteResult().isInstance(results.get(i))) isDefinite = false;
            else request.handlers.get(i).onResult(results.get(i));
        }
        timedOutBytes = isDefinite ? 0 : timedOutBytes + request.byteCount;
        if (kind.hasLargeResults())
            largeResultLimit = isDefinite && inFlight.contains(request) ? largeResultLimit + 1 : 1;
        // An indefinite request stays in flight until its deadline, so a store that fails at once is retried with
        // backoff.
        if (isDefinite) recordSuccess(request);
        else context.metrics.increment(kind.timeoutCounter());
    }

    private void recordSuccess(Request<O, R> request) {
        long latencyNanos = context.getNanos() - request.sentNanos;
        context.metrics.recordLatency(kind.latency(), latencyNanos);
        lastLatencyNanos = latencyNanos;
        if (minLatencyNanos == 0 || latencyNanos < minLatencyNanos) minLatencyNanos = Math.max(1, latencyNanos);
        pacer.recordLatency(context.getNanos(), latencyNanos);
        // Equal steps up and down converge on the median. A larger step follows a sudden slowdown.
        boolean isSlowdown = latencyNanos > (retryBudget < 1 ? 2 : 16) * medianNanos;
        medianNanos *= isSlowdown ? 1.25 : latencyNanos > medianNanos ? 1.05 : 1 / 1.05;
        medianNanos = Math.max(medianNanos, kind.minDeadlineNanos() / 8.0);
        retryBudget = Math.min(MAX_RETRY_BUDGET, retryBudget + RETRIES_PER_SUCCESS);
        int index = inFlight.indexOf(request);
        if (index >= 0) inFlight.remove(index);
        recordLateness(index < 0, latencyNanos);
        for (; kind.isWrite() && index > 0 && retryBudget >= 1; index--) markOverdue(inFlight.get(0));
        if (!stalled.isEmpty()) stalled.removeIf(other -> other.number < request.number);
        consecutiveOverdueCount = 0;

        deadlineTimer.cancel();
        for (Request<O, R> other : inFlight) deadlineTimer.scheduleBy(other.deadlineNanos + getDeadlineExtension());
    }

    /**
     * With several requests in flight, the answer to one reveals the loss of those before it, and shortens the deadline of
     * the last. If none is answered, the store has more likely paused than lost them all.
     */
    private long getDeadlineExtension() {
        return kind.isWrite() && inFlight.size() > 1 ? PIPELINED_DEADLINE_EXTENSION_NANOS : 0;
    }

    /**
     * An answer to an overdue request shows a store that is slow rather than one that loses requests. Resending the
     * requests behind it would lengthen its queue, and make more of them overdue.
     */
    private void recordLateness(boolean wasOverdue, long latencyNanos) {
        if (!wasOverdue) {
            lateLatencyNanos = lateLatencyNanos * 9 / 10;
            return;
        }
        lateLatencyNanos = Math.min(latencyNanos, MAX_LATE_LATENCY_NANOS);
        for (Request<O, R> other : inFlight) {
            other.deadlineNanos = Math.max(other.deadlineNanos, context.getNanos() + lateLatencyNanos);
        }
    }

    private void expireRequests() {
        long nowNanos = context.getNanos();
        long extensionNanos = getDeadlineExtension();
        for (Request<O, R> request : List.copyOf(inFlight)) {
            if (request.deadlineNanos <= nowNanos && retryBudget < 1) {
                request.deadlineNanos =
                        Math.max(request.deadlineNanos, request.sentNanos + DEADLINE_WITHOUT_BUDGET_NANOS);
            }
            if (request.deadlineNanos + extensionNanos <= nowNanos) markOverdue(request);
            else deadlineTimer.scheduleBy(request.deadlineNanos + extensionNanos);
        }
    }

    private void markOverdue(Request<O, R> request) {
        inFlight.remove(request);
        if (request.results.isEmpty()) stalled.add(request);
        retryBudget = Math.max(0, retryBudget - 1);
        consecutiveOverdueCount++;
        hasRetry = true;
        for (int i = 0; i < request.handlers.size(); i++) {
            if (request.results.isEmpty() || kind.indefiniteResult().isInstance(request.results.get(i))) {
                request.handlers.get(i).onOverdue();
            }
        }
    }
}
