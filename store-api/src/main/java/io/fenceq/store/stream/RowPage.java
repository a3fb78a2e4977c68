package io.fenceq.store.stream;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;

/**
 * Consecutive unexpired rows of one shard, and its lease, exactly as they were after the entry at {@code log}.
 *
 * @param nextCursor empty after the last page; valid on every replica, at any later time
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record RowPage(LogPosition log, LeaseRecord lease, Mutations rows, byte[] nextCursor) {
    public boolean isLast() {
        return nextCursor.length == 0;
    }
}
