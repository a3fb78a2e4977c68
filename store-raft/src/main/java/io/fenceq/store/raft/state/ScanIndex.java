package io.fenceq.store.raft.state;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The scanned keys of a {@link MutationBuffer} in key order. Scans build it on demand, and only for the shard and first
 * key bytes that they cover, so the apply thread never pays for order. It holds the first mutation of each key.
 *
 * <p>An entry is the {@linkplain MutationBuffer#getKeyHead key head} above the mutation's index, so that keys with different heads
 * are compared without a cache miss.
 */
final class ScanIndex {
    /** Bounds the time that one scan spends on merging. */
    private static final int MAX_MERGED_RUN_LENGTH = 1 << 15;

    private final MutationBuffer buffer;
    private final Map<Integer, SortedRuns> runsByPrefix = new ConcurrentHashMap<>();

    ScanIndex(MutationBuffer buffer) {
        this.buffer = buffer;
    }

    /** Returns sorted, immutable runs of entries, which cover every indexed key with {@code prefix}. */
    List<long[]> getRuns(int prefix) {
        if (buffer.getNewestScannedKey(prefix) == MutationBuffer.NONE) return List.of();
        return runsByPrefix.computeIfAbsent(prefix, SortedRuns::new).updateRuns();
    }

    static int getIndex(long entry) {
        return (int) entry;
    }

    /** Compares the key of {@code entry}, whose first byte is {@code firstKeyByte}, with {@code bound}. */
    int compareKey(long entry, byte firstKeyByte, byte[] bound) {
        if (bound.length == 0) return 1;
        int order = Byte.compareUnsigned(firstKeyByte, bound[0]);
        if (order == 0) order = Integer.compareUnsigned(getHead(entry), Keys.readPaddedInt(bound, 1, bound.length - 1));
        return order != 0 ? order : buffer.compareKey(getIndex(entry), bound, 0, bound.length);
    }

    private static int getHead(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }

    private final class SortedRuns {
        private final int prefix;
        private final List<long[]> sorted = new ArrayList<>();
        private int newestSortedIndex = MutationBuffer.NONE;

        SortedRuns(int prefix) {
            this.prefix = prefix;
        }

        synchronized List<long[]> updateRuns() {
            IntList unsorted = new IntList();
            int newest = buffer.getNewestScannedKey(prefix);
            for (int index = newest; index > newestSortedIndex; index = buffer.getOlderScannedKey(index)) {
                if (buffer.getPrefix(index) == prefix) unsorted.add(index);
            }
            newestSortedIndex = newest;
            addRun(unsorted.removeAll());
            return List.copyOf(sorted);
        }

        private void addRun(int[] newKeys) {
            if (newKeys.length == 0) return;
            KeySorter.sortByKey(buffer, newKeys);
            long[] run = new long[newKeys.length];
            for (int i = 0; i < run.length; i++)
                run[i] = (long) buffer.getKeyHead(newKeys[i]) << Integer.SIZE | newKeys[i];
            while (!sorted.isEmpty()) {
                int lastLength = sorted.get(sorted.size() - 1).length;
                if (lastLength > 2 * run.length || lastLength + run.length > MAX_MERGED_RUN_LENGTH) break;
                run = mergeRuns(sorted.remove(sorted.size() - 1), run);
            }
            sorted.add(run);
        }

        private long[] mergeRuns(long[] left, long[] right) {
            if (isBefore(left[left.length - 1], right[0])) return Longs.concat(left, right);
            long[] merged = new long[left.length + right.length];
            for (int l = 0, r = 0; l + r < merged.length; ) {
                if (r == right.length || (l < left.length && isBefore(left[l], right[r]))) {
                    merged[l + r] = left[l];
                    l++;
                } else {
                    merged[l + r] = right[r];
                    r++;
                }
            }
            return merged;
        }

        private boolean isBefore(long entry, long otherEntry) {
            if (getHead(entry) != getHead(otherEntry)) return Long.compareUnsigned(entry, otherEntry) < 0;
            int other = getIndex(otherEntry);
            return buffer.compareKey(
                            getIndex(entry), buffer.getBytes(), buffer.getKeyOffset(other), buffer.getKeyLength(other))
                    < 0;
        }
    }
}
