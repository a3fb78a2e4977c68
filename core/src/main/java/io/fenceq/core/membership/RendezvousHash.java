package io.fenceq.core.membership;

import com.google.common.hash.Hashing;
import io.fenceq.core.common.Context;
import io.fenceq.store.StoreLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Rendezvous hashing, weighted by capacity, with a bounded number of shards per broker. Affinity for a shard's store group outranks
 * the hash. The catalog serves every gateway, so only the brokers with the highest capacity are eligible for its shard.
 */
final class RendezvousHash {
    static final double MAX_LOAD_FACTOR = 1.25;

    private static final int MAX_AFFINITY = 2;

    /** {@code claimedGroup} is -1 if there is none. */
    record Candidate(long nameHash, int capacity, int claimedGroup, BitSet nearGroups) {
        static Candidate of(Peer peer, int groupCount) {
            var nearGroups = new BitSet();
            for (int group : peer.state().getNearGroupsList()) {
                if (group >= 0 && group < groupCount) nearGroups.set(group);
            }
            return new Candidate(
                    hashName(peer.member().name()), peer.getCapacity(), peer.getClaimedGroup(), nearGroups);
        }

        private int getAffinity(int group) {
            return group == claimedGroup ? MAX_AFFINITY : nearGroups.get(group) ? 1 : 0;
        }
    }

    private RendezvousHash() {}

    /** The hash is of the name, so a restarted broker gets its shards back. */
    static long hashName(String name) {
        return Hashing.farmHashFingerprint64()
                .hashString(name, StandardCharsets.UTF_8)
                .asLong();
    }

    /** Returns, for each shard, its owner's index in {@code candidates}, which is not empty. */
    static int[] assignShards(List<Candidate> candidates, StoreLayout layout) {
        int shardCount = layout.getShardCount();
        long[] seeds = candidates.stream().mapToLong(Candidate::nameHash).toArray();
        int[][][] tiersByGroup = new int[layout.groupCount()][MAX_AFFINITY + 1][];
        int[] capacities = candidates.stream().mapToInt(Candidate::capacity).toArray();
        long totalCapacity = Arrays.stream(capacities).asLongStream().sum();
        int maxCapacity = Arrays.stream(capacities).max().orElseThrow();
        // Rounded up: if most brokers are full, each moved shard displaces others.
        int[] freeShardCounts = Arrays.stream(capacities)
                .map(capacity -> (int) Math.ceil(MAX_LOAD_FACTOR * shardCount * capacity / totalCapacity))
                .toArray();
        int[] ownerIndexes = new int[shardCount];
        for (int shard = 0; shard < shardCount; shard++) {
            int group = layout.getGroup(shard);
            int[][] tiers = tiersByGroup[group];
            int minCapacity = shard == Context.CATALOG_SHARD ? maxCapacity : 0;
            int bestIndex = -1;
            // The group's claimants nearly always have capacity, so the cost per shard does not grow with the other
            // brokers.
            for (int affinity = MAX_AFFINITY; bestIndex < 0; affinity--) {
                if (tiers[affinity] == null) tiers[affinity] = listTier(candidates, group, affinity);
                bestIndex = findBestIndex(
                        tiers[affinity], mixBits(shard + 1L), seeds, capacities, minCapacity, freeShardCounts);
            }
            freeShardCounts[bestIndex]--;
            ownerIndexes[shard] = bestIndex;
        }
        return ownerIndexes;
    }

    private static int[] listTier(List<Candidate> candidates, int group, int affinity) {
        var indexes = new IntArrayList();
        for (int index = 0; index < candidates.size(); index++) {
            if (candidates.get(index).getAffinity(group) == affinity) indexes.add(index);
        }
        return indexes.toIntArray();
    }

    /** Returns the one of {@code indexes} with the highest score among those with {@code minCapacity} and a free shard, or -1. */
    private static int findBestIndex(
            int[] indexes, long shardHash, long[] seeds, int[] capacities, int minCapacity, int[] freeShardCounts) {
        int bestIndex = -1;
        long bestHash = 0;
        for (int index : indexes) {
            if (freeShardCounts[index] == 0 || capacities[index] < minCapacity) continue;
            long hash = mixBits(seeds[index] ^ shardHash);
            if (bestIndex < 0 || isScoreAtLeast(hash, capacities[index], bestHash, capacities[bestIndex])) {
                bestIndex = index;
                bestHash = hash;
            }
        }
        return bestIndex;
    }

    /** The score is ln(u) / capacity, where u is the hash scaled to [0, 1]. Equal capacities need no logarithm. */
    private static boolean isScoreAtLeast(long hash, int capacity, long otherHash, int otherCapacity) {
        if (capacity == otherCapacity) return hash >= otherHash;
        // StrictMath gives every broker the same result.
        return StrictMath.log(0.5 + hash * 0x1p-64) / capacity
                >= StrictMath.log(0.5 + otherHash * 0x1p-64) / otherCapacity;
    }

    /** The SplitMix64 finalizer. It runs once per shard and broker, where a Guava hash would allocate. */
    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }
}
