package io.fenceq.core.ratelimit;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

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
 * The permits that one owner holds from one {@link TokenBucket}, for its partitions under that limit. It requests
 * permits only for tasks that have a worker's credit, and soon returns those that it does not use.
 */
final class PermitPool {
    private static final long MIN_KEEP_NANOS = 50 * MILLISECOND;
    /** How long workers' credits wait for a response before they are free for other queues. */
    private static final long MAX_RESPONSE_WAIT_NANOS = 250 * MILLISECOND;
    /** Leases that await a stalled commit keep their permits, so that they are not followed by a full burst. */
    private static final long RENEWAL_PERIOD_NANOS = SECOND;
    /** Ends those renewals, so that an owner that cannot commit does not stop the other owners indefinitely. */
    private static final long MAX_PENDING_NANOS = 5 * SECOND;

    private static final long FAILURE_RETRY_DELAY_NANOS = 100 * MILLISECOND;
    private static final int MAX_REQUESTED_COUNT = 1 << 16;
    /** With thousands of backlogged partitions, waking them all would cost more than the leases of one grant. */
    private static final int MAX_WAKE_UPS_PER_MILLISECOND = 64;

    final PermitPools.Key key;
    final Timers.Timer removalTimer;
    int limiterCount;

    private final Context context;
    private final PermitSource source;
    private final int bucketShard;
    private final long holderId;
    private final Timers.Timer timer;
    // Both by PartitionLimiter.turn. Those that await a response keep a credit waiting; the suspended ones do not.
    private final NavigableMap<Long, PartitionLimiter> awaitingLimiters = new TreeMap<>();
    private final NavigableMap<Long, PartitionLimiter> suspendedLimiters = new TreeMap<>();
    private final Set<Grant> pendingGrants = new LinkedHashSet<>();

    private long sequence;
    private boolean isRequestInFlight;
    private Grant grant = new Grant(0);
    private long retryNanos;
    private long waiterExpiryNanos;
    private long maxServedTurn = -1;
    private long keepDeadlineNanos;
    private long demandCount;
    private int grantedCount;
    private int unusedCount;
    // Of earlier grants: they can be returned, but not used.
    private int outdatedCount;
    private boolean isHolder;

    PermitPool(Context context, PermitSource source, PermitPools.Key key, int bucketShard, Runnable removePool) {
        this.context = context;
        this.source = source;
        this.key = key;
        this.bucketShard = bucketShard;
        holderId = context.createRandomId();
        timer = context.timers.create(this::advance);
        removalTimer = context.timers.create(removePool);
    }

    boolean hasPermit() {
        return unusedCount > 0 && context.getNanos() < keepDeadlineNanos;
    }

    /** Returns whether there is a permit, or one may arrive within a round trip. */
    boolean isAvailable() {
        return hasPermit() || (context.getNanos() >= retryNanos && !isResponseOverdue());
    }

