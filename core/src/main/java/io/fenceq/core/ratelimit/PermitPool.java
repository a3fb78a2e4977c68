package io.fenceq.core.ratelimit;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import com.google.common.primitives.Longs;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.PermitRequest;
import io.fenceq.core.proto.PermitResponse;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The permits that one holder has from one limit, for its partitions under that limit. It requests permits only for tasks
 * that have a worker's credit, and soon returns those that it does not use.
 */
abstract class PermitPool {
    static final long NO_REPORT = Long.MAX_VALUE;
    static final long FAILURE_RETRY_DELAY_NANOS = 100 * MILLISECOND;
    static final int MAX_REQUESTED_COUNT = 1 << 16;
    private static final long MIN_KEEP_NANOS = 50 * MILLISECOND;
    // How long workers' credits wait for a response before they are free for other queues: twice the last round trip,
    // within these bounds.
    private static final long MIN_RESPONSE_WAIT_NANOS = 250 * MILLISECOND;
    private static final long MAX_RESPONSE_WAIT_NANOS = SECOND;
    /** Ends the reports of pending permits, so that an owner that cannot commit does not stop the other owners indefinitely. */
    private static final long MAX_PENDING_NANOS = 5 * SECOND;

    /** With thousands of backlogged partitions, waking them all would cost more than the leases of one grant. */
    private static final int MAX_WAKE_UPS_PER_MILLISECOND = 64;

    final Context context;

    /** The {@link PartitionLimiter skipped} partitions of a shared limit have a second pool. */
    final boolean isForSkipped;

    int limiterCount;

    private final PermitSource source;
    private final RequestWindow window;
    private final Timers.Timer timer;
    // Both by PartitionLimiter.turn. Those that await a response keep a credit waiting; the suspended ones do not.
    private final NavigableMap<Long, PartitionLimiter> awaitingLimiters = new TreeMap<>();
    private final NavigableMap<Long, PartitionLimiter> suspendedLimiters = new TreeMap<>();
    private final Set<Grant> pendingGrants = new LinkedHashSet<>();

    /** Also set while the request waits in the {@link #window}. */
    private boolean isRequestInFlight;

    private long requestStartNanos;
    private Grant grant = new Grant(0);
    private long retryNanos;
    private long responseWaitNanos = MIN_RESPONSE_WAIT_NANOS;

    /** A refused request that can succeed by then is repeated, while its credits wait. */
    private long persistenceEndNanos;

    private boolean isPersisting;
    private boolean isLedgerCounting;
    private long demandStartNanos;
    private long maxServedTurn = -1;
    private long keepDeadlineNanos;
    private long demandCount;
    private int grantedCount;
    private int unusedCount;
    // Of earlier grants: they can be returned, but not used.
    private int outdatedCount;

    PermitPool(PermitPools pools, boolean isForSkipped) {
        context = pools.context;
        source = pools.getSource();
        window = pools.requestWindow;
        this.isForSkipped = isForSkipped;
        timer = context.timers.create(this::advance);
    }

    /** Returns when a request is due although no permit is needed, or {@link #NO_REPORT}. */
    abstract long getReportNanos();

    /** Sets the fields that identify the limit, the holder and the request. */
    abstract void completeRequest(PermitRequest.Builder request);

    abstract int getLimitShard();

    abstract void onResponse(PermitRequest request, Optional<PermitResponse> response);

    /** A limiter no longer uses this pool. */
    abstract void release();

    /** Returns whether it has a permit that a partition may use although its commits have stalled. */
    abstract boolean hasPermitDuringStall();

    boolean hasPermit() {
        return hasGrantedPermit();
    }

    final boolean hasGrantedPermit() {
        return unusedCount > 0 && context.getNanos() < keepDeadlineNanos;
    }

    /** Returns whether there is a permit, or one may arrive within a round trip. */
    boolean isAvailable() {
        return hasPermit() || (context.getNanos() >= retryNanos && !isResponseOverdue());
    }

    /** Like {@link #isAvailable}, but a refusal that the pool repeats does not count for a limiter that waits for that. */
    boolean isAvailableTo(PartitionLimiter limiter) {
        return isAvailable()
                || (isPersisting && !isResponseOverdue() && (isLedgerCounting || limiter.isCreditWaiting()));
    }

    /** Returns whether a permit has gone to a limiter whose turn is after that of {@code limiter}. */
    boolean hasSkipped(PartitionLimiter limiter) {
        return maxServedTurn > limiter.turn;
    }

