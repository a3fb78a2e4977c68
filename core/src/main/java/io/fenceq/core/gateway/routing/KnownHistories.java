package io.fenceq.core.gateway.routing;

import io.fenceq.core.common.Context;
import io.fenceq.protocol.v1.CallOrder;
import io.fenceq.store.DataLossMarker;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The history IDs that a gateway has seen in owners' responses. All shards have the catalog's, unless one of several replica
 * sets was recovered alone. See journal/history-id.md.
 */
public final class KnownHistories {
    /** Has one entry per restore or recovery that this gateway has met. */
    private final List<Long> seenIds = new ArrayList<>();

    private OptionalLong catalogId = OptionalLong.empty();
    private Runnable onNewId = () -> {};

    public void setNewIdListener(Runnable listener) {
        onNewId = listener;
    }

    /** Returns the ID that clients get. It is empty until the catalog has answered a request. */
    public OptionalLong getCatalogId() {
        return catalogId;
    }

    List<Long> getSeenIds() {
        return seenIds;
    }

    /** {@code historyId} is from the latest known tenure of {@code shard}. */
    void recordId(int shard, long historyId) {
        if (shard == Context.CATALOG_SHARD) catalogId = OptionalLong.of(historyId);
        if (historyId == DataLossMarker.NO_HISTORY_ID || seenIds.contains(historyId)) return;
        seenIds.add(historyId);
        onNewId.run();
    }

    boolean isFromOtherHistory(CallOrder order) {
        return order.hasHistoryId() && catalogId.isPresent() && order.getHistoryId() != catalogId.getAsLong();
    }
}
