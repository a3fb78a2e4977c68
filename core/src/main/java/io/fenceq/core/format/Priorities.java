package io.fenceq.core.format;

/** The priorities of queues, and their order in an index. */
public final class Priorities {
    public static final int MAX_PRIORITY = 100;

    private Priorities() {}

    /** The highest priority has the rank 1. */
    public static long toRank(int priority) {
        return MAX_PRIORITY + 1L - priority;
    }

    /** Returns 0 for a rank after that of the lowest priority. */
    public static int fromRank(long rank) {
        return (int) Math.max(0, MAX_PRIORITY + 1 - rank);
    }
}
