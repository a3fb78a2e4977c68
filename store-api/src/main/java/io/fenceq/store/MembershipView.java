package io.fenceq.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The live brokers, sorted by name.
 *
 * @param version positive; increases with every change, also across store leaders and restarts. Equal versions have
 *     equal members and layouts.
 * @param layout null while the store has the layout with which it was created
 */
public record MembershipView(
        long version, List<Member> members, @Nullable StoreLayout layout) {
    private static final int MEMBERS_PER_INTERVAL = 512;

    public MembershipView(long version, List<Member> members) {
        this(version, members, null);
    }

    /**
     * Returns the factor for the heartbeat interval and the timeouts that depend on it. It bounds the heartbeats per
     * second at the store, at the price of a slower failure detection in a very large cluster.
     */
    public static int getHeartbeatFactor(int memberCount) {
        return 1 + memberCount / MEMBERS_PER_INTERVAL;
    }

    /** Returns whether another process has the name of {@code member}. */
    public boolean hasOtherIncarnation(Member member) {
        return members.stream()
                .anyMatch(other -> other.name().equals(member.name()) && other.incarnation() != member.incarnation());
    }
}
