package io.fenceq.core.ratelimit;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.QueueSettings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The limits of one partition, at one version of its queue's settings. Each lease needs a permit of each limit.
 *
 * <p>The partition reserves the permit of its queue's own limit while it waits for that of a shared limit. Otherwise
 * the queues with one limit could take each shared permit before it has both. It never reserves a permit of a shared rate.
 *
 * <p>A queue with a free worker takes a shared pool's permits before a busy worker offers a credit. A partition that is
 * skipped like this uses the limit's second pool until its next lease. That pool has its own position in the bucket.
 */
public final class PartitionLimiter {
    private static final long STALL_NANOS = 250 * MILLISECOND;

    /** Partitions with free workers also skip each other, but only briefly. */
    private static final long MAX_SKIPPED_NANOS = 500 * MILLISECOND;

    /** A partition whose credits are this rare is not served by reservations, which last at most 30 s. */
    private static final long MIN_RARE_CREDIT_INTERVAL_NANOS = 20_000 * MILLISECOND;

    /** Such a credit waits for a permit for at most this fraction of the time since the previous one. */
    private static final int CREDIT_WAIT_DIVISOR = 4;

    private static final long NEVER = Long.MAX_VALUE;

    /** Unique, and renewed with each lease. The partition with the lowest turn is served first. */
    long turn;

    private final PermitPools allPools;
    private final ShardLeaseLimits leaseLimits;
    private final QueueDescriptor queue;

    /** In the order in which their permits are taken: the queue's rate and leases, then the shared leases and rate. */
    private final List<PermitPool> pools = new ArrayList<>(2);

    private final int ownPoolCount;
    private final Runnable onAvailable;
    // One permit of each of the first pools.
    private final List<HeldPermit> reservedPermits = new ArrayList<>(2);
    private final Timers.Timer reservationTimer;
    private int pendingCount;
    private long progressNanos;
    private long skipNanos = NEVER;

    /** The turn that a lease at {@link #skipNanos} would have given, so the wait in the second pool delays no later turn. */
    private long turnAfterSkip;

    private boolean isClosed;
    private boolean isSkipped;
    private @Nullable RatePermitPool sharedRatePool;
    private boolean hasSharedLeasePool;

    /** Of the latest request for a permit since the last lease. */
    private long requestNanos = NEVER;

    private long rareIntervalNanos;
    private long creditWaitEndNanos;

    private PartitionLimiter(
            ShardLeaseLimits leaseLimits, QueueDescriptor queue, boolean includesRates, Runnable onAvailable) {
        allPools = leaseLimits.pools;
        this.leaseLimits = leaseLimits;
        this.queue = queue;
        this.onAvailable = onAvailable;
        QueueSettings settings = queue.getSettings();
        if (includesRates && settings.getMaxDispatchPerSecond() > 0) pools.add(allPools.acquireOwnPool(queue));
        if (settings.getMaxLeased() > 0)
            pools.add(leaseLimits.getOwnLeases(queue).acquirePool(false));
        ownPoolCount = pools.size();
        if (!settings.getRateLimit().isEmpty()) addSharedPools(/* includesLeases= */ !includesRates, includesRates);
        turn = allPools.allocateTurn();
        reservationTimer = allPools.context.timers.create(() -> cancelReservation(0));
    }

    /** Returns the limiter of a partition of {@code queue}, which {@link PermitPools#hasLimit has a limit}. */
    public static PartitionLimiter createForAttempts(
            ShardLeaseLimits leaseLimits, QueueDescriptor queue, Runnable onAvailable) {
        return new PartitionLimiter(leaseLimits, queue, /* includesRates= */ true, onAvailable);
    }

