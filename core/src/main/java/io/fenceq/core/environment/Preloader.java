package io.fenceq.core.environment;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Overlaps the cache misses of a batch. After a wait, the objects of a task are no longer in the processor's cache. A loop
 * that processes tasks waits for one miss at a time, but a short loop that only reads has many outstanding. See
 * journal/flat-owner.md.
 */
public final class Preloader {
    /** The objects of this many tasks fit the first-level cache. */
    public static final int CHUNK_SIZE = 32;

    private static final int CACHE_LINE_BYTES = 64;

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
        keepReads(sum);
    }

    /**
     * Preloads {@code parents} and their children. Each level has its own loop, because a branch that depends on a pending read
     * keeps the later reads from starting.
     */
    public static void preloadWithChildren(Iterable<? extends Preloadable> parents) {
        int sum = 0;
        for (Preloadable parent : parents) sum += parent.preloadMemory();
        List<Preloadable> children = new ArrayList<>(4 * CHUNK_SIZE);
        for (Preloadable parent : parents) parent.addChildren(children);
        // Loads the headers, on which the virtual calls of the last loop depend.
        for (int index = 0; index < children.size(); index++) sum += children.get(index) instanceof Number ? 1 : 0;
        for (int index = 0; index < children.size(); index++)
            sum += children.get(index).preloadMemory();
        keepReads(sum);
    }

    /** Adds the first chunk of {@code items} to {@code children}. */
    public static void addFirstChunk(List<? extends Preloadable> items, List<Preloadable> children) {
        // Unlike add, this reads no item.
        children.addAll(items.size() <= CHUNK_SIZE ? items : items.subList(0, CHUNK_SIZE));
    }

    /** Reads the first cache lines of the first {@code length} bytes, after which the processor prefetches the others. */
    public static int preloadBytes(byte[] bytes, int length) {
        // With bytes.length, each index would wait for a cache miss.
        int lastIndex = length - 1;
        if (lastIndex < 0) return 0;
        return bytes[Math.min(lastIndex, CACHE_LINE_BYTES)]
                + bytes[Math.min(lastIndex, 2 * CACHE_LINE_BYTES)]
                + bytes[Math.min(lastIndex, 4 * CACHE_LINE_BYTES)]
                + bytes[Math.min(lastIndex, 6 * CACHE_LINE_BYTES)];
    }

    /** Keeps the compiler from removing the reads on which {@code sum} depends. */
    public static void keepReads(int sum) {
        // Almost never true, so that threads do not share a cache line that they write.
        if (sum == Integer.MIN_VALUE) sink = sum;
    }
}
