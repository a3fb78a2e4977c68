package io.fenceq.core.shard;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.lease.Tenure;

/**
 * Renews the lease of a shard that has no other commits, which saves its shard time and detects a takeover. An idle shard
 * needs that too: it can have open deduplication windows, and the next owner can fence the commit of a hand-over.
 */
final class ShardLeaseRenewal {
    private static final long RENEWAL_INTERVAL_NANOS = SECOND;

    private final Context context;
    private final Tenure tenure;

    private final Timers.Timer renewalTimer;

    ShardLeaseRenewal(Context context, Tenure tenure) {
        this.context = context;
        this.tenure = tenure;

        renewalTimer = context.timers.create(this::renewShardLease);
    }

    /** All shards of a broker renew at the same instant, and so in one store request per group. */
    void scheduleRenewal() {
        renewalTimer.scheduleBy((context.getNanos() / RENEWAL_INTERVAL_NANOS + 1) * RENEWAL_INTERVAL_NANOS);
    }

    void close() {
        renewalTimer.cancel();
    }

    private void renewShardLease() {
        if (context.getNanos() - tenure.getLastSealNanos() > RENEWAL_INTERVAL_NANOS / 2) tenure.renewLease();
        scheduleRenewal();
    }
}
