package io.fenceq.core.shard.storage;

import org.jspecify.annotations.Nullable;

/** The unpinned rows of all shards of one broker. Evicts the least recently used ones beyond a size limit. */
final class CacheBudget {
    private final long maxBytes;
    private long usedBytes;
    private @Nullable Row oldest;
    private @Nullable Row newest;

    CacheBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    void add(Row row) {
        row.cachedBytes = row.estimateBytes();
        usedBytes += row.cachedBytes;
        row.older = newest;
        if (newest == null) oldest = row;
        else newest.newer = row;
        newest = row;
        while (usedBytes > maxBytes && oldest != null) oldest.storage.rows.evict(oldest);
    }

    /** Does nothing unless {@code row} was added. */
    void remove(Row row) {
        if (row.cachedBytes == 0) return;
        usedBytes -= row.cachedBytes;
        if (row.older == null) oldest = row.newer;
        else row.older.newer = row.newer;
        if (row.newer == null) newest = row.older;
        else row.newer.older = row.older;
        row.older = null;
        row.newer = null;
        row.cachedBytes = 0;
    }
}
