package io.fenceq.core.lease;

import io.fenceq.core.common.Context;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import java.util.Objects;

/** Finds the current location of one shard: that of the layout, or a later one to which seals have led. */
final class ShardLocator {
    private final Context context;
    private final int shard;
    private ShardLocation location;

    ShardLocator(Context context, int shard) {
        this.context = context;
        this.shard = shard;
        location = context.layout.getLocation(shard);
    }

    ShardLocation getLocation() {
        ShardLocation published = context.layout.getLocation(shard);
        if (!location.isAfter(published) || !context.layout.hasGroup(location.group())) location = published;
        return location;
    }

    /**
     * Returns whether the slot that has {@code lease} holds the shard. Otherwise {@link #getLocation} then returns the seal's target if
     * this broker knows its replica set, and else the layout's location.
     */
    boolean checkLease(ShardLocation leaseLocation, LeaseRecord lease) {
        // A copy is complete before anything names it. An unused slot is that of a lost copy, or in another set of that
        // index.
        boolean isMissing = leaseLocation.slot() != shard && lease.epoch() == 0;
        if (!isMissing && !Seals.isSealed(lease)) return true;
        location = Objects.requireNonNullElse(Seals.findTarget(lease), context.layout.getLocation(shard));
        return false;
    }
}
