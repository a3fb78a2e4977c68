package io.fenceq.core.ratelimit;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.LeaseLimitNotice;
import io.fenceq.core.proto.LimitReference;
import io.fenceq.core.proto.PermitRequest;

/**
 * The leases of one shard under one limit, and the pools that report them.
 *
 * <p>Invariant: {@link #leasedCount} is at least the number in the store, now and after every commit that is decided.
 */
final class LimitedLeases {
    /** Outlasts the permits of a rate limit that were granted before its shared limit got a limit on leased tasks. */
    private static final long IDLE_TIMEOUT_NANOS = 5 * SECOND;

    final ShardLeaseLimits shard;

    /** False once the ledger has answered that a shared limit has only a rate. The leases are then counted, but not reported. */
    boolean isCounted;

    private final LeasePermitPool regularPool;
    private final LeasePermitPool skippedPool;
    private final Timers.Timer removalTimer;
    private LimitReference limit;
    private long leasedCount;
    private long lastUseNanos;

    LimitedLeases(ShardLeaseLimits shard, LimitReference limit, Runnable removeLeases) {
        this.shard = shard;
        this.limit = limit;
        isCounted = limit.getSharedName().isEmpty();
        regularPool = new LeasePermitPool(this, false);
        skippedPool = new LeasePermitPool(this, true);
        removalTimer = shard.pools.context.timers.create(() -> removeIfIdle(removeLeases));
    }

    /** Call at each use. A queue's new settings hold at once, so the permits of its earlier ones are returned. */
    void updateLimit(LimitReference knownLimit) {
        lastUseNanos = shard.pools.context.getNanos();
        removalTimer.scheduleWithin(IDLE_TIMEOUT_NANOS);
        if (knownLimit.getRate().getVersion() <= limit.getRate().getVersion()) return;
        limit = knownLimit;
        regularPool.discardUnusedPermits();
        regularPool.wake();
    }

    boolean isCurrent(LimitReference requestedLimit) {
        return requestedLimit.getRate().getVersion() == limit.getRate().getVersion();
    }

    LeasePermitPool acquirePool(boolean isForSkipped) {
        LeasePermitPool pool = getPool(isForSkipped);
        pool.limiterCount++;
        return pool;
    }

    /** Adds leases that no ledger may know, after a takeover or a change of settings. */
    void addExistingLeases(long count) {
        leasedCount += count;
        regularPool.requestReport();
    }

    /** The permit of the new lease is still pending, if it has one. */
    void addNewLease() {
        leasedCount++;
        if (isCounted && !regularPool.hasPendingPermits() && !skippedPool.hasPendingPermits())
            regularPool.requestReport();
    }

    /** Call once the end of the leases is committed. */
    void removeLeases(long count) {
        leasedCount -= count;
        checkState(leasedCount >= 0, "leasedCount=%s under the limit %s", leasedCount, limit);
        if (!isCounted) return;
        regularPool.requestReport();
        regularPool.wake();
        skippedPool.wake();
    }

    void handleNotice(LeaseLimitNotice notice) {
        isCounted = true;
        LeasePermitPool pool = getPool(LeaseLedger.isForSkipped(notice.getHolderId()));
        if (notice.getHasPermit()) pool.wake();
        else pool.requestReport();
    }

    /** See {@link PermitPool#completeRequest}. */
    int completeRequest(LeasePermitPool pool, PermitRequest.Builder request) {
        request.setLimit(limit)
                .setHolderId(LeaseLedger.toHolderId(shard.tenure.getShard(), pool.isForSkipped))
                .setSequence(shard.allocateSequence())
                .getLeasesBuilder()
                .setTenureEpoch(shard.tenure.getTenureEpoch())
                .setLeasedCount(Math.toIntExact(leasedCount));
        getPool(!pool.isForSkipped).reportUsedPermits();
        return limit.getSharedName().isEmpty() ? limit.getFirstShard() : Context.CATALOG_SHARD;
    }

    private LeasePermitPool getPool(boolean isForSkipped) {
        return isForSkipped ? skippedPool : regularPool;
    }

    private void removeIfIdle(Runnable removeLeases) {
        if (!shard.isOpen()) return;
        boolean isUnused = shard.pools.context.getNanos() >= lastUseNanos + IDLE_TIMEOUT_NANOS;
        if (isUnused && leasedCount == 0 && regularPool.isIdle() && skippedPool.isIdle()) removeLeases.run();
        else removalTimer.scheduleWithin(IDLE_TIMEOUT_NANOS);
    }
}