    /** Wakes {@code limiter} once the pool is available. */
    void suspend(PartitionLimiter limiter) {
        if (suspendedLimiters.put(limiter.turn, limiter) == null) timer.scheduleWithin(0);
    }

    void cancelSuspension(PartitionLimiter limiter) {
        suspendedLimiters.remove(limiter.turn);
    }

    /** Wakes {@code limiter} once a response has arrived or is overdue, but after a refusal only if no permit is due by {@code endNanos}. */
    void requestPermits(PartitionLimiter limiter, long count, long endNanos) {
        if (demandCount == 0) demandStartNanos = context.getNanos();
        if (awaitingLimiters.put(limiter.turn, limiter) == null) demandCount += count;
        persistenceEndNanos = Math.max(persistenceEndNanos, endNanos);
        timer.scheduleWithin(0);
    }

    /** Checks soon whether a report is due. */
    final void scheduleCheck() {
        timer.scheduleWithin(0);
    }

    /** The latest refusal may no longer hold. */
    final void endRetryDelay() {
        retryNanos = 0;
        scheduleCheck();
    }

    final void discardUnusedPermits() {
        keepDeadlineNanos = 0;
        scheduleCheck();
    }

    /** Removes up to {@code maxCount} unused permits of the latest grant, which then count as used, and returns their number. */
    final int removeUnusedPermits(long maxCount) {
        int count = (int) Math.min(unusedCount, maxCount);
        unusedCount -= count;
        return count;
    }

    final boolean hasUnusedPermits() {
        return unusedCount + outdatedCount > 0;
    }

    final boolean hasPendingPermits() {
        return !pendingGrants.isEmpty();
    }

    final boolean isRequestInFlight() {
        return isRequestInFlight;
    }

    final long getLastRequestNanos() {
        return grant.requestNanos;
    }

    final HeldPermit takePermit(PartitionLimiter limiter) {
        maxServedTurn = Math.max(maxServedTurn, limiter.turn);
        return takePermit();
    }

    HeldPermit takePermit() {
        checkState(unusedCount > 0, "no permit is left");
        unusedCount--;
        grant.pendingCount++;
        pendingGrants.add(grant);
        return grant;
    }

    /** Wakes the waiting limiter with the lowest turn at once. The timer wakes the others if the permit stays unused. */
    final void wakeNextLimiter() {
        boolean isAwaitingFirst = !awaitingLimiters.isEmpty()
                && (suspendedLimiters.isEmpty() || awaitingLimiters.firstKey() < suspendedLimiters.firstKey());
        if (!isAwaitingFirst) wakeLimiters(suspendedLimiters, 1);
        else if (awaitingLimiters.size() > 1) wakeLimiters(awaitingLimiters, 1);
        else wakeAwaitingLimiters();
        if (!suspendedLimiters.isEmpty()) timer.scheduleWithin(MILLISECOND);
    }

    private int countPendingPermits() {
        pendingGrants.removeIf(pending -> context.getNanos() >= pending.requestNanos + MAX_PENDING_NANOS);
        return pendingGrants.stream().mapToInt(pending -> pending.pendingCount).sum();
    }

    private boolean isResponseOverdue() {
        return isRequestInFlight && context.getNanos() >= requestStartNanos + responseWaitNanos;
    }

    private void advance() {
        if (hasGrantedPermit()) {
            timer.scheduleBy(keepDeadlineNanos);
        } else if (!isRequestInFlight) {
            long requestNanos =
                    demandCount == 0 ? getReportNanos() : Math.min(getReportNanos(), isPersisting ? retryNanos : 0);
            if (context.getNanos() >= requestNanos) startRequest();
            else timer.scheduleBy(requestNanos);
        }
        if (isRequestInFlight ? isResponseOverdue() : !isPersisting) wakeAwaitingLimiters();
        else if (isRequestInFlight && !awaitingLimiters.isEmpty())
            timer.scheduleBy(requestStartNanos + responseWaitNanos);
        if (isAvailable()) wakeLimiters(suspendedLimiters, MAX_WAKE_UPS_PER_MILLISECOND);
        if (!suspendedLimiters.isEmpty() && !isResponseOverdue())
            timer.scheduleBy(Math.max(retryNanos, context.getNanos() + MILLISECOND));
    }

    /** Asks for twice as many permits as were last used, so that a steady flow needs few round trips. */
    private void startRequest() {
        long requestedCount = demandCount == 0 ? 0 : Math.max(demandCount, 2L * (grantedCount - unusedCount));
        isRequestInFlight = true;
        requestStartNanos = context.getNanos();
        int limitShard = getLimitShard();
        window.startRequest(limitShard, () -> sendRequest(limitShard, requestedCount));
    }