    /** Returns the time until which the bucket may reserve a grant for this pool's {@link #holderId}. */
    long getWaiterExpiryNanos() {
        return waiterExpiryNanos;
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

    /** Wakes {@code limiter} once a response has arrived or is overdue. */
    void requestPermits(PartitionLimiter limiter, long count) {
        if (awaitingLimiters.put(limiter.turn, limiter) == null) demandCount += count;
        timer.scheduleWithin(0);
    }

    /** Takes a permit, and returns the grant that it belongs to. */
    Grant takePermit(PartitionLimiter limiter) {
        checkState(unusedCount > 0, "no permit is left");
        maxServedTurn = Math.max(maxServedTurn, limiter.turn);
        unusedCount--;
        grant.pendingCount++;
        pendingGrants.add(grant);
        return grant;
    }

    private int countPendingPermits() {
        pendingGrants.removeIf(pending -> context.getNanos() >= pending.requestNanos + MAX_PENDING_NANOS);
        return pendingGrants.stream().mapToInt(pending -> pending.pendingCount).sum();
    }

    private boolean isResponseOverdue() {
        return isRequestInFlight && context.getNanos() >= grant.requestNanos + MAX_RESPONSE_WAIT_NANOS;
    }

    private void advance() {
        if (hasPermit()) {
            timer.scheduleBy(keepDeadlineNanos);
        } else if (!isRequestInFlight) {
            long renewalNanos = grant.requestNanos + RENEWAL_PERIOD_NANOS;
            boolean isReportDue =
                    unusedCount + outdatedCount > 0 || pendingGrants.isEmpty() || context.getNanos() >= renewalNanos;
            if (demandCount > 0 || (isHolder && isReportDue)) sendRequest();
            else if (isHolder) timer.scheduleBy(renewalNanos);
        }
        if (!isRequestInFlight || isResponseOverdue()) wakeAwaitingLimiters();
        else if (!awaitingLimiters.isEmpty()) timer.scheduleBy(grant.requestNanos + MAX_RESPONSE_WAIT_NANOS);

        if (isAvailable()) wakeLimiters(suspendedLimiters, MAX_WAKE_UPS_PER_MILLISECOND);
        if (!suspendedLimiters.isEmpty() && !isResponseOverdue())
            timer.scheduleBy(Math.max(retryNanos, context.getNanos() + MILLISECOND));
    }

    /** Asks for twice as many permits as were last used, so that a steady flow needs few round trips. */
    private void sendRequest() {
        long requestedCount = demandCount == 0 ? 0 : Math.max(demandCount, 2L * (grantedCount - unusedCount));
        PermitRequest request = PermitRequest.newBuilder()
                .setLimit(key.limit())
                .setHolderId(holderId)
                .setSequence(++sequence)
                .setReturnedCount(unusedCount + outdatedCount)
                .setPendingCount(countPendingPermits())
                .setRequestedCount((int) Math.min(requestedCount, MAX_REQUESTED_COUNT))
                .build();
        grantedCount = 0;
        unusedCount = 0;
        outdatedCount = 0;
        isRequestInFlight = true;
        grant = new Grant(context.getNanos());
        source.requestPermits(bucketShard, request, response -> applyResponse(request, response));
    }

    private void applyResponse(PermitRequest request, Optional<PermitResponse> response) {
        long nowNanos = context.getNanos();
        isRequestInFlight = false;
        grantedCount = response.map(PermitResponse::getGrantedCount).orElse(0);
        unusedCount = grantedCount;
        isHolder = grantedCount > 0 || request.getPendingCount() > 0;
        long retryDelayNanos = response.map(PermitResponse::getRetryDelayNanos).orElse(FAILURE_RETRY_DELAY_NANOS);
        retryNanos = Math.max(retryNanos, nowNanos + retryDelayNanos);
        waiterExpiryNanos =
                nowNanos + response.map(PermitResponse::getReservationNanos).orElse(retryDelayNanos);
        // On a slow network, credits take as long to arrive as permits.
        long keepNanos = Math.max(MIN_KEEP_NANOS, 2 * (nowNanos - grant.requestNanos));
        keepDeadlineNanos = Math.min(nowNanos + keepNanos, grant.getDeadlineNanos());
        wakeAwaitingLimiters();
        advance();
    }

    private void wakeAwaitingLimiters() {
        demandCount = 0;
        wakeLimiters(awaitingLimiters, awaitingLimiters.size());
    }

    private static void wakeLimiters(NavigableMap<Long, PartitionLimiter> limiters, int maxCount) {
        for (int count = 0; count < maxCount && !limiters.isEmpty(); count++)
            limiters.pollFirstEntry().getValue().wake();
    }

    /** The permits of one request. */
    final class Grant {
        private final long requestNanos;
        // Reserved, or taken for leases that are not committed yet.
        private int pendingCount;

        private Grant(long requestNanos) {
            this.requestNanos = requestNanos;
        }

        /** Returns the time before which a lease must start. */
        long getDeadlineNanos() {
            return requestNanos + TokenBucket.PERMIT_VALIDITY_NANOS;
        }

        void endPermit(boolean isUsed) {
            checkState(pendingCount > 0, "no permit is pending");
            if (!isUsed && this == grant) unusedCount++;
            else if (!isUsed) outdatedCount++;
            if (--pendingCount > 0) return;
            pendingGrants.remove(this);
            timer.scheduleWithin(0);
        }
    }
}
