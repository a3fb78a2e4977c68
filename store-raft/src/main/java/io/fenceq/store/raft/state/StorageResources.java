package io.fenceq.store.raft.state;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.rocksdb.Cache;
import org.rocksdb.Env;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBufferManager;

/**
 * The memory that the state machines of one process share. Close it after them.
 *
 * <p>Of the budget, 3/16 is RocksDB's memtables, and mutation buffers take up to 3/8, on the heap. By default 11/32 serves reads:
 * 4/11 of that is RocksDB's block cache, 4/11 the archive's filters, and 3/11 the filters of RocksDB's keys. Filters are direct
 * memory. The parts have separate limits, because the allocator does not reuse for one what another frees. The rest is left for
 * compactions, the rebuilding of a filter, and memory that the allocator retains.
 */
public final class StorageResources implements AutoCloseable {
    public static final long DEFAULT_MEMORY_BUDGET_BYTES = 2L << 30;

    private static final long MIN_BUDGET_BYTES_PER_GROUP = 1 << 20;
    /** Bounds the time for which one buffer occupies the writer thread. */
    private static final int MAX_BUFFER_BYTES = 85 << 20;

    private static final int MAX_MEMTABLE_BYTES = 128 << 20;

    private static final int MIN_BUFFER_COUNT = 3;
    private static final int MAX_BUFFER_COUNT = 6;

    /** The part of a large heap that mutation buffers leave to log entries and garbage. */
    private static final long RESERVED_HEAP_BYTES = 704 << 20;

    private static final int LOOKUP_THREAD_COUNT = 32;

    private final ExecutorService lookupThreads = Executors.newFixedThreadPool(
            LOOKUP_THREAD_COUNT, new DefaultThreadFactory("store-lookup", /* daemon= */ true));
    private final Queue<MutationBuffer> unusedBuffers = new ConcurrentLinkedQueue<>();
    private final int groupCount;
    private final int maxBufferCount;
    private final long groupBudgetBytes;
    private final long groupFilterBytes;
    private final Cache cache;
    /** Holds no blocks. The Java API requires a cache to which memtables are charged. */
    private final Cache memtableCharges;

    private final WriteBufferManager memtableBudget;

    StorageResources(long memoryBudgetBytes, int groupCount, Path dataDirectory) throws IOException {
        this(memoryBudgetBytes, 0, groupCount, dataDirectory);
    }

    /**
     * @param cacheBytes replaces the part of the budget that serves reads, unless it is 0
     * @param dataDirectory receives RocksDB's native library under a fixed name. Its default, a new temporary file at
     *     each start, would be left behind by every killed process.
     */
    public StorageResources(long memoryBudgetBytes, long cacheBytes, int groupCount, Path dataDirectory)
            throws IOException {
        checkArgument(cacheBytes >= 0, "cacheBytes must not be negative: %s", cacheBytes);
        if (groupCount < 1 || memoryBudgetBytes / groupCount < MIN_BUDGET_BYTES_PER_GROUP) {
            throw new IllegalArgumentException("the memory budget must be at least " + MIN_BUDGET_BYTES_PER_GROUP
                    + " bytes per group: memoryBudgetBytes=" + memoryBudgetBytes + ", groupCount=" + groupCount);
        }
        this.groupCount = groupCount;
        NativeLibraryLoader.getInstance()
                .loadLibrary(Files.createDirectories(dataDirectory).toString());
        RocksDB.loadLibrary();
        // The groups share RocksDB's flush threads, and a flush mostly waits for the disk. RocksDB would start only
        // one.
        Env environment = Env.getDefault();
        environment.setBackgroundThreads(
                Math.max(groupCount, environment.getBackgroundThreads(Priority.HIGH)), Priority.HIGH);
        // With a small heap, buffers take at most 3/8 of it.
        groupBudgetBytes = Math.min(memoryBudgetBytes / 2, Runtime.getRuntime().maxMemory()) * 2 / groupCount;
        long heapBytes = Runtime.getRuntime().maxMemory();
        long bufferHeapBytes = Math.max(heapBytes / 8 * 3, heapBytes - RESERVED_HEAP_BYTES) / groupCount;
        // A buffer with its index is 3/2 of its capacity.
        maxBufferCount = (int)
                Math.max(MIN_BUFFER_COUNT, Math.min(MAX_BUFFER_COUNT, bufferHeapBytes * 2 / 3 / getBufferBytes()));
        long readBytes = cacheBytes > 0 ? cacheBytes : memoryBudgetBytes / 32 * 11;
        // Network buffers share the limit on direct memory, which by default equals that on the heap.
        long filterBytes = Math.min(readBytes / 11 * 7, PlatformDependent.maxDirectMemory() / 16 * 7);
        checkArgument(
                cacheBytes == 0 || filterBytes == readBytes / 11 * 7,
                "cacheBytes=%s needs a -XX:MaxDirectMemorySize of 1.5 times that",
                cacheBytes);
        groupFilterBytes = filterBytes / groupCount;
        cache = new LRUCache(
                readBytes / 11 * 4,
                /* numShardBits= */ -1,
                /* strictCapacityLimit= */ false,
                /* highPriPoolRatio= */ 0.9);
        long memtableBytes = memoryBudgetBytes / 16 * 3;
        memtableCharges = new LRUCache(memtableBytes);
        memtableBudget = new WriteBufferManager(memtableBytes, memtableCharges);
    }