    private void sendRequest(int limitShard, long requestedCount) {
        PermitRequest.Builder builder = PermitRequest.newBuilder()
                .setReturnedCount(unusedCount + outdatedCount)
                .setPendingCount(countPendingPermits())
                .setRequestedCount((int) Math.min(requestedCount, MAX_REQUESTED_COUNT));
        completeRequest(builder);
        PermitRequest request = builder.build();
        grantedCount = 0;
        unusedCount = 0;
        outdatedCount = 0;
        grant = new Grant(context.getNanos());
        source.requestPermits(limitShard, request, response -> {
            window.endRequest(limitShard);
            applyResponse(request, response);
        });
    }

    private void applyResponse(PermitRequest request, Optional<PermitResponse> response) {
        long nowNanos = context.getNanos();
        isRequestInFlight = false;
        grantedCount = response.map(PermitResponse::getGrantedCount).orElse(0);
        unusedCount = grantedCount;
        long retryDelayNanos = response.map(PermitResponse::getRetryDelayNanos).orElse(FAILURE_RETRY_DELAY_NANOS);
        retryNanos = Math.max(retryNanos, nowNanos + retryDelayNanos);
        // On a slow network, credits take as long to arrive as permits.
        long keepNanos = Math.max(MIN_KEEP_NANOS, 2 * (nowNanos - grant.requestNanos));
        responseWaitNanos = response.isEmpty()
                ? MIN_RESPONSE_WAIT_NANOS
                : Longs.constrainToRange(keepNanos, MIN_RESPONSE_WAIT_NANOS, MAX_RESPONSE_WAIT_NANOS);
        boolean isUnlimited = response.map(PermitResponse::getIsUnlimited).orElse(false);
        keepDeadlineNanos = Math.min(isUnlimited ? Long.MAX_VALUE : nowNanos + keepNanos, grant.getDeadlineNanos());
        onResponse(request, response);
        isPersisting = grantedCount == 0
                && demandCount > 0
                && response.filter(this::isWorthRepeating).isPresent();
        isLedgerCounting = response.map(PermitResponse::getIsCounting).orElse(false);
        if (!isPersisting) wakeAwaitingLimiters();
        else if (!isLedgerCounting) wakeLimitersWithoutWaitingCredit();
        advance();
    }

    private boolean isWorthRepeating(PermitResponse refusal) {
        long endNanos = refusal.getIsCounting() ? demandStartNanos + MIN_RESPONSE_WAIT_NANOS : persistenceEndNanos;
        return context.getNanos() + Math.max(refusal.getRetryDelayNanos(), refusal.getExpectedWaitNanos()) < endNanos;
    }

    private void wakeAwaitingLimiters() {
        isPersisting = false;
        demandCount = 0;
        wakeLimiters(awaitingLimiters, awaitingLimiters.size());
    }

    /** The polls and free workers of other partitions must not wait with a rare credit. */
    private void wakeLimitersWithoutWaitingCredit() {
        for (var entry : new TreeMap<>(awaitingLimiters).entrySet()) {
            if (entry.getValue().isCreditWaiting()) continue;
            awaitingLimiters.remove(entry.getKey());
            entry.getValue().wake();
        }
    }

    private static void wakeLimiters(NavigableMap<Long, PartitionLimiter> limiters, int maxCount) {
        for (int count = 0; count < maxCount && !limiters.isEmpty(); count++)
            limiters.pollFirstEntry().getValue().wake();
    }

    /** The permits of one request. */
    private final class Grant implements HeldPermit {
        private final long requestNanos;
        // Reserved, or taken for leases that are not committed yet.
        private int pendingCount;

        private Grant(long requestNanos) {
            this.requestNanos = requestNanos;
        }

        @Override
        public long getDeadlineNanos() {
            return requestNanos + TokenBucket.PERMIT_VALIDITY_NANOS;
        }

        @Override
        public boolean endsAtLeaseStart() {
            return PermitPool.this instanceof LeasePermitPool;
        }

        @Override
        public void endPermit(boolean isUsed) {
            checkState(pendingCount > 0, "no permit is pending");
            if (!isUsed && this == grant) unusedCount++;
            else if (!isUsed) outdatedCount++;
            if (--pendingCount > 0) return;
            pendingGrants.remove(this);
            timer.scheduleWithin(0);
        }
    }
}
