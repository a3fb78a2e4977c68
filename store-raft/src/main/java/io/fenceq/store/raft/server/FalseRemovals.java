package io.fenceq.store.raft.server;

import com.google.common.collect.EvictingQueue;
import io.fenceq.store.Member;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the removed members that turn out to be alive. In a large cluster each removal closes links to all brokers and
 * moves shards, which makes more heartbeats late. So repeated false removals lengthen the timeout.
 */
final class FalseRemovals {
    static final long WINDOW_MILLIS = 60_000;
    private static final int MAX_MEMBERS_WITHOUT_BACKOFF = 32;
    private static final int MAX_TIMEOUT_FACTOR = 8;

    private final Map<Long, Long> removalMillisByIncarnation = new HashMap<>();
    private final EvictingQueue<Long> returnTimesMillis = EvictingQueue.create(MAX_TIMEOUT_FACTOR);

    void recordRemoval(Member member, long nowMillis) {
        if (removalMillisByIncarnation.size() < MemberRegistry.MAX_MEMBERS)
            removalMillisByIncarnation.put(member.incarnation(), nowMillis);
    }

    void recordJoin(Member member, int memberCount, long nowMillis) {
        if (removalMillisByIncarnation.remove(member.incarnation()) != null
                && memberCount > MAX_MEMBERS_WITHOUT_BACKOFF) returnTimesMillis.add(nowMillis);
    }

    /** Returns the number of recent false removals, up to {@link #MAX_TIMEOUT_FACTOR}. */
    int computeTimeoutFactor(long nowMillis) {
        removalMillisByIncarnation.values().removeIf(millis -> nowMillis - millis > WINDOW_MILLIS);
        returnTimesMillis.removeIf(millis -> nowMillis - millis > WINDOW_MILLIS);
        return returnTimesMillis.size();
    }
}
