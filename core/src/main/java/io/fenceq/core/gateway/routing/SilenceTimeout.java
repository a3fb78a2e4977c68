package io.fenceq.core.gateway.routing;

import com.google.common.primitives.Ints;

/**
 * The time after which a gateway closes a silent link, in checks of 100 ms. If many links are silent, or answers arrive
 * late, the cluster is more likely overloaded than partitioned. Closing those links would add connections, subscriptions,
 * retries and lease notices to its load, so the timeout rises. With up to 32 links it is constant.
 */
final class SilenceTimeout {
    private static final int MIN_CHECK_COUNT = 20;
    private static final int LINKS_PER_MIN_TIMEOUT = 32;
    private static final int LATE_ANSWER_FACTOR = 3;
    private static final int TIMEOUTS_PER_PERIOD = 2;

    private int checkCount = MIN_CHECK_COUNT;
    /** The highest timeout that a check of the current period has called for. It applies to the next period. */
    private int nextCheckCount;

    private int periodCheckCount;
    private int silentLinkCount;
    private int maxLateCheckCount;

    int getCheckCount() {
        return checkCount;
    }

    /** Call in each check for each link whose ping is unanswered. */
    void recordSilentLink() {
        silentLinkCount++;
    }

    void recordLateAnswer(int silentCheckCount) {
        maxLateCheckCount = Math.max(maxLateCheckCount, silentCheckCount);
    }

    void finishCheck(int linkCount) {
        int lateCheckCount = Math.min(LATE_ANSWER_FACTOR * maxLateCheckCount, toCheckCount(linkCount));
        nextCheckCount = Ints.max(nextCheckCount, MIN_CHECK_COUNT, toCheckCount(silentLinkCount), lateCheckCount);
        checkCount = Math.max(checkCount, nextCheckCount);
        if (++periodCheckCount >= TIMEOUTS_PER_PERIOD * checkCount) {
            checkCount = nextCheckCount;
            nextCheckCount = 0;
            periodCheckCount = 0;
        }
        silentLinkCount = 0;
        maxLateCheckCount = 0;
    }

    private static int toCheckCount(int linkCount) {
        return MIN_CHECK_COUNT * linkCount / LINKS_PER_MIN_TIMEOUT;
    }
}
