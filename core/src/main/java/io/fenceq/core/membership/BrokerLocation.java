package io.fenceq.core.membership;

import io.fenceq.store.StoreLayout;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A broker's machine, and what an operator says about the store nodes near it. A node on the broker's own host needs no setting.
 *
 * @param zone empty if unknown
 * @param setCount with {@code setIndex}, the preferred replica set; 1 if there is no preference
 * @param coreCount the cores that the broker may use
 */
public record BrokerLocation(String zone, int setIndex, int setCount, int coreCount) {
    public static final BrokerLocation UNKNOWN = new BrokerLocation("", 0, 1, 1);

    /** Bounds the size of the published state. */
    private static final int MAX_NEAR_GROUPS = 128;

    /** Returns the cores that count for placement. Those beyond {@link OwnerThread#CORES_PER_THREAD} per owner cannot be used. */
    int computeCapacity(int ownerThreadCount) {
        return Math.min(coreCount, OwnerThread.CORES_PER_THREAD * ownerThreadCount);
    }

    /** Returns the groups of the preferred replica set, or none without a preference. */
    List<Integer> listPreferredGroups(StoreLayout layout) {
        return setCount == 1 || layout.findSet(setIndex) == null ? List.of() : layout.listGroups(setIndex);
    }

    /**
     * Returns {@code reportedGroups} and the {@code previousGroups} of each replica set that has none of those, in ascending order. So
     * a group stays near while its node is down, and the restart of a store node moves no shard.
     */
    static List<Integer> mergeNearGroups(
            List<Integer> reportedGroups, List<Integer> previousGroups, StoreLayout layout) {
        Set<Integer> reportedSetIndexes =
                reportedGroups.stream().map(layout::getSetIndex).collect(Collectors.toSet());
        Stream<Integer> retainedGroups = previousGroups.stream()
                .filter(group -> !reportedSetIndexes.contains(layout.getSetIndex(group)) && layout.hasGroup(group));
        return Stream.concat(reportedGroups.stream(), retainedGroups).sorted().toList();
    }

    /** Returns the groups that are both near and preferred, or else those that are preferred, or else those that are near. */
    static List<Integer> selectGroups(List<Integer> nearGroups, List<Integer> preferredGroups) {
        return Stream.of(nearGroups.stream().filter(preferredGroups::contains).toList(), preferredGroups, nearGroups)
                .filter(groups -> !groups.isEmpty())
                .limit(1)
                .flatMap(List::stream)
                .limit(MAX_NEAR_GROUPS)
                .toList();
    }
}
