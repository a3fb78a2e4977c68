package io.fenceq.broker;

import java.util.HashMap;
import java.util.Map;

/** Counts the operator calls that have no audit record of their own. Thread-safe. */
final class OmittedCalls {
    /** Further groups have no host, so their number is bounded by the operations and outcomes. */
    static final int MAX_GROUPS_WITH_HOST = 200;

    record Group(String operation, String outcome, String clientHost) {}

    private Map<Group, Long> countsByGroup = new HashMap<>();

    synchronized void addCall(String operation, String outcome, String clientHost) {
        var group = new Group(operation, outcome, clientHost);
        if (countsByGroup.size() >= MAX_GROUPS_WITH_HOST && !countsByGroup.containsKey(group))
            group = new Group(operation, outcome, "");
        countsByGroup.merge(group, 1L, Long::sum);
    }

    /** Returns the counts since the previous call. */
    synchronized Map<Group, Long> takeCounts() {
        Map<Group, Long> counts = countsByGroup;
        countsByGroup = new HashMap<>();
        return counts;
    }
}
