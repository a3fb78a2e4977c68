package io.fenceq.core.membership;

import io.fenceq.store.MembershipView;
import io.fenceq.store.ReplicaStatus;
import java.util.List;
import java.util.Set;

/**
 * What {@link Membership} knows at one moment, in immutable form, for the gateways' threads.
 *
 * @param linkTargets the owners to which a pool that needs all owners connects: those that have a shard or may be about to
 * @param freshUntilNanos the {@link io.fenceq.core.environment.Clock#getNanos} until which the store's confirmation of the view holds
 */
public record ClusterSnapshot(
        MembershipView view,
        Set<Long> incarnations,
        Placement placement,
        Set<OwnerThread> linkTargets,
        long freshUntilNanos,
        List<ReplicaStatus> replicas) {}
