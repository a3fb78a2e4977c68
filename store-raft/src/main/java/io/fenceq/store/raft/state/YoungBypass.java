package io.fenceq.store.raft.state;

/**
 * Decides for each range of the {@link WriteBehindQueue} whether mutations bypass the {@link YoungRows}. A row that is displaced
 * from them has cost more than without them, and most are while tasks take long or a backlog grows. For the apply thread.
 */
final class YoungBypass {
    /** At this ratio, the rows that end young save about what the displaced ones cost. See journal/young-rows.md. */
    private static final int MIN_PUTS_PER_DISPLACED_PUT = 3;

    /** After this many ranges, one range tries the young rows again. */
    private static final int BYPASSED_RANGE_COUNT = 8;

    private long putCount;
    private long displacedCount;
    private int remainingRangeCount;

    boolean isActive() {
        return remainingRangeCount > 0;
    }

    void recordPut() {
        putCount++;
    }

    void recordDisplacedPuts(int count) {
        displacedCount += count;
    }

    /** Requires that there are no young rows. */
    void startRange() {
        if (isActive()) remainingRangeCount--;
        else if (MIN_PUTS_PER_DISPLACED_PUT * displacedCount > putCount) remainingRangeCount = BYPASSED_RANGE_COUNT;
        putCount = 0;
        displacedCount = 0;
    }
}
