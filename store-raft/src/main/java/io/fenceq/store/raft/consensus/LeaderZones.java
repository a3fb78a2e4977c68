package io.fenceq.store.raft.consensus;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** The zones that have the leaders and the owners while they can, in order of preference. See journal/regions.md. */
public record LeaderZones(List<String> names) {
    public static final LeaderZones NONE = new LeaderZones(List.of());

    private static final int MAX_COUNT = 16;

    public LeaderZones {
        names = List.copyOf(names);
        names.forEach(name -> NodeNames.checkName("leader zone", name));
        checkArgument(
                names.size() <= MAX_COUNT && Set.copyOf(names).size() == names.size(),
                "the leader zones must be at most %s distinct names, but are %s",
                MAX_COUNT,
                names);
    }

    /** Returns a higher value for an earlier zone, and 0 for one that is not listed. */
    public int getPriority(String zone) {
        return names.contains(zone) ? MAX_COUNT - names.indexOf(zone) : 0;
    }

    /** Returns the {@code members} that share the groups with a node in {@code zone}. An unknown zone counts as not listed. */
    public List<String> selectEqualMembers(String zone, List<String> members, Map<String, String> zoneByName) {
        return members.stream()
                .filter(name -> getPriority(zoneByName.getOrDefault(name, "")) == getPriority(zone))
                .toList();
    }
}
