package io.fenceq.core.membership;

import com.google.common.hash.Hashing;
import io.fenceq.core.proto.ShardPreference;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Rendezvous hashing with a bounded number of shards per broker. A broker that prefers a shard outranks all others. */
final class RendezvousHash {
    private static final double MAX_LOAD_FACTOR = 1.25;

    record Candidate(String name, ShardPreference preference) {}

    private RendezvousHash() {}

    /** The hash is of the name, so a restarted broker gets its shards back. */
    static long hashName(String name) {
        return Hashing.farmHashFingerprint64()
                .hashString(name, StandardCharsets.UTF_8)
                .asLong();
    }

    /** Returns, for each shard, its owner's index in {@code candidates}, which is not empty. */
    static int[] assignShards(List<Candidate> candidates, int shardCount) {
        long[] seeds = candidates.stream()
                .mapToLong(candidate -> hashName(candidate.name()))
                .toArray();
        ShardPreference[] preferences =
                candidates.stream().map(Candidate::preference).toArray(ShardPreference[]::new);
        double meanLoad = (double) shardCount / seeds.length;
        // Rounded up: if most brokers are full, each moved shard displaces others.
        int maxLoad = (int) Math.ceil(MAX_LOAD_FACTOR * meanLoad);
        int[] loads = new int[seeds.length];
        int[] ownerIndexes = new int[shardCount];
        for (int shard = 0; shard < shardCount; shard++) {
            long shardHash = mixBits(shard + 1L);
            int bestIndex = -1;
            long bestScore = Long.MIN_VALUE;
            boolean isBestPreferred = false;
            for (int i = 0; i < seeds.length; i++) {
                long score = mixBits(seeds[i] ^ shardHash);
                int setCount = preferences[i].getSetCount();
                boolean isPreferred = setCount > 0 && shard % setCount == preferences[i].getSetIndex();
                boolean isBetter = isPreferred == isBestPreferred ? score >= bestScore : isPreferred;
                if (isBetter && loads[i] < maxLoad) {
                    isBestPreferred = isPreferred;
                    bestIndex = i;
                    bestScore = score;
                }
            }
            loads[bestIndex]++;
            ownerIndexes[shard] = bestIndex;
        }
        return ownerIndexes;
    }

    /** The SplitMix64 finalizer. It runs once per shard and broker, where a Guava hash would allocate. */
    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }
}
