package io.fenceq.store.stream;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.WriteOperation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * How far a reader has followed some shards of one group.
 *
 * @param leasesByShard each shard's lease after the entry at {@code log}, with the sequence of its last commit
 */
public record StreamPosition(LogPosition log, Map<Integer, LeaseRecord> leasesByShard) {
    public StreamPosition {
        leasesByShard = Map.copyOf(leasesByShard);
    }

    public LeaseRecord getLease(int shard) {
        return Objects.requireNonNull(leasesByShard.get(shard), () -> "the position lacks shard " + shard);
    }

    /** Returns a position that also follows {@code shard}. {@code page} must be of that shard and of this position. */
    public StreamPosition addShard(int shard, RowPage page) {
        LeaseRecord lease = leasesByShard.getOrDefault(shard, page.lease());
        if (!log.equals(page.log()) || !lease.equals(page.lease())) {
            throw new IllegalStateException("the commits of shard " + shard + " end at " + log + " with " + lease
                    + ", but its rows are of " + page.log() + " with " + page.lease());
        }
        Map<Integer, LeaseRecord> leases = new HashMap<>(leasesByShard);
        leases.put(shard, lease);
        return new StreamPosition(log, leases);
    }

    /**
     * Selects the commits that the store has applied. A log also has fenced, repeated and early ones.
     *
     * @param operations all operations on this position's shards in the entries after it, through {@code end}
     */
    public CommitPage replayOperations(List<WriteOperation> operations, LogPosition end, boolean hasMore) {
        Map<Integer, LeaseRecord> leases = new HashMap<>(leasesByShard);
        List<WriteOperation.Commit> commits = new ArrayList<>();
        for (WriteOperation operation : operations) {
            LeaseRules.Decision decision =
                    LeaseRules.decideWrite(Objects.requireNonNull(leases.get(operation.shard())), operation);
            leases.put(operation.shard(), decision.lease());
            if (decision.appliesMutations()) commits.add((WriteOperation.Commit) operation);
        }
        return new CommitPage(commits, new StreamPosition(end, leases), hasMore);
    }
}
