package io.fenceq.store.raft.consensus.status;

import com.google.common.collect.Maps;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusResponse;
import io.fenceq.store.raft.consensus.common.Ticks;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Asks each peer for its status at every tick, and keeps the last answer of those that are answering. */
public final class StatusPoller {
    private final PeerLinks links;
    private final Function<String, StatusRequest> requestFactory;
    private final Runnable onStatus;
    private final Map<String, StatusResponse> responsesByPeer = new TreeMap<>();
    private final Set<String> polledPeers = new HashSet<>();
    private final Map<String, Integer> roundTripTicksByPeer = new HashMap<>();
    private long round;

    public StatusPoller(PeerLinks links, Function<String, StatusRequest> requestFactory, Runnable onStatus) {
        this.links = links;
        this.requestFactory = requestFactory;
        this.onStatus = onStatus;
    }

    public Map<String, StatusResponse> getResponses() {
        return Collections.unmodifiableMap(responsesByPeer);
    }

    public Map<String, GroupStatus> getStatuses() {
        return Maps.transformValues(getResponses(), StatusResponse::getGroup);
    }

    /** Returns whether the peer is responsive, and reports that it is intact. */
    public boolean isPeerIntact(String peerName) {
        return getRecentStatus(peerName).getCondition() == Condition.INTACT;
    }

    /** Returns whether the peer is responsive, and reports that it has stored and applied the leader's log. */
    public boolean isPeerCaughtUp(String peerName) {
        return getRecentStatus(peerName).getIsCaughtUp();
    }

    /** Like {@link #isPeerCaughtUp}, for all groups of that node. */
    public boolean isNodeCaughtUp(String peerName) {
        return getRecentStatus(peerName).getIsNodeCaughtUp();
    }

    /** Returns whether the peer is responsive, and reports that an election would not wait long for its disk. */
    public boolean hasFastDisk(String peerName) {
        GroupStatus status = getRecentStatus(peerName);
        return status.getCondition() != Condition.CONDITION_UNSPECIFIED && !status.getIsDiskSlow();
    }

    /** Returns the last index that the peer's state includes, or 0 unless the peer is responsive. */
    public long getAppliedIndex(String peerName) {
        GroupStatus status = getRecentStatus(peerName);
        return Math.max(status.getAppliedIndex(), status.getSnapshotIndex());
    }

    /** Returns 0 unless the peer is responsive. */
    public int getLeaderPriority(String peerName) {
        return getRecentStatus(peerName).getLeaderPriority();
    }

    /** Returns the shortest time in which the peer has answered on the current connection, in ticks, rounded to the nearest. */
    public int getRoundTripTicks(String peerName) {
        return roundTripTicksByPeer.getOrDefault(peerName, 0);
    }

    private GroupStatus getRecentStatus(String peerName) {
        StatusResponse response = responsesByPeer.get(peerName);
        return response != null && links.isResponsive(peerName)
                ? response.getGroup()
                : GroupStatus.getDefaultInstance();
    }

    public boolean haveReachablePeersAnswered() {
        return links.getPeerNames().stream()
                .allMatch(name -> links.isUnreachable(name) || responsesByPeer.containsKey(name));
    }

    /** Discards every answer to an earlier request. */
    public void startNewRound() {
        round++;
        responsesByPeer.clear();
        pollPeers();
    }

    public void pollPeers() {
        long requestRound = round;
        long startMillis = Ticks.getMonotonicMillis();
        for (String name : links.getPeerNames()) {
            if (!polledPeers.add(name)) continue;
            links.sendRequest(name, requestFactory.apply(name), response -> {
                polledPeers.remove(name);
                if (response instanceof StatusResponse status && requestRound == round) {
                    responsesByPeer.put(name, status);
                    float ticks = (float) (Ticks.getMonotonicMillis() - startMillis) / Ticks.TICK_MILLIS;
                    roundTripTicksByPeer.merge(name, Math.round(ticks), Math::min);
                    links.recordStatus(name, status);
                    onStatus.run();
                } else {
                    responsesByPeer.remove(name);
                    roundTripTicksByPeer.remove(name);
                }
            });
        }
    }
}
