package io.fenceq.core.ratelimit;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Timers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rate limits of one partition, at one version of its queue's settings. Each lease needs a permit of each limit.
 *
 * <p>The partition reserves the permit of its queue's own limit while it waits for that of a shared limit. Otherwise
 * the queues with one limit could take each shared permit before it has both. It never reserves a shared permit.
 *
 * <p>A queue with a free worker takes a shared pool's permits before a busy worker offers a credit. A partition that is
 * skipped like this uses the limit's second pool until its next lease. That pool has its own position in the bucket.
 */
public final class PartitionLimiter {
    private static final long STALL_NANOS = 250 * MILLISECOND;

    /** Partitions with free workers also skip each other, but only briefly. */
    private static final long MAX_SKIPPED_NANOS = 500 * MILLISECOND;

    private static final long NOT_SKIPPED = Long.MAX_VALUE;

    /** Unique, and renewed with each lease. The partition with the lowest turn is served first. */
    long turn;

    private final PermitPools allPools;
    private final List<PermitPool> pools;
    private final Runnable onAvailable;
    // One permit of each of the first pools.
    private final List<PermitPool.Grant> reservedGrants = new ArrayList<>(2);
    private final Timers.Timer reservationTimer;
    private int pendingCount;
    private long progressNanos;
    private long skipNanos = NOT_SKIPPED;
    private boolean isClosed;
    private boolean hasRequestedPermit;

    PartitionLimiter(PermitPools allPools, List<PermitPool> pools, Runnable onAvailable) {
        this.allPools = allPools;
        this.pools = pools;
        this.onAvailable = onAvailable;
        turn = allPools.allocateTurn();
        reservationTimer = allPools.context.timers.create(this::cancelReservation);
    }

    /** Returns false if a limit is known to be exhausted; {@code onAvailable} then runs when that may have changed. */
    public boolean isAvailable() {
        if (isStalled()) return false;
        leavePoolIfSkipped();
        for (PermitPool pool : getRemainingPools()) {
            if (!pool.isAvailable()) {
                pool.suspend(this);
                return false;
            }
        }
        return true;
    }

    /** Returns a permit, or requests {@code demandCount} permits and returns null; {@code onAvailable} then runs soon. */
    public @Nullable Permit tryAcquirePermit(long demandCount) {
        for (PermitPool pool : getRemainingPools()) {
            if (!pool.hasPermit()) {
                pool.requestPermits(this, demandCount);
                hasRequestedPermit = true;
                // Ends early enough for a lease to finish its reads.
                if (!reservedGrants.isEmpty())
                    reservationTimer.scheduleBy(reservedGrants.get(0).getDeadlineNanos() - STALL_NANOS);
                return null;
            }
            reservedGrants.add(pool.takePermit(this));
        }
        var permit = new Permit(List.copyOf(reservedGrants));
        reservedGrants.clear();
        reservationTimer.cancel();
        if (isSkipped()) exchangeSharedPool();
        skipNanos = NOT_SKIPPED;
        turn = allPools.allocateTurn();
        hasRequestedPermit = false;
        cancelRetention();
        if (pendingCount++ == 0) progressNanos = allPools.context.getNanos();
        return permit;
    }

    /** Returns whether the partition may stay in memory until its next permit, and so keep its {@link #turn}. */
    public boolean tryRetainPartition(long queueId) {
        return allPools.retainedLimiters.tryAddLimiter(this, queueId);
    }

    /** Returns whether the latest {@link #tryAcquirePermit} returned null. */
    public boolean hasRequestedPermit() {
        return hasRequestedPermit;
    }

    /** Returns whether other partitions keep taking the permits of the shared limit. */
    public boolean isSkipped() {
        return getLastPool().key.isForSkipped();
    }

    private void cancelRetention() {
        allPools.retainedLimiters.removeLimiter(this);
    }

    /** Invalidates the permits whose leases have not started. */
    public void close() {
        isClosed = true;
        cancelRetention();
        cancelReservation();
        pools.forEach(pool -> pool.cancelSuspension(this));
        pools.forEach(allPools::releasePool);
    }

    void wake() {
        if (!isClosed) onAvailable.run();
    }

    private void leavePoolIfSkipped() {
        PermitPool pool = getLastPool();
        if (pool.key.limit().getSharedName().isEmpty() || isSkipped()) return;
        if (pool.isAvailable() || !pool.hasSkipped(this)) return;
        long nowNanos = allPools.context.getNanos();
        skipNanos = Math.min(skipNanos, nowNanos);
        if (nowNanos - skipNanos >= MAX_SKIPPED_NANOS) exchangeSharedPool();
    }

    private void exchangeSharedPool() {
        getLastPool().cancelSuspension(this);
        pools.set(pools.size() - 1, allPools.exchangeSharedPool(getLastPool()));
    }

    /** Returns the pool of the shared limit, if there is one. */
    private PermitPool getLastPool() {
        return pools.get(pools.size() - 1);
    }

    private List<PermitPool> getRemainingPools() {
        return pools.subList(reservedGrants.size(), pools.size());
    }

    private void cancelReservation() {
        for (PermitPool.Grant grant : reservedGrants) grant.endPermit(false);
        reservedGrants.clear();
        reservationTimer.cancel();
    }

    /** A partition whose store does not answer would waste further permits, and then hand its leases out together. */
    private boolean isStalled() {
        return pendingCount > 0 && allPools.context.getNanos() >= progressNanos + STALL_NANOS;
    }

    /** The right to start one lease while {@link #isValid}. It must be ended once. */
    public final class Permit {
        private final List<PermitPool.Grant> grants;

        private Permit(List<PermitPool.Grant> grants) {
            this.grants = grants;
        }

        public boolean isValid() {
            long nowNanos = allPools.context.getNanos();
            return !isClosed && grants.stream().allMatch(grant -> nowNanos < grant.getDeadlineNanos());
        }

        /** Call when the lease's commit has ended, or with {@code isUsed} false if no lease was started. */
        public void end(boolean isUsed) {
            for (PermitPool.Grant grant : grants) grant.endPermit(isUsed);
            boolean wasStalled = isStalled();
            pendingCount--;
            progressNanos = allPools.context.getNanos();
            if (wasStalled) wake();
        }
    }
}
