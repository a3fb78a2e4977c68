package io.fenceq.store.raft.state;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The scanned keys of a {@link MutationBuffer} in key order. Scans build it on demand, and only for the shard and first
 * key bytes that they cover, so the apply thread never pays for order. It holds the first mutation of each key.
 */
final class ScanIndex {
    /** Bounds the time that one scan spends on merging. */
    private static final int MAX_MERGED_RUN_LENGTH = 1 << 15;

    private final MutationBuffer buffer;
    private final Map<Integer, SortedRuns> runsByPrefix = new ConcurrentHashMap<>();

    ScanIndex(MutationBuffer buffer) {
        this.buffer = buffer;
    }

    /**
     * Returns sorted, immutable runs of mutation indexes. They cover every indexed key with a {@linkplain
     * MutationBuffer#getPrefix prefix} from {@code firstPrefix} to {@code lastPrefix}.
     */
    List<int[]> getRuns(int firstPrefix, int lastPrefix) {
        List<int[]> result = new ArrayList<>();
        for (int prefix = firstPrefix; prefix <= lastPrefix; prefix++) {
            if (buffer.getNewestScannedKey(prefix) != MutationBuffer.NONE) {
                runsByPrefix.computeIfAbsent(prefix, SortedRuns::new).addRunsTo(result);
            }
        }
        return result;
    }

    private final class SortedRuns {
        private final int prefix;
        private final List<int[]> sorted = new ArrayList<>();
        private int newestSortedIndex = MutationBuffer.NONE;

        SortedRuns(int prefix) {
            this.prefix = prefix;
        }

        synchronized void addRunsTo(List<int[]> result) {
            IntList unsorted = new IntList();
            int newest = buffer.getNewestScannedKey(prefix);
            for (int index = newest; index > newestSortedIndex; index = buffer.getOlderScannedKey(index)) {
                if (buffer.getPrefix(index) == prefix) unsorted.add(index);
            }
            newestSortedIndex = newest;
            addRun(unsorted.removeAll());
            result.addAll(sorted);
        }

        private void addRun(int[] newKeys) {
            if (newKeys.length == 0) return;
            int[] run = newKeys;
            KeySorter.sortByKey(buffer, run);
            while (!sorted.isEmpty()) {
                int lastLength = sorted.get(sorted.size() - 1).length;
                if (lastLength > 2 * run.length || lastLength + run.length > MAX_MERGED_RUN_LENGTH) break;
                run = mergeRuns(sorted.remove(sorted.size() - 1), run);
            }
            sorted.add(run);
        }

        private int[] mergeRuns(int[] left, int[] right) {
            if (isBefore(left[left.length - 1], right[0])) return Ints.concat(left, right);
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
