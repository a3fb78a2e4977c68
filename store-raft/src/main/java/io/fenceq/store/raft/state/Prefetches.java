package io.fenceq.store.raft.state;

/** Java has no prefetch instruction, so a short loop adds up the values whose cache misses should overlap. */
final class Prefetches {
    @SuppressWarnings("UnusedVariable") // Its value has no meaning.
    private static int sink;

    private Prefetches() {}

    /** Keeps the compiler from removing the loads behind {@code sum}. It almost never writes the shared cache line. */
    static void consumeSum(int sum) {
        if (sum == Integer.MIN_VALUE) sink = sum;
    }
}