    /** Returns a limiter for restoring an expired lease, which starts no attempt and so needs no permit of a rate. */
    public static PartitionLimiter createForRestoration(
            ShardLeaseLimits leaseLimits, QueueDescriptor queue, Runnable onAvailable) {
        // A permit can be freed in the middle of another operation.
        Timers.Timer wakeTimer = leaseLimits.pools.context.timers.create(onAvailable);
        return new PartitionLimiter(leaseLimits, queue, /* includesRates= */ false, () -> wakeTimer.scheduleWithin(0));
    }

    /** Returns false if a limit is known to be exhausted; {@code onAvailable} then runs when that may have changed. */
    public boolean isAvailable() {
        if (isStalled() && !getRemainingPools().stream().allMatch(PermitPool::hasPermitDuringStall)) return false;
        updateSharedPools();
        leavePoolIfSkipped();
        for (PermitPool pool : getRemainingPools()) {
            if (!pool.isAvailableTo(this)) {
                pool.suspend(this);
                return false;
            }
        }
        return true;
    }

    /** Call before each attempt to lease a task, and at the end of a lease. The partitions of a queue divide its limit on leased tasks by their backlogs, which {@code readyCount} weights by age. */
    public void setReadyCount(long readyCount) {
        for (PermitPool pool : pools) {
            if (pool instanceof LeasePermitPool leasePool) leasePool.setReadyCount(readyCount);
        }
    }

    /** Returns a permit, or requests {@code demandCount} permits and returns null; {@code onAvailable} then runs soon, or for a rare credit within {@code maxWaitNanos}. */
    public @Nullable Permit tryAcquirePermit(long demandCount, long maxWaitNanos) {
        updateSharedPools();
        for (PermitPool pool : getRemainingPools()) {
            if (!pool.hasPermit()) {
                requestPermits(pool, demandCount, maxWaitNanos);
                return null;
            }
            reservedPermits.add(pool.takePermit(this));
        }
        var permit = new Permit(new ArrayList<>(reservedPermits));
        reservedPermits.clear();
        reservationTimer.cancel();
        long nextTurn = isSkipped ? turnAfterSkip : allPools.allocateTurn();
        if (isSkipped) replaceSharedPools(/* isNowSkipped= */ false, hasSharedLeasePool);
        skipNanos = NEVER;
        turn = nextTurn;
        requestNanos = NEVER;
        rareIntervalNanos = 0;
        creditWaitEndNanos = 0;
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
        return requestNanos != NEVER;
    }

    /** Returns whether the partition would lose its permit unless its credit waits for it. */
    public boolean needsHeldCredit() {
        return isSkipped || isCreditWaiting();
    }

    /** Returns whether a rare credit waits for a permit even after a refusal. */
    boolean isCreditWaiting() {
        return allPools.context.getNanos() < creditWaitEndNanos;
    }

    private void requestPermits(PermitPool pool, long demandCount, long maxWaitNanos) {
        long nowNanos = allPools.context.getNanos();
        long intervalNanos = hasRequestedPermit() ? nowNanos - requestNanos : 0;
        if (intervalNanos >= MIN_RARE_CREDIT_INTERVAL_NANOS) {
            // A single long interval may be a worker's absence.
            creditWaitEndNanos =
                    nowNanos + Math.min(maxWaitNanos, Math.min(intervalNanos, rareIntervalNanos) / CREDIT_WAIT_DIVISOR);
            rareIntervalNanos = intervalNanos;
        }
        requestNanos = nowNanos;
        pool.requestPermits(this, demandCount, creditWaitEndNanos);
        // Ends early enough for a lease to finish its reads.
        for (HeldPermit permit : reservedPermits) reservationTimer.scheduleBy(permit.getDeadlineNanos() - STALL_NANOS);
    }

    private void cancelRetention() {
        allPools.retainedLimiters.removeLimiter(this);
    }

    /** Invalidates the permits whose leases have not started. */
    public void close() {
        isClosed = true;
        cancelRetention();
        cancelReservation(0);
        pools.forEach(pool -> pool.cancelSuspension(this));
        pools.forEach(PermitPool::release);
    }

