package io.fenceq.core.environment;

import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Overlaps the cache misses of a batch. After a wait, the objects of a task are no longer in the processor's cache. A loop
 * that processes tasks waits for one miss at a time, but a short loop that only reads has many outstanding. See
 * journal/flat-owner.md.
 */
public final class Preloader {
    /** The objects of this many tasks fit the first-level cache. */
    private static final int CHUNK_SIZE = 32;

    /** Only keeps the reads alive, so threads may race on it. */
    @SuppressWarnings("UnusedVariable")
    private static volatile int sink;

    private Preloader() {}

    /** Call before each element of a loop over {@code items}. */
    public static void preloadChunk(List<? extends Preloadable> items, int index) {
        preloadChunk(items, index, Preloadable::preloadMemory);
    }

    /** {@code reader} is like {@link Preloadable#preloadMemory}. */
    public static <T> void preloadChunk(List<T> items, int index, ToIntFunction<? super T> reader) {
        if (index % CHUNK_SIZE != 0) return;
        int sum = 0;
        for (int end = Math.min(index + CHUNK_SIZE, items.size()); index < end; index++)
            sum += reader.applyAsInt(items.get(index));
        // Almost never true, so that threads do not share a cache line that they write.
        if (sum == Integer.MIN_VALUE) sink = sum;
    }
}
