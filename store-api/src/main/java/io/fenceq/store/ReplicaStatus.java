package io.fenceq.store;

/**
 * What one replica of a store last reported.
 *
 * @param name empty if the replica has never answered
 * @param appliedIndex the log entries that it has applied, in all groups; this and the sizes are 0 if it is unreachable
 * @param lagEntries how far {@code appliedIndex} is below the highest among the replicas of the same data
 */
public record ReplicaStatus(
        String name,
        String address,
        Role role,
        long appliedIndex,
        long lagEntries,
        long diskFreeBytes,
        long diskTotalBytes) {
    public enum Role {
        LEADER,
        FOLLOWER,
        RECOVERING,
        UNREACHABLE
    }
}
