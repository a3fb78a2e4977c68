package io.fenceq.core.ratelimit;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.SECOND;

import com.google.common.primitives.Ints;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.LeaseLimitNotice;
import io.fenceq.core.proto.LimitReference;
import io.fenceq.core.proto.PermitRequest;
import io.fenceq.core.proto.PermitResponse;

/**
 * The leases of one shard under one limit, and the pools that report them.
 *
 * <p>Invariant: with the leases of evicted partitions, {@link #leasedCount} is at least the number in the store, now and after every commit that is decided.
 */
final class LimitedLeases {
    private static final long IDLE_TIMEOUT_NANOS = 5 * SECOND;

    private static final long REMOVAL_RETRY_DELAY_NANOS = SECOND / 10;

    final ShardLeaseLimits shard;
    final FreedPermits freedPermits;

    /** False once the ledger has answered that a shared limit has only a rate. The leases are then counted, but not reported. */
    boolean isCounted;

    /** The ready tasks of the partition that has last started or ended a lease, weighted by their age if there are several. */
    long readyCount;

    private final ShardLeaseLimits.LimitId id;
    private final LeasePermitPool regularPool;
    private final LeasePermitPool skippedPool;
    private final Timers.Timer removalTimer;
    private LimitReference limit;
    /** Includes the ended leases whose permits are kept or not yet released. */
    private long leasedCount;
    /** The part of {@link #leasedCount} that is released once its end is committed. */
    private long releasingCount;
    /** An earlier request has not reported the current limit, or a lease that began without a permit. */
    private long minReuseSequence;

    private long removalNanos;

    LimitedLeases(ShardLeaseLimits shard, ShardLeaseLimits.LimitId id, LimitReference limit, Runnable removeLeases) {
        this.shard = shard;
        this.id = id;
        this.limit = limit;
        isCounted = limit.getSharedName().isEmpty() || shard.isReportingAllLimits();
        freedPermits = new FreedPermits(this);
        regularPool = new LeasePermitPool(this, false);
        skippedPool = new LeasePermitPool(this, true);
        removalTimer = shard.pools.context.timers.create(() -> removeIfIdle(removeLeases));
    }

    void recordUse() {
        removalNanos = shard.pools.context.getNanos() + IDLE_TIMEOUT_NANOS;
        removalTimer.scheduleWithin(IDLE_TIMEOUT_NANOS);
    }

    /** No budget counts this object without a partition in memory, so it is removed as soon as it is idle. */
    void endUse() {
        removalNanos = 0;
        removalTimer.scheduleWithin(REMOVAL_RETRY_DELAY_NANOS);
    }

    /** The shard counts these leases until their partition is loaded again. */
    void removeEvictedLeases(long count) {
        leasedCount -= count;
        if (leasedCount == 0) endUse();
    }

    long getVersion() {
        return limit.getRate().getVersion();
    }

    /** Also records a use. A queue's new settings hold at once, so the permits of its earlier ones are returned. */
    void updateLimit(LimitReference knownLimit) {
        recordUse();
        if (knownLimit.getRate().getVersion() <= getVersion()) return;
        limit = knownLimit;
        endReuse();
        regularPool.discardUnusedPermits();
        regularPool.wake();
    }

    boolean isCurrent(LimitReference requestedLimit) {
        return requestedLimit.getRate().getVersion() == getVersion();
    }

    LeasePermitPool acquirePool(boolean isForSkipped) {
        LeasePermitPool pool = getPool(isForSkipped);
        pool.limiterCount++;
        return pool;
    }

    /** Adds leases that no ledger may know, after a takeover or a change of settings. */
    void addExistingLeases(long count) {
        leasedCount += count;
        endReuse();
        regularPool.requestReport();
    }

    /** The permit of the new lease is still pending, if it has one. */
    void addNewLease() {
        boolean hasPermit =
                regularPool.hasPendingPermits() || skippedPool.hasPendingPermits() || freedPermits.hasTakenPermits();
        if (hasPermit || !isCounted) leasedCount++;
        else addExistingLeases(1);
    }

    /** A new lease has replaced the ended one whose permit it took. */
    void removeReusedPermit() {
        leasedCount--;
    }

    /** Returns the number of leases and of freed permits that the shard keeps. */
    long countKeptPermits() {
        return leasedCount + shard.countEvictedLeases(id) - releasingCount;
    }

    void offerFreedPermit() {
        regularPool.wakeNextLimiter();
    }

    /** A queue's own limit changes only with a report of each shard, but a shard does not learn when a shared one does. */
    void allowReuse(PermitRequest request, PermitResponse response, long requestNanos) {
        if (request.getSequence() < minReuseSequence) return;
        freedPermits.allowReuse(
                response,
                limit.getSharedName().isEmpty() ? Long.MAX_VALUE : requestNanos + TokenBucket.PERMIT_VALIDITY_NANOS);
        for (int count = regularPool.removeUnusedPermits(freedPermits.countAdoptablePermits()); count > 0; count--) {
            leasedCount++;
            freedPermits.addGrantedPermit();
        }
    }

    /** Applies only to a queue's own limit. The latest attempt to lease a task may have taken one of {@link #readyCount}. */
    boolean hasBacklog() {
        return readyCount > 1 && limit.getSharedName().isEmpty();
    }

    /** The leases count until {@link #endRelease}, because a next owner may still find them. */
    void beginRelease(long count) {
        releasingCount += count;
    }

    /** Call once the end of the leases is committed. */
    void endRelease(long count) {
        releasingCount -= count;
        leasedCount -= count;
        checkState(
                0 <= releasingCount && releasingCount <= leasedCount,
                "releasingCount=%s and leasedCount=%s under the limit %s",
                releasingCount,
                leasedCount,
                limit);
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
    void completeRequest(LeasePermitPool pool, PermitRequest.Builder request) {
        request.setLimit(limit)
                .setHolderId(LeaseLedger.toHolderId(shard.tenure.getShard(), pool.isForSkipped))
                .setSequence(shard.allocateSequence())
                .getLeasesBuilder()
                .setTenureEpoch(shard.tenure.getTenureEpoch())
                .setReadyCount(Ints.saturatedCast(readyCount))
                .setLeasedCount(Math.toIntExact(leasedCount + shard.countEvictedLeases(id)));
        getPool(!pool.isForSkipped).reportUsedPermits();
    }

    int getLedgerShard() {
        return limit.getSharedName().isEmpty() ? limit.getFirstShard() : Context.CATALOG_SHARD;
    }

    private void endReuse() {
        minReuseSequence = shard.allocateSequence();
        freedPermits.endReuse();
    }

    private LeasePermitPool getPool(boolean isForSkipped) {
        return isForSkipped ? skippedPool : regularPool;
    }

    private void removeIfIdle(Runnable removeLeases) {
        if (!shard.isOpen()) return;
        boolean isUnused = shard.pools.context.getNanos() >= removalNanos
                && leasedCount == 0
                && regularPool.limiterCount + skippedPool.limiterCount == 0;
        if (isUnused && regularPool.isIdle() && skippedPool.isIdle()) removeLeases.run();
        else removalTimer.scheduleWithin(isUnused ? REMOVAL_RETRY_DELAY_NANOS : IDLE_TIMEOUT_NANOS);
    }
}
