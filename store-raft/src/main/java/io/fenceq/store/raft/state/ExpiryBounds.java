package io.fenceq.store.raft.state;

import io.fenceq.store.LeaseRules;
import io.fenceq.store.Mutations;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * For each {@link SweptRange} of each shard, a shard time before which no row in RocksDB expires, so that the sweeper need not read
 * it until then. A pass of the sweeper sets the bound from the rows that it reads, and the writer lowers it after it has written a row.
 */
final class ExpiryBounds {
    private final Map<Integer, Long> boundsByRangeId = new ConcurrentHashMap<>();

    /** The bound of a range without an entry. */
    private final long initialBoundMillis;

    /** @param hasRows whether the database was opened with rows, whose expiries only a first pass can tell */
    ExpiryBounds(boolean hasRows) {
        initialBoundMillis = hasRows ? 0 : Mutations.NEVER_EXPIRES;
    }

    /** Valid only between the passes of the range. */
    boolean mayHaveExpiredRows(int rangeId, long shardTimeMillis) {
        return LeaseRules.isExpired(boundsByRangeId.getOrDefault(rangeId, initialBoundMillis), shardTimeMillis);
    }

    /** Call it before the pass reads its first row. */
    void startPass(int rangeId) {
        boundsByRangeId.put(rangeId, Mutations.NEVER_EXPIRES);
    }

    void lowerBound(int rangeId, long expiresAtMillis) {
        boundsByRangeId.compute(
                rangeId, (unused, bound) -> Math.min(bound != null ? bound : initialBoundMillis, expiresAtMillis));
    }
}
