package io.fenceq.store.raft.state;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.raft.codec.WriteCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The lease records of a group. The apply thread changes them with each operation, and publishes them to readers once per log
 * entry, when the entry's mutations are searchable. Only {@link #getPublishedHead} is for other threads.
 */
final class ShardHeads {
    /** A shard's lease, and a position that follows exactly those of its mutations that the lease reflects. */
    record Head(LeaseRecord lease, long endPosition) {
        static final Head INITIAL = new Head(LeaseRecord.INITIAL, 0);
    }

    private final AtomicReferenceArray<@Nullable Head> publishedHeads =
            new AtomicReferenceArray<>(WriteCodec.MAX_SHARD_COUNT);
    private final LeaseRecord[] leases = new LeaseRecord[WriteCodec.MAX_SHARD_COUNT];
    private final BitSet unpublishedShards = new BitSet();
    private final BitSet unqueuedShards = new BitSet();

    ShardHeads(Map<Integer, LeaseRecord> storedLeases) {
        Arrays.fill(leases, LeaseRecord.INITIAL);
        storedLeases.forEach((shard, lease) -> {
            leases[shard] = lease;
            publishedHeads.set(shard, new Head(lease, 0));
        });
    }

    Head getPublishedHead(int shard) {
        Head head = publishedHeads.getAcquire(shard);
        return head != null ? head : Head.INITIAL;
    }

    /** Loads the leases of {@code operations} into the CPU cache. */
    void prefetchLeases(List<WriteOperation> operations) {
        int sum = 0;
        for (int i = 0; i < operations.size(); i++) {
            LeaseRecord lease = leases[operations.get(i).shard()];
            sum += (int) (lease.epoch() + lease.shardTimeMillis());
        }
        Prefetches.consumeSum(sum);
    }

    LeaseRecord getLease(int shard) {
        return leases[shard];
    }

    void setLease(int shard, LeaseRecord lease) {
        leases[shard] = lease;
        unpublishedShards.set(shard);
    }

    /** {@code endPosition} follows the mutations of all operations so far. */
    void publishLeases(long endPosition) {
        for (int shard = unpublishedShards.nextSetBit(0); shard >= 0; shard = unpublishedShards.nextSetBit(shard + 1))
            publishedHeads.setRelease(shard, new Head(leases[shard], endPosition));
        unqueuedShards.or(unpublishedShards);
        unpublishedShards.clear();
    }

    /** Returns the leases that were published since the previous call. */
    Map<Integer, LeaseRecord> takeChangedLeases() {
        Map<Integer, LeaseRecord> changedLeases = new HashMap<>();
        unqueuedShards.stream().forEach(shard -> changedLeases.put(shard, leases[shard]));
        unqueuedShards.clear();
        return changedLeases;
    }
}
