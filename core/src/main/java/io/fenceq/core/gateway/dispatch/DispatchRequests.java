package io.fenceq.core.gateway.dispatch;

import io.fenceq.core.gateway.routing.OwnerLink;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The pulls and probes that await an answer on one link. */
final class DispatchRequests implements OwnerLink.Attachment {
    final Long2ObjectMap<OutstandingPull> pullsById = new Long2ObjectLinkedOpenHashMap<>();
    final Map<Long, PollProbes> pollsByProbeId = new LinkedHashMap<>();

    static DispatchRequests of(OwnerLink link) {
        return (DispatchRequests) link.attachment;
    }

    @Override
    public boolean isIdle() {
        return pullsById.isEmpty() && pollsByProbeId.isEmpty();
    }
}
