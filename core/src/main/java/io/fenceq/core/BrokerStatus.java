package io.fenceq.core;

import io.fenceq.store.Member;
import java.util.List;

/**
 * A broker's view of the cluster.
 *
 * @param isSettled whether the view is fresh and includes this broker, which serves exactly its assigned shards
 */
public record BrokerStatus(
        String name,
        long viewVersion,
        List<Member> members,
        int assignedShardCount,
        int ownedShardCount,
        boolean isSettled) {}
