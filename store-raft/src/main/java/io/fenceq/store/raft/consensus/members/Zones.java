package io.fenceq.store.raft.consensus.members;

import com.google.common.collect.Multimap;
import com.google.common.collect.TreeMultimap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no zone holds a majority of a group's replicas. In {@code zoneByName}, a node that runs without a zone has
 * the empty one, and a node that has not answered is absent.
 */
public final class Zones {
    private Zones() {}

    /** Returns why {@code members} are placed badly, or null. Without any zone, every placement passes. */
    public static @Nullable String findRefusal(Collection<String> members, Map<String, String> zoneByName) {
        Multimap<String, String> namesByZone = groupByZone(members, zoneByName);
        if (namesByZone.containsKey("")) {
            return namesByZone.keySet().size() == 1
                    ? null
                    : "nodes " + namesByZone.get("") + " have no --zone, but the others do";
        }
        for (String zone : namesByZone.keySet()) {
            if (members.size() > 1 && 2 * namesByZone.get(zone).size() > members.size()) {
                return "zone " + zone + " would hold " + namesByZone.get(zone) + ", a majority of the " + members.size()
                        + " replicas";
            }
        }
        return null;
    }

    /** Also passes a change that improves a bad placement, so that it can be repaired one replica at a time. */
    public static @Nullable String findRefusal(
            Collection<String> oldMembers, Collection<String> newMembers, Map<String, String> zoneByName) {
        boolean isImprovement = findRefusal(oldMembers, zoneByName) != null
                && computeLargestShare(newMembers, zoneByName) < computeLargestShare(oldMembers, zoneByName);
        if (isImprovement) return null;
        String refusal = findRefusal(newMembers, zoneByName);
        return refusal != null ? refusal : findPossibleMajority(newMembers, zoneByName);
    }

    /** A member that has not answered can be in any zone. */
    private static @Nullable String findPossibleMajority(Collection<String> members, Map<String, String> zoneByName) {
        List<String> unknownNames = members.stream()
                .filter(name -> !zoneByName.containsKey(name))
                .sorted()
                .toList();
        Multimap<String, String> namesByZone = groupByZone(members, zoneByName);
        boolean mayHoldMajority = namesByZone.keySet().stream()
                .anyMatch(zone ->
                        !zone.isEmpty() && 2 * (namesByZone.get(zone).size() + unknownNames.size()) > members.size());
        return mayHoldMajority && !unknownNames.isEmpty()
                ? "the zones of " + unknownNames
                        + " are unknown, so one zone may hold a majority; start those nodes, or remove them too"
                : null;
    }

    private static double computeLargestShare(Collection<String> members, Map<String, String> zoneByName) {
        int largestCount = groupByZone(members, zoneByName).asMap().values().stream()
                .mapToInt(Collection::size)
                .max()
                .orElse(0);
        return (double) largestCount / members.size();
    }

    private static Multimap<String, String> groupByZone(Collection<String> members, Map<String, String> zoneByName) {
        Multimap<String, String> namesByZone = TreeMultimap.create();
        for (String name : members) {
            String zone = zoneByName.get(name);
            if (zone != null) namesByZone.put(zone, name);
        }
        return namesByZone;
    }
}
