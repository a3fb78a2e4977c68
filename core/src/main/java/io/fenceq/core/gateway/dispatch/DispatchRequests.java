package io.fenceq.core.gateway.dispatch;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.RecentConnections;
import io.fenceq.core.gateway.routing.OwnerLink;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The subscriptions of one link, and the pulls and probes that await an answer on it. */
final class DispatchRequests implements OwnerLink.Attachment {
    private static final int MAX_RECENT_CONNECTIONS = 64;

    final Long2ObjectMap<OutstandingPull> pullsById = new Long2ObjectLinkedOpenHashMap<>();
    final Map<Long, PollProbes> pollsByProbeId = new LinkedHashMap<>();
    /** Of the prefetch pulls of all pools. An owner requests the credits for up to a second. */
    final RecentConnections recentConnections = new RecentConnections(MAX_RECENT_CONNECTIONS, Context.SECOND);

    int subscriptionCount;

    static DispatchRequests of(OwnerLink link) {
        return (DispatchRequests) link.attachment;
    }

    @Override
    public boolean isIdle() {
        return pullsById.isEmpty() && pollsByProbeId.isEmpty();
    }

    @Override
    public boolean hasSubscriptions() {
        return subscriptionCount > 0;
    }
}