    /**
     * Allocates the buffers of all groups, and moves them to the old generation. A young collection would otherwise copy each new
     * one, which stops all replicas at once for up to hundreds of milliseconds, just when the load rises. It does nothing in
     * a heap that starts small, where memory matters more.
     */
    public void allocateAllBuffers() {
        if (Runtime.getRuntime().totalMemory() < Runtime.getRuntime().maxMemory() / 4 * 3) return;
        for (int round = 0; round < maxBufferCount; round++) {
            for (int group = 0; group < groupCount; group++) unusedBuffers.add(new MutationBuffer(getBufferBytes()));
            // After a young collection of all buffers, the collector would expect as much again, and do full ones for a
            // while.
            System.gc();
        }
    }

    /** Returns an empty buffer. */
    MutationBuffer takeBuffer() {
        MutationBuffer buffer = unusedBuffers.poll();
        return buffer != null ? buffer : new MutationBuffer(getBufferBytes());
    }

    /** No thread may still use {@code buffer}. */
    void returnBuffer(MutationBuffer buffer) {
        unusedBuffers.add(buffer.recycle(getBufferBytes()));
    }

    /** Returns the capacity for encoded mutations of each {@link MutationBuffer}. */
    int getBufferBytes() {
        return (int) Math.min(MAX_BUFFER_BYTES, groupBudgetBytes / 24);
    }

    /** Returns the size at which RocksDB flushes a memtable. */
    long getMemtableBytes() {
        return Math.min(MAX_MEMTABLE_BYTES, groupBudgetBytes / 16);
    }

    /** Returns the limit on a group's {@link MutationBuffer}s, which is at least 3. */
    int getMaxBufferCount() {
        return maxBufferCount;
    }

    /** Returns the size limit of a group's {@link StoredKeyFilter}. */
    long getKeyFilterBytes(RowFamily family) {
        return groupFilterBytes / 14 * (family == RowFamily.RETAINED ? 4 : 1);
    }

    /** Returns the limit on the filters and page tables of a group's archive. */
    long getArchiveMemoryBytes() {
        return groupFilterBytes / 7 * 4;
    }

    /** Returns the threads on which the look-ups of one read wait for the disk together. Each read waits for its tasks. */
    ExecutorService getLookupThreads() {
        return lookupThreads;
    }

    Cache getCache() {
        return cache;
    }

    WriteBufferManager getMemtableBudget() {
        return memtableBudget;
    }

    @Override
    public void close() {
        lookupThreads.shutdown();
        memtableBudget.close();
        memtableCharges.close();
        cache.close();
    }
}
