package io.fenceq.store.raft.state.archive;

/** Sorts hashes and packed keys. Without AVX-512, or on JDK 17, {@code Arrays.sort} takes 3 to 5 times as long. */
public final class RadixSort {
    private static final int MAX_INSERTION_SORT_LENGTH = 24;

    /** A range of up to this many bits fits the CPU cache, and gets a bucket per value. */
    private static final int MAX_CACHED_LENGTH_BITS = 15;

    private static final int UNCACHED_BUCKET_BITS = 9;

    private RadixSort() {}

    /** Sorts the elements with {@code from <= index < to} in ascending order. */
    public static void sortRange(long[] values, int from, int to) {
        if (to - from > MAX_INSERTION_SORT_LENGTH) distributeRange(values, from, to, new long[to - from]);
        // Each value is now among at most MAX_INSERTION_SORT_LENGTH unsorted neighbors.
        for (int i = from + 1; i < to; i++) {
            long value = values[i];
            int target = i;
            for (; target > from && values[target - 1] > value; target--) values[target] = values[target - 1];
            values[target] = value;
        }
    }

    /** Moves the values into buckets that divide the span between their extremes evenly, and repeats that in large buckets. */
    private static void distributeRange(long[] values, int from, int to, long[] scratch) {
        long min = values[from];
        long max = min;
        for (int i = from + 1; i < to; i++) {
            min = Math.min(min, values[i]);
            max = Math.max(max, values[i]);
        }
        if (min == max) return;
        int lengthBits = Integer.SIZE - Integer.numberOfLeadingZeros(to - from);
        int bucketBits = lengthBits <= MAX_CACHED_LENGTH_BITS ? lengthBits : UNCACHED_BUCKET_BITS;
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(max - min) - bucketBits);
        int[] offsets = new int[(1 << bucketBits) + 1];
        for (int i = from; i < to; i++) offsets[(int) ((values[i] - min) >>> shift) + 1]++;
        for (int bucket = 1; bucket < offsets.length; bucket++) offsets[bucket] += offsets[bucket - 1];
        for (int i = from; i < to; i++) scratch[offsets[(int) ((values[i] - min) >>> shift)]++] = values[i];
        System.arraycopy(scratch, 0, values, from, to - from);
        int start = 0;
        for (int end : offsets) {
            if (end - start > MAX_INSERTION_SORT_LENGTH) distributeRange(values, from + start, from + end, scratch);
            start = end;
        }
    }
}
