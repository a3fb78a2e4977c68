package io.fenceq.store.raft.consensus.recovery;

import com.google.common.collect.Maps;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.common.Positions;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the other replicas of a group hold, for a replica that may have lost acknowledged writes.
 *
 * @param maxTerm no term in which the replica voted or acknowledged an entry is higher
 * @param voteFloor a log that ends at or after this entry holds every entry that the replica helped to commit
 * @param memberFloor {@code voteFloor} without the entries that only a removed leader has, if it has stepped down
 * @param isMajorityLost whether so many replicas may have lost data that no log may hold all confirmed writes
 * @param members the configuration at {@code voteFloor}
 */
record Survey(long maxTerm, Position voteFloor, Position memberFloor, boolean isMajorityLost, List<String> members) {
    /**
     * Returns null unless the answers cover every quorum that the replica can have been part of: they come from enough
     * intact replicas to intersect each majority, or from all replicas. A leader that has
     * not answered could still count a forgotten acknowledgment, so unless all replicas answer, the latest leader must.
     * If a replica is damaged, another must
     * have an entry, so that no recovery replaces the only data with none.
     *
     * @param statusByNode the answers, the replica's own status included
     */
    static @Nullable Survey evaluateStatuses(String nodeName, Map<String, GroupStatus> statusByNode) {
        GroupStatus newest = findNewestStatus(statusByNode.values());
        if (newest.getMembersCount() == 0
                || !coversQuorums(newest.getMembersList(), statusByNode)
                || !coversQuorums(newest.getOldMembersList(), statusByNode)) {
            return null;
        }
        List<String> members = Stream.concat(newest.getMembersList().stream(), newest.getOldMembersList().stream())
                .toList();
        boolean hasLostQuorum = hasLostQuorum(newest.getMembersList(), statusByNode)
                || hasLostQuorum(newest.getOldMembersList(), statusByNode);
        if (hasLostQuorum && lacksUsableState(newest)) {
            return evaluateStatuses(
                    nodeName,
                    Maps.transformValues(
                            statusByNode, status -> status.equals(newest) ? convertToDamaged(status) : status));
        }
        if (newest.getLastEntry().getIndex() == 0
                && members.stream()
                        .anyMatch(name -> getStatus(name, statusByNode).getCondition() == Condition.DAMAGED)) {
            return null;
        }
        boolean haveAllAnswered = statusByNode.keySet().containsAll(members);
        if (!haveAllAnswered && !hasLatestLeaderAnswered(members, statusByNode)) return null;
        long maxTerm = statusByNode.values().stream()
                .mapToLong(status -> Positions.max(status.getDurableProgress(), status.getWitnessedProgress())
                        .getTerm())
                .max()
                .orElseThrow();
        // A candidate that has not answered could still count a forgotten vote in the next term.
        if (!haveAllAnswered && members.contains(nodeName)) maxTerm++;
        // Empty logs alone do not show that the group is new: its first members may have been replaced and emptied.
        boolean hasHistory = newest.getLastEntry().getIndex() > 0
                || statusByNode.values().stream().anyMatch(GroupStatus::getKnowsOfEntries);
        boolean isMajorityLost = hasHistory && hasLostQuorum;

        return new Survey(
                maxTerm,
                newest.getLastEntry(),
                hasLostQuorum ? newest.getLastEntry() : findMemberFloor(newest, statusByNode),
                isMajorityLost,
                newest.getMembersList());
    }

    /**
     * A removed replica with the final configuration never campaigns, so no candidate reaches its log. A majority of the
     * remaining members has stored every committed entry, because the final configuration follows the commit of the joint one.
     */
    private static Position findMemberFloor(GroupStatus newest, Map<String, GroupStatus> statusByNode) {
        List<String> members = newest.getMembersList();
        GroupStatus newestMember = findNewestStatus(
                members.stream().map(name -> getStatus(name, statusByNode)).toList());
        boolean isFinalEntryOnlyOnRemovedReplicas = newest.getOldMembersCount() == 0
                && statusByNode.keySet().containsAll(members)
                && newestMember.getOldMembersCount() > 0
                && newestMember.getMembersList().equals(members);
        // A leader could still count an acknowledgment of the lost disk.
        boolean areRemovedReplicasFollowers = newestMember.getOldMembersList().stream()
                .allMatch(name ->
                        members.contains(name) || getStatus(name, statusByNode).getIsFollower());
        return (isFinalEntryOnlyOnRemovedReplicas && areRemovedReplicasFollowers ? newestMember : newest)
                .getLastEntry();
    }

    /** A state beyond the longest log is invalid, and only a log that was never truncated can rebuild it. */
    private static boolean lacksUsableState(GroupStatus newest) {
        return newest.getSnapshotIndex() > 0 && Positions.endsBefore(newest.getLastEntry(), newest.getStateEntry());
    }

    private static GroupStatus convertToDamaged(GroupStatus status) {
        return status.toBuilder()
                .setCondition(Condition.DAMAGED)
                .clearLastEntry()
                .clearMembers()
                .build();
    }

    static GroupStatus findNewestStatus(Collection<GroupStatus> statuses) {
        return Collections.max(
                statuses,
                Comparator.comparing(GroupStatus::getLastEntry, Positions.ORDER)
                        .thenComparingInt(GroupStatus::getMembersCount));
    }

    private static boolean hasLatestLeaderAnswered(List<String> members, Map<String, GroupStatus> statusByNode) {
        return members.stream()
                .map(name -> getStatus(name, statusByNode))
                .filter(status -> status.getCondition() == Condition.INTACT)
                .max(Comparator.comparingLong((GroupStatus status) ->
                                status.getDurableProgress().getTerm())
                        .thenComparing(GroupStatus::getIsLeader))
                .filter(GroupStatus::getIsLeader)
                .isPresent();
    }

    private static boolean coversQuorums(List<String> members, Map<String, GroupStatus> statusByNode) {
        List<Condition> conditions = members.stream()
                .map(name -> getStatus(name, statusByNode).getCondition())
                .toList();
        int intactCount = Collections.frequency(conditions, Condition.INTACT);
        int quorum = members.size() / 2 + 1;
        return intactCount > members.size() - quorum || !conditions.contains(Condition.CONDITION_UNSPECIFIED);
    }

    /** A copy counts as lost, because nothing on its disk tells how old it is. */
    private static boolean hasLostQuorum(List<String> members, Map<String, GroupStatus> statusByNode) {
        long lostCount = members.stream()
                .map(name -> getStatus(name, statusByNode))
                .filter(status -> status.getCondition() != Condition.INTACT)
                .count();
        return lostCount > members.size() / 2;
    }

    private static GroupStatus getStatus(String name, Map<String, GroupStatus> statusByNode) {
        return statusByNode.getOrDefault(name, GroupStatus.getDefaultInstance());
    }
}
