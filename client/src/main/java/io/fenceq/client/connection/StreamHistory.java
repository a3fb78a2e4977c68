package io.fenceq.client.connection;

import org.jspecify.annotations.Nullable;

/** The latest {@code ServerFrame.history_id} of a stream. */
public final class StreamHistory {
    private @Nullable Long historyId;
    private long reportedMillis;

    void recordId(long newHistoryId, long nowMillis) {
        historyId = newHistoryId;
        reportedMillis = nowMillis;
    }

    /** Returns null if the broker had not reported the ID by {@code timeMillis}. */
    public @Nullable Long findIdAt(long timeMillis) {
        return reportedMillis <= timeMillis ? historyId : null;
    }
}
