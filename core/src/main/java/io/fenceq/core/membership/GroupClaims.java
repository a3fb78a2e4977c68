package io.fenceq.core.membership;

import io.fenceq.core.proto.PlacementState;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Selects the store group whose shards a broker takes first: a near one if there is any, and among those one that few
 * brokers have claimed. A broker then sends nearly all its requests to one leader, at any cluster size.
 *
 * <p>A claim is published and kept, so one broker's failure does not move the shards of the others. See journal/locality.md.
 */
final class GroupClaims {
    private GroupClaims() {}

    /** {@code peers} are the members of one zone priority, sorted by name, and include {@code self}. */
    static int selectGroup(Peer self, List<Peer> peers, int groupCount) {
        int[] claimCounts = new int[groupCount];
        long[] lastClaimants = new long[groupCount];
        for (Peer peer : peers) {
            if (!hasValidClaim(peer.state(), groupCount)) continue;
            claimCounts[peer.state().getClaimedGroup()]++;
            lastClaimants[peer.state().getClaimedGroup()] = peer.getIncarnation();
        }
        // Brokers that start together predict each other's claims.
        for (Peer peer : peers) {
            if (hasValidClaim(peer.state(), groupCount)) continue;
            int group = findLeastClaimedGroup(peer.state(), claimCounts);
            if (peer.getIncarnation() == self.getIncarnation()) return group;
            claimCounts[group]++;
        }
        // Only one broker per view leaves a group with too many claims.
        int claimedGroup = self.state().getClaimedGroup();
        int otherGroup = findLeastClaimedGroup(self.state(), claimCounts);
        boolean hasExcessClaims =
                claimCounts[claimedGroup] > RendezvousHash.MAX_LOAD_FACTOR * claimCounts[otherGroup] + 1;
        return hasExcessClaims && lastClaimants[claimedGroup] == self.getIncarnation() ? otherGroup : claimedGroup;
    }

    private static boolean hasValidClaim(PlacementState state, int groupCount) {
        return state.hasClaimedGroup()
                && Integer.compareUnsigned(state.getClaimedGroup(), groupCount) < 0
                && canClaim(state, state.getClaimedGroup());
    }

    private static boolean canClaim(PlacementState state, int group) {
        return state.getNearGroupsCount() == 0 || state.getNearGroupsList().contains(group);
    }

    private static int findLeastClaimedGroup(PlacementState state, int[] claimCounts) {
        return IntStream.range(0, claimCounts.length)
                .filter(group -> canClaim(state, group))
                .boxed()
                .min(Comparator.comparingInt(group -> claimCounts[group]))
                .orElse(0);
    }
}
