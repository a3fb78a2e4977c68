package io.fenceq.core.shard;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.lease.Tenure;
import io.fenceq.core.shard.deadline.TaskDeadlines;

/** Renews the lease of a shard that has no other commits, which saves its shard time and detects a takeover. */
final class ShardLeaseRenewal {
    private static final long BUSY_RENEWAL_INTERVAL_NANOS = SECOND;
    private static final long IDLE_RENEWAL_INTERVAL_NANOS = 10 * SECOND;

    private final Context context;
    private final Tenure tenure;
    private final TaskDeadlines deadlines;
    private final LeaseScanner leaseScanner;
    private final Timers.Timer renewalTimer;

    ShardLeaseRenewal(Context context, Tenure tenure, TaskDeadlines deadlines, LeaseScanner leaseScanner) {
        this.context = context;
        this.tenure = tenure;
        this.deadlines = deadlines;
        this.leaseScanner = leaseScanner;
        renewalTimer = context.timers.create(this::renewShardLease);
    }

    /** All shards of a broker renew at the same instant, and so in one store request per group. */
    void scheduleRenewal() {
        renewalTimer.scheduleBy((context.getNanos() / BUSY_RENEWAL_INTERVAL_NANOS + 1) * BUSY_RENEWAL_INTERVAL_NANOS);
    }

    void close() {
        renewalTimer.cancel();
    }

    private void renewShardLease() {
        boolean isIdle = deadlines.isEmpty() && !leaseScanner.mayHaveOmittedLeases();
        long intervalNanos = isIdle ? IDLE_RENEWAL_INTERVAL_NANOS : BUSY_RENEWAL_INTERVAL_NANOS;
        long idleNanos = context.getNanos() - tenure.getLastSealNanos();
        if (idleNanos > intervalNanos - BUSY_RENEWAL_INTERVAL_NANOS / 2) tenure.renewLease();
        scheduleRenewal();
    }
}
