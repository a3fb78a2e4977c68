package io.fenceq.core.ratelimit;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.LimitReference;
import io.fenceq.core.proto.PermitRequest;
import io.fenceq.core.proto.PermitResponse;
import java.util.Optional;

/** The permits that one owner holds from one {@link TokenBucket}. */
final class RatePermitPool extends PermitPool {
    /** Leases that await a stalled commit keep their permits, so that they are not followed by a full burst. */
    private static final long RENEWAL_PERIOD_NANOS = SECOND;

    private final LimitReference limit;
    private final int bucketShard;
    private final long holderId;
    private final Runnable removePool;
    private final Timers.Timer removalTimer;
    private long sequence;
    private boolean isHolder;
    private boolean hasMaxLeased;
    private boolean isUnlimited;

    /** Until then, the bucket may reserve a grant for {@link #holderId}. */
    private long waiterExpiryNanos;

    RatePermitPool(PermitPools pools, PermitPools.Key key, int bucketShard, Runnable removePool) {
        super(pools, key.isForSkipped());
        limit = key.limit();
        this.bucketShard = bucketShard;
        this.removePool = removePool;
        holderId = context.createRandomId();
        removalTimer = context.timers.create(removePool);
    }

    /** Returns whether the shared limit had a limit on leased tasks at the latest response. */
    boolean hasMaxLeased() {
        return hasMaxLeased;
    }

    void acquire() {
        removalTimer.cancel();
        limiterCount++;
    }

    /**
     * A pool stays while it is a waiter of its bucket, because a successor would wait behind it. One that is removed
     * still reports its last permits to the bucket.
     */
    @Override
    void release() {
        if (--limiterCount > 0) return;
        if (context.getNanos() < waiterExpiryNanos) removalTimer.scheduleBy(waiterExpiryNanos);
        else removePool.run();
    }

    @Override
    boolean hasPermitDuringStall() {
        return isUnlimited && hasPermit();
    }

    @Override
    long getReportNanos() {
        if (!isHolder) return NO_REPORT;
        return hasUnusedPermits() || !hasPendingPermits() ? 0 : getLastRequestNanos() + RENEWAL_PERIOD_NANOS;
    }

    @Override
    void completeRequest(PermitRequest.Builder request) {
        request.setLimit(limit).setHolderId(holderId).setSequence(++sequence);
    }

    @Override
    int getLimitShard() {
        return bucketShard;
    }

    @Override
    void onResponse(PermitRequest request, Optional<PermitResponse> response) {
        PermitResponse result = response.orElse(PermitResponse.getDefaultInstance());
        isUnlimited = result.getIsUnlimited();
        isHolder = !isUnlimited && (result.getGrantedCount() > 0 || request.getPendingCount() > 0);
        if (response.isPresent()) hasMaxLeased = result.getHasMaxLeased();
        waiterExpiryNanos =
                context.getNanos() + (response.isPresent() ? result.getReservationNanos() : FAILURE_RETRY_DELAY_NANOS);
    }
}
