package io.fenceq.verification.history;

import com.google.common.collect.ImmutableSortedSet;

/** The partition counts that a queue may have had: the initial one, and that of each requested split. Thread-safe. */
final class PartitionCounts {
    private volatile ImmutableSortedSet<Integer> counts;

    PartitionCounts(int initialCount) {
        counts = ImmutableSortedSet.of(initialCount);
    }

    synchronized void addCount(int count) {
        counts = ImmutableSortedSet.<Integer>naturalOrder()
                .addAll(counts)
                .add(count)
                .build();
    }

    boolean containsCount(int count) {
        return counts.contains(count);
    }

    int getMaxCount() {
        return counts.last();
    }

    /** True if a split can have moved a key from {@code ancestor} to {@code partition}, which is below the maximum count. */
    boolean isDescendant(int partition, int ancestor) {
        return counts.stream().anyMatch(count -> count <= partition && partition % count == ancestor);
    }

    @Override
    public String toString() {
        return counts.toString();
    }
}
