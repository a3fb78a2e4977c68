package io.fenceq.core.shard.partition;

import java.util.concurrent.atomic.AtomicInteger;

/** The weight of the leases of all owners of a broker, so that one busy queue can use what the other threads do not. */
public final class BrokerLeases {
    final AtomicInteger weight = new AtomicInteger();
    final int maxWeight;

    public BrokerLeases(int maxWeight) {
        this.maxWeight = maxWeight;
    }
}
