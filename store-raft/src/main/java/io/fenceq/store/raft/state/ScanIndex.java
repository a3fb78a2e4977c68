package io.fenceq.store.raft.state;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The scanned keys of a {@link MutationBuffer} in key order. Scans build it on demand, and only for the first key bytes
 * that they cover, so the apply thread never pays for order. It holds the first mutation of each key.
 */
final class ScanIndex {
    /** Bounds the time that one scan spends on merging. */
    private static final int MAX_MERGED_RUN_LENGTH = 1 << 15;

    private final MutationBuffer buffer;
    private final NavigableMap<Integer, SortedRuns> runsByPrefix = new TreeMap<>();
    private int indexedCount;

    ScanIndex(MutationBuffer buffer) {
        this.buffer = buffer;
    }

    /**
     * Returns sorted, immutable runs of mutation indexes. They cover every key that has a mutation below {@code limit}
     * and a {@linkplain MutationBuffer#getPrefix prefix} from {@code firstPrefix} to {@code lastPrefix}.
     */
    synchronized List<int[]> getRuns(int firstPrefix, int lastPrefix, int limit) {
        for (; indexedCount < limit; indexedCount++) {
            int prefix = buffer.getPrefix(indexedCount);
            if (buffer.getFamily(indexedCount) == RowFamily.SCANNED
                    && buffer.getPreviousVersion(indexedCount) == MutationBuffer.NONE) {
                runsByPrefix
                        .computeIfAbsent(prefix, unused -> new SortedRuns())
                        .unsorted
                        .add(indexedCount);
            }
        }
        List<int[]> result = new ArrayList<>();
        for (SortedRuns runs :
                runsByPrefix.subMap(firstPrefix, true, lastPrefix, true).values()) {
            runs.sortNewKeys();
            result.addAll(runs.sorted);
        }
        return result;
    }

    private final class SortedRuns {
        final IntList unsorted = new IntList();
        final List<int[]> sorted = new ArrayList<>();

        void sortNewKeys() {
            int[] run = unsorted.removeAll();
            if (run.length == 0) return;
            KeySorter.sortByKey(buffer, run);
            while (!sorted.isEmpty()) {
                int lastLength = sorted.get(sorted.size() - 1).length;
                if (lastLength > 2 * run.length || lastLength + run.length > MAX_MERGED_RUN_LENGTH) break;
                run = mergeRuns(sorted.remove(sorted.size() - 1), run);
            }
            sorted.add(run);
        }

        private int[] mergeRuns(int[] left, int[] right) {
            int[] merged = new int[left.length + right.length];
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

        private boolean isBefore(int index, int other) {
            return buffer.compareKey(index, buffer.getBytes(), buffer.getKeyOffset(other), buffer.getKeyLength(other))
                    < 0;
        }
    }
}
