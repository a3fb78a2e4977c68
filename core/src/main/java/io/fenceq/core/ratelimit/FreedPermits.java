package io.fenceq.core.ratelimit;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.PermitResponse;
import java.util.ArrayDeque;

/**
 * The permits of one shard's ended leases under one limit. The shard still reports them as leases, so its next lease can take one
 * without a request, and even before the end is committed: the commits of a shard apply in order.
 *
 * <p>The {@link LeaseLedger} says how many permits the shard may keep, and lowers that number when other shards wait.
 */
final class FreedPermits {
    /** How long after its commit a permit waits for a ready task and a worker's credit. */
    private static final long MIN_KEEP_NANOS = 50 * MILLISECOND;

    /** The same, while most permits of the limit are free. */
    private static final long SPARE_KEEP_NANOS = SECOND;

    /** The same for a partition with a backlog, which awaits only its turn at a busy worker. */
    private static final long BACKLOG_KEEP_NANOS = 10 * SECOND;

    private static final long UNCOMMITTED = Long.MAX_VALUE;

    private final LimitedLeases leases;
    private final Context context;
    private final Timers.Timer expiryTimer;

    /** Oldest first. Leases take the newest, so that a surplus expires. */
    private final ArrayDeque<FreedPermit> keptPermits = new ArrayDeque<>();

    private int reusableCount;
    private long reuseDeadlineNanos;
    private boolean isMostlyFree;
    private int takenCount;

    FreedPermits(LimitedLeases leases) {
        this.leases = leases;
        context = leases.shard.pools.context;
        expiryTimer = context.timers.create(this::releaseExpiredPermits);
    }

    /** Applies the answer of the ledger, which holds until {@code deadlineNanos}. */
    void allowReuse(PermitResponse response, long deadlineNanos) {
        reusableCount = response.getReusableCount();
        reuseDeadlineNanos = deadlineNanos;
        isMostlyFree = response.getIsMostlyFree();
        releaseExpiredPermits();
    }

    void endReuse() {
        allowReuse(PermitResponse.getDefaultInstance(), 0);
    }

    /** Call once the end of a lease is decided. */
    void addPermit() {
        var permit = new FreedPermit();
        leases.shard.tenure.afterCommit(permit::onCommitted);
        permit.keepOrRelease();
    }

    /** Returns how many granted permits {@link #addGrantedPermit} may take. As a grant, they could expire before the backlog's next turn. */
    long countAdoptablePermits() {
        return leases.hasBacklog() ? Math.max(0, reusableCount - leases.countKeptPermits()) : 0;
    }

    /** The shard already counts the permit as a lease. */
    void addGrantedPermit() {
        var permit = new FreedPermit();
        permit.onCommitted();
        permit.keepOrRelease();
    }

    boolean hasPermit() {
        return !keptPermits.isEmpty() && context.getNanos() < reuseDeadlineNanos;
    }

    boolean hasTakenPermits() {
        return takenCount > 0;
    }

    /** Returns whether the ledger's answer is more than half expired. */
    boolean needsRenewal() {
        return context.getNanos() >= reuseDeadlineNanos - TokenBucket.PERMIT_VALIDITY_NANOS / 2;
    }

    HeldPermit takePermit() {
        FreedPermit permit = keptPermits.removeLast();
        permit.deadlineNanos = Math.min(reuseDeadlineNanos, context.getNanos() + TokenBucket.PERMIT_VALIDITY_NANOS);
        takenCount++;
        return permit;
    }

    private boolean isReuseAllowed() {
        return leases.countKeptPermits() <= reusableCount && context.getNanos() < reuseDeadlineNanos;
    }

    private long getKeepNanos() {
        if (leases.hasBacklog()) return BACKLOG_KEEP_NANOS;
        return isMostlyFree ? SPARE_KEEP_NANOS : MIN_KEEP_NANOS;
    }

    private void releaseExpiredPermits() {
        long nowNanos = context.getNanos();
        long keepNanos = getKeepNanos();
        expiryTimer.cancel();
        while (!keptPermits.isEmpty()
                && (!isReuseAllowed() || keptPermits.getFirst().commitNanos <= nowNanos - keepNanos))
            keptPermits.removeFirst().release();
        // Each expiry causes a report, so the timer collects several.
        if (!keptPermits.isEmpty()) expiryTimer.scheduleWithin(keepNanos / 2);
    }

    private final class FreedPermit implements HeldPermit {
        private long commitNanos = UNCOMMITTED;
        private long deadlineNanos;
        private boolean isReleased;

        @Override
        public long getDeadlineNanos() {
            return deadlineNanos;
        }

        @Override
        public boolean endsAtLeaseStart() {
            return true;
        }

        @Override
        public void endPermit(boolean isUsed) {
            takenCount--;
            if (isUsed) leases.removeReusedPermit();
            else keepOrRelease();
        }

        private void keepOrRelease() {
            if (!isReuseAllowed()) {
                release();
                return;
            }
            keptPermits.addLast(this);
            expiryTimer.scheduleWithin(getKeepNanos());
            leases.offerFreedPermit();
        }

        private void release() {
            isReleased = true;
            leases.beginRelease(1);
            if (commitNanos != UNCOMMITTED) leases.endRelease(1);
        }

        private void onCommitted() {
            commitNanos = context.getNanos();
            if (isReleased) leases.endRelease(1);
        }
    }
}
