package io.fenceq.store.raft.consensus;

import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the other replicas of a group hold, for a replica that may have lost acknowledged writes.
 *
 * @param maxTerm no term in which the replica voted or acknowledged an entry is higher
 * @param voteFloor a log that ends at or after this entry holds every entry that the replica helped to commit
 * @param isMajorityLost whether so many replicas have lost their data that no log may hold all confirmed writes
 */
record Survey(long maxTerm, Position voteFloor, boolean isMajorityLost) {
    /**
     * Returns null unless the answers cover every quorum that the replica can have been part of: they come from enough
     * intact replicas to intersect each majority, or from all replicas with every log readable.
     *
     * @param statusByNode the answers, the replica's own status included
     */
    static @Nullable Survey evaluateStatuses(Map<String, GroupStatus> statusByNode) {
        GroupStatus newest = findNewestStatus(statusByNode.values());
        if (newest.getMembersCount() == 0
                || !coversQuorums(newest.getMembersList(), statusByNode)
                || !coversQuorums(newest.getOldMembersList(), statusByNode)) {
            return null;
        }
        long maxTerm = statusByNode.values().stream()
                .mapToLong(status -> Positions.max(status.getDurableProgress(), status.getWitnessedProgress())
                        .getTerm())
                .max()
                .orElseThrow();
        // Without any entry, the cluster is new.
        boolean isMajorityLost = newest.getLastEntry().getIndex() > 0
                && (hasLostQuorum(newest.getMembersList(), statusByNode)
                        || hasLostQuorum(newest.getOldMembersList(), statusByNode));
        return new Survey(maxTerm, newest.getLastEntry(), isMajorityLost);
    }

    static GroupStatus findNewestStatus(Collection<GroupStatus> statuses) {
        return Collections.max(
                statuses,
                Comparator.comparing(GroupStatus::getLastEntry, Positions.ORDER)
                        .thenComparingInt(GroupStatus::getMembersCount));
    }

    private static boolean coversQuorums(List<String> members, Map<String, GroupStatus> statusByNode) {
        List<Condition> conditions = members.stream()
                .map(name -> statusByNode
                        .getOrDefault(name, GroupStatus.getDefaultInstance())
                        .getCondition())
                .toList();
        int intactCount = Collections.frequency(conditions, Condition.INTACT);
        int quorum = members.size() / 2 + 1;
        return intactCount > members.size() - quorum
                || intactCount + Collections.frequency(conditions, Condition.SUSPECT) == members.size();
    }

    /** A copy counts as holding its data unless a peer saw it further ahead, so that volumes can be moved. */
    private static boolean hasLostQuorum(List<String> members, Map<String, GroupStatus> statusByNode) {
        long lostCount = members.stream()
                .map(name -> statusByNode.getOrDefault(name, GroupStatus.getDefaultInstance()))
                .filter(status -> status.getCondition() != Condition.INTACT && !status.getIsCopy())
                .count();
        return lostCount > members.size() / 2;
    }
}
