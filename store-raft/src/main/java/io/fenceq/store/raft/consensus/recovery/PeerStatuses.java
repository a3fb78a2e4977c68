package io.fenceq.store.raft.consensus.recovery;

import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.status.StatusPoller;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The current statuses of a replica's peers, and the last entry of each peer that has stopped answering. */
final class PeerStatuses {
    private final String nodeName;
    private final StatusPoller poller;
    private final Map<String, Position> lastEntryByPeer = new HashMap<>();

    PeerStatuses(String nodeName, StatusPoller poller) {
        this.nodeName = nodeName;
        this.poller = poller;
    }

    Map<String, GroupStatus> getStatuses() {
        return poller.getStatuses();
    }

    void recordStatuses() {
        getStatuses().forEach((name, status) -> lastEntryByPeer.put(name, status.getLastEntry()));
    }

    /** Counts only recorded statuses. */
    boolean hasEverAnswered(String peerName) {
        return lastEntryByPeer.containsKey(peerName);
    }

    /** Counts only recorded statuses. */
    boolean hasAnyAnswered() {
        return !lastEntryByPeer.isEmpty();
    }

    /** Returns whether a peer without a current status has reported an entry after {@code entry}. */
    boolean hasSilentPeerBeyond(Position entry) {
        return lastEntryByPeer.entrySet().stream()
                .anyMatch(peer ->
                        !getStatuses().containsKey(peer.getKey()) && Positions.isBefore(entry, peer.getValue()));
    }

    /** Returns the statuses of the intact peers among {@code members} whose own configuration includes this replica. */
    Stream<GroupStatus> streamIntactMembers(List<String> members) {
        return members.stream()
                .map(name -> getStatuses().getOrDefault(name, GroupStatus.getDefaultInstance()))
                .filter(status -> status.getCondition() == Condition.INTACT
                        && status.getMembersList().contains(nodeName));
    }
}
