package io.fenceq.store.raft.server;

import com.google.common.collect.EvictingQueue;
import io.fenceq.store.Member;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the removed members that turn out to be alive. Each removal closes links to all brokers and
 * moves shards twice, which makes more heartbeats late. So repeated false removals lengthen the timeout.
 */
final class FalseRemovals {
    static final long WINDOW_MILLIS = 60_000;
    private static final int MAX_SMALL_CLUSTER_SIZE = 32;

    /** In a small cluster, a longer absence is taken for a real failure, which must not slow the next failover. */
    private static final long MAX_SHORT_ABSENCE_MILLIS = 1_800;

    private static final int MAX_TIMEOUT_FACTOR = 8;

    private final Map<Long, Long> removalMillisByIncarnation = new HashMap<>();
    private final EvictingQueue<Long> returnTimesMillis = EvictingQueue.create(MAX_TIMEOUT_FACTOR);

    void recordRemoval(Member member, long nowMillis) {
        if (removalMillisByIncarnation.size() < MemberRegistry.MAX_MEMBERS)
            removalMillisByIncarnation.put(member.incarnation(), nowMillis);
    }

    void recordJoin(Member member, int memberCount, long nowMillis) {
        Long removalMillis = removalMillisByIncarnation.remove(member.incarnation());
        if (removalMillis == null) return;
        // Overlapping absences have one cause, such as a cut of this node.
        boolean isNewShortAbsence = nowMillis - removalMillis <= MAX_SHORT_ABSENCE_MILLIS
                && returnTimesMillis.stream().allMatch(returnMillis -> returnMillis < removalMillis);
        if (memberCount > MAX_SMALL_CLUSTER_SIZE || isNewShortAbsence) returnTimesMillis.add(nowMillis);
    }

    /** Returns the number of recent false removals, up to {@link #MAX_TIMEOUT_FACTOR}. */
    int computeTimeoutFactor(long nowMillis) {
        removalMillisByIncarnation.values().removeIf(millis -> nowMillis - millis > WINDOW_MILLIS);
        returnTimesMillis.removeIf(millis -> nowMillis - millis > WINDOW_MILLIS);
        return returnTimesMillis.size();
    }
}