    /** A stalled partition waits in no pool, but can use a permit that one of its leases has freed. */
    public void wakeIfStalled() {
        if (isStalled()) wake();
    }

    void wake() {
        if (!isClosed) onAvailable.run();
    }

    private void leavePoolIfSkipped() {
        if (sharedRatePool == null || isSkipped) return;
        if (getSharedPools().stream().noneMatch(pool -> !pool.isAvailable() && pool.hasSkipped(this))) return;
        long nowNanos = allPools.context.getNanos();
        if (skipNanos == NEVER) {
            skipNanos = nowNanos;
            turnAfterSkip = allPools.allocateTurn();
        }
        if (nowNanos - skipNanos >= MAX_SKIPPED_NANOS) replaceSharedPools(/* isNowSkipped= */ true, hasSharedLeasePool);
    }

    /** Each permit of a shared rate comes with the answer to whether the limit also restricts leased tasks. */
    private void updateSharedPools() {
        if (sharedRatePool != null && sharedRatePool.hasPermit() && sharedRatePool.hasMaxLeased() != hasSharedLeasePool)
            replaceSharedPools(isSkipped, !hasSharedLeasePool);
    }

    private void replaceSharedPools(boolean isNowSkipped, boolean includesLeases) {
        cancelReservation(ownPoolCount);
        List<PermitPool> previousPools = List.copyOf(getSharedPools());
        getSharedPools().clear();
        isSkipped = isNowSkipped;
        addSharedPools(includesLeases, /* includesRate= */ true);
        for (PermitPool pool : previousPools) {
            pool.cancelSuspension(this);
            pool.release();
        }
    }

    private void addSharedPools(boolean includesLeases, boolean includesRate) {
        hasSharedLeasePool = includesLeases;
        if (includesLeases) pools.add(leaseLimits.getSharedLeases(queue).acquirePool(isSkipped));
        if (!includesRate) return;
        sharedRatePool = allPools.acquireSharedPool(queue, isSkipped);
        pools.add(sharedRatePool);
    }

    private List<PermitPool> getSharedPools() {
        return pools.subList(ownPoolCount, pools.size());
    }

    private List<PermitPool> getRemainingPools() {
        return reservedPermits.isEmpty() ? pools : pools.subList(reservedPermits.size(), pools.size());
    }

    /** Returns the reserved permits of the pools from {@code fromIndex} on. */
    private void cancelReservation(int fromIndex) {
        while (reservedPermits.size() > fromIndex)
            reservedPermits.remove(reservedPermits.size() - 1).endPermit(false);
        if (reservedPermits.isEmpty()) reservationTimer.cancel();
    }

    /** A partition whose store does not answer would waste further permits, and then hand its leases out together. */
    private boolean isStalled() {
        return pendingCount > 0 && allPools.context.getNanos() >= progressNanos + STALL_NANOS;
    }

    /** The right to start one lease while {@link #isValid}. It must be ended once. */
    public final class Permit {
        private final List<HeldPermit> permits;

        private Permit(List<HeldPermit> permits) {
            this.permits = permits;
        }

        public boolean isValid() {
            long nowNanos = allPools.context.getNanos();
            for (HeldPermit permit : permits) {
                if (nowNanos >= permit.getDeadlineNanos()) return false;
            }
            return !isClosed;
        }

        /** Call once the lease is decided. Its shard counts it from then on. */
        public void recordLeaseStart() {
            permits.removeIf(permit -> {
                if (!permit.endsAtLeaseStart()) return false;
                permit.endPermit(true);
                return true;
            });
        }

        /** Call when the lease's commit has ended, or with {@code isUsed} false if no lease was started. */
        public void end(boolean isUsed) {
            for (HeldPermit permit : permits) permit.endPermit(isUsed);
            boolean wasStalled = isStalled();
            pendingCount--;
            progressNanos = allPools.context.getNanos();
            if (wasStalled) wake();
        }
    }
}
