package io.fenceq.core.gateway.dispatch;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.fenceq.core.common.RecentConnections;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the sessions of one pool on whose connections an owner already holds other credits, so that it can send
 * simultaneous tasks in few packets. A session's turn comes after 0.5 to 1.5 times the pulls of a strict rotation.
 */
final class ConnectionAffinity {
    /** A worker with more credits fills its packets by itself, and should not get them all in sequence. */
    private static final int MAX_CREDITS_PER_PULL = 64;

    private static final double MIN_ROTATIONS_PER_TURN = 0.5;
    private static final double MAX_ROTATIONS_PER_TURN = 1.5;

    private final WorkerPools pools;
    private final ListMultimap<Long, StreamSession> sessionsByConnectionId =
            MultimapBuilder.hashKeys(1).arrayListValues(1).build();
    private long pullCount;

    ConnectionAffinity(WorkerPools pools) {
        this.pools = pools;
    }

    void addSession(StreamSession session) {
        session.lastPullNumber = pullCount;
        sessionsByConnectionId.put(session.stream.getConnectionId(), session);
        pools.sessionConnectionIds.add(session.stream.getConnectionId());
    }

    void removeSession(StreamSession session) {
        if (sessionsByConnectionId.remove(session.stream.getConnectionId(), session))
            pools.sessionConnectionIds.remove(session.stream.getConnectionId());
    }

    void recordPull(Session session) {
        session.lastPullNumber = ++pullCount;
    }

    /** Returns the value of {@code Pull.connection_id} for a prefetch pull with {@code credits} at a local owner. */
    long getSharedConnectionId(Session session, int credits) {
        if (credits > MAX_CREDITS_PER_PULL || !(session instanceof StreamSession streamSession)) return 0;
        long connectionId = streamSession.stream.getConnectionId();
        return pools.sessionConnectionIds.count(connectionId) > 1 ? connectionId : 0;
    }

    boolean isOverdue(Session session, int freeSessionCount) {
        return pullCount - session.lastPullNumber >= MAX_ROTATIONS_PER_TURN * freeSessionCount;
    }

    /** Returns free sessions on the newest of {@code connections}, until they have {@code credits}. */
    List<Session> findSessions(RecentConnections connections, int credits, int freeSessionCount) {
        List<Session> sessions = new ArrayList<>();
        for (int index = connections.countConnections(pools.context.getNanos()) - 1;
                index >= 0 && credits > 0;
                index--) {
            for (StreamSession session : sessionsByConnectionId.get(connections.getConnectionId(index))) {
                if (session.freeCredits == 0
                        || pullCount - session.lastPullNumber < MIN_ROTATIONS_PER_TURN * freeSessionCount) continue;
                sessions.add(session);
                credits -= session.freeCredits;
            }
        }
        return sessions;
    }
}
