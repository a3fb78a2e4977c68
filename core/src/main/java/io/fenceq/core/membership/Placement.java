package io.fenceq.core.membership;

import com.google.common.hash.Hashing;
import io.fenceq.store.Member;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Assigns shards to brokers by rendezvous hashing with bounded load. Equal member lists give equal assignments. */
final class Placement {
    private static final double MAX_LOAD_FACTOR = 1.25;

    private Placement() {}

    /** Returns the owner of each shard. {@code members} is not empty. */
    static Member[] assignShards(List<Member> members, int shardCount) {
        List<Member> active =
                members.stream().filter(member -> !member.isDraining()).toList();
        List<Member> candidates = active.isEmpty() ? members : active;
        // The hash is of the name, so a restarted broker gets its shards back.
        long[] seeds = candidates.stream()
                .mapToLong(member -> Hashing.farmHashFingerprint64()
                        .hashString(member.name(), StandardCharsets.UTF_8)
                        .asLong())
                .toArray();
        double meanLoad = (double) shardCount / seeds.length;
        // Rounded up: if most brokers are full, each moved shard displaces others.
        int maxLoad = (int) Math.ceil(MAX_LOAD_FACTOR * meanLoad);
        int[] loads = new int[seeds.length];
        Member[] owners = new Member[shardCount];
        for (int shard = 0; shard < shardCount; shard++) {
            long shardHash = mixBits(shard + 1L);
            int bestIndex = -1;
            long bestScore = Long.MIN_VALUE;
            for (int i = 0; i < seeds.length; i++) {
                long score = mixBits(seeds[i] ^ shardHash);
                if (score >= bestScore && loads[i] < maxLoad) {
                    bestIndex = i;
                    bestScore = score;
                }
            }
            loads[bestIndex]++;
            owners[shard] = candidates.get(bestIndex);
        }
        return owners;
    }

    /** The SplitMix64 finalizer. It runs once per shard and broker, where a Guava hash would allocate. */
    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }
}
