package io.fenceq.store.raft.consensus.status;

import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
import java.util.List;
import java.util.Map;

/**
 * Decides whether a replica is ready: it serves, and its group would keep a majority if any one member stopped now. A
 * rolling restart can therefore continue as soon as the restarted node is ready. See journal/node-names.md.
 */
public final class Readiness {
    private Readiness() {}

    /**
     * Returns why the replica is not ready, or an empty string. A group of one or two members has no majority without
     * either, and is ready while all of them serve.
     *
     * @param statusByLinkedPeer the statuses of the peers that this replica reaches, and that reach it
     */
    public static String findUnmetCondition(
            String nodeName, GroupStatus own, Map<String, GroupStatus> statusByLinkedPeer) {
        if (!isServing(own)) return "this replica has not caught up with a leader";
        List<String> members = own.getMembersList();
        if (!members.contains(nodeName)) return "this replica is not a member";
        if (own.getOldMembersCount() > 0) return "a change of the members is in progress";
        List<String> missingNames = members.stream()
                .filter(name -> !name.equals(nodeName))
                .filter(name -> !isServingWith(
                        statusByLinkedPeer.getOrDefault(name, GroupStatus.getDefaultInstance()), members))
                .toList();
        int majorityCount = members.size() / 2 + 1;
        if (!missingNames.isEmpty() && members.size() - missingNames.size() <= majorityCount)
            return "the members " + missingNames + " are behind, unreachable, or do not reach this replica";
        boolean hasLeader =
                own.getIsLeader() || statusByLinkedPeer.values().stream().anyMatch(GroupStatus::getIsLeader);
        return hasLeader ? "" : "no leader is reachable";
    }

    private static boolean isServing(GroupStatus status) {
        return status.getCondition() == Condition.INTACT && status.getIsCaughtUp();
    }

    /** A peer that lacks the last change of the members would count another majority. */
    private static boolean isServingWith(GroupStatus peer, List<String> members) {
        return isServing(peer) && peer.getMembersList().equals(members);
    }
}
