package io.fenceq.store.raft.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBufferManager;

/**
 * The memory that the state machines of one process share. Close it after them.
 *
 * <p>Of the budget, 3/4 is RocksDB's cache, which holds data blocks, indexes, filters and memtables. 3/32 is Java heap
 * for the mutation buffers. The rest is left for write batches and compactions.
 */
public final class StorageResources implements AutoCloseable {
    public static final long DEFAULT_MEMORY_BUDGET_BYTES = 2L << 30;

    private static final long MIN_BUDGET_BYTES_PER_GROUP = 1 << 20;
    /** A larger buffer coalesces little more, and lengthens the replay after a restart. */
    private static final int MAX_BUFFER_BYTES = 64 << 20;

    private final int bufferBytes;
    private final Cache cache;
    private final WriteBufferManager memtableBudget;

    /**
     * @param dataDirectory receives RocksDB's native library under a fixed name. Its default, a new temporary file at
     *     each start, would be left behind by every killed process.
     */
    public StorageResources(long memoryBudgetBytes, int groupCount, Path dataDirectory) throws IOException {
        if (groupCount < 1 || memoryBudgetBytes / groupCount < MIN_BUDGET_BYTES_PER_GROUP) {
            throw new IllegalArgumentException("the memory budget must be at least " + MIN_BUDGET_BYTES_PER_GROUP
                    + " bytes per group: memoryBudgetBytes=" + memoryBudgetBytes + ", groupCount=" + groupCount);
        }
        NativeLibraryLoader.getInstance()
                .loadLibrary(Files.createDirectories(dataDirectory).toString());
        RocksDB.loadLibrary();
        bufferBytes = (int) Math.min(MAX_BUFFER_BYTES, memoryBudgetBytes / 32 / groupCount);
        cache = new LRUCache(
                memoryBudgetBytes / 4 * 3,
                /* numShardBits= */ -1,
                /* strictCapacityLimit= */ false,
                /* highPriPoolRatio= */ 0.9);
        memtableBudget = new WriteBufferManager(memoryBudgetBytes / 4, cache);
    }

    /** Returns the capacity for encoded mutations of each of a group's two {@link MutationBuffer}s. */
    int getBufferBytes() {
        return bufferBytes;
    }

    Cache getCache() {
        return cache;
    }

    WriteBufferManager getMemtableBudget() {
        return memtableBudget;
    }

    @Override
    public void close() {
        memtableBudget.close();
        cache.close();
    }
}
