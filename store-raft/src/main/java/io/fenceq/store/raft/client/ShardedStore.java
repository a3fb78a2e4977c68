package io.fenceq.store.raft.client;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.ReplicaStatus;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.rpc.ReplicaSet;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Presents the groups of several replica sets as one store, numbered set by set. See journal/scale.md. */
final class ShardedStore implements Store {
    private final List<Store> sets;
    private final int groupsPerSet;
    private final StoreLayout layout;

    /** {@code sets} is ordered by index, and all have the same numbers of shards and groups. */
    ShardedStore(List<Store> sets) {
        this.sets = sets;
        StoreLayout first = sets.get(0).getLayout();
        groupsPerSet = first.groupCount();
        var mapping = new ReplicaSet(0, sets.size());
        layout = new StoreLayout(
                computeClusterId(sets.stream().map(Store::getLayout).toList()),
                groupsPerSet * sets.size(),
                IntStream.range(0, first.getShardCount())
                        .mapToObj(shard -> mapping.getSetIndex(shard) * groupsPerSet + first.getGroup(shard))
                        .toList());
    }

    /** Returns the ID of a combination of sets, which owns the identity shard of each. {@code layouts} is ordered by set index. */
    static long computeClusterId(List<StoreLayout> layouts) {
        Hasher hasher = Hashing.sha256().newHasher();
        for (StoreLayout layout : layouts) hasher.putLong(layout.clusterId());
        return hasher.hash().asLong() >>> 1 | 1;
    }

    static boolean isBoundToOtherSets(LeaseRecord identityLease, long clusterId) {
        return identityLease.epoch() != 0 && identityLease.owner() != clusterId;
    }

    static IOException createBindingError(ReplicaSet set) {
        return new IOException("replica set " + set
                + " has been used with other replica sets than those at the given store addresses");
    }

    /**
     * Records in each set that it belongs to this combination of sets, and completes {@code result}. That fails if one
     * belongs to another. Otherwise two brokers with different addresses could both own a shard, each in its own copy.
     */
    void verifyIdentity(CompletableFuture<Store> result) {
        var probe = WriteOperation.createLeaseProbe(ReplicaSet.IDENTITY_SHARD);
        var claim = new WriteOperation.AcquireLease(ReplicaSet.IDENTITY_SHARD, layout.clusterId(), 0, "", 0);
        // A claim is permanent, so a combination that is refused must not claim its unbound sets.
        writeIdentity(0, probe, result, () -> writeIdentity(0, claim, result, () -> result.complete(this)));
    }

    /** Sends {@code operation} to each set from {@code index} on, and fails {@code result} at one of another combination. */
    private void writeIdentity(
            int index, WriteOperation operation, CompletableFuture<Store> result, Runnable onSuccess) {
        if (index == sets.size()) {
            onSuccess.run();
            return;
        }
        sets.get(index).write(0, List.of(operation), results -> {
            if (results.get(0) instanceof WriteResult.Fenced fenced
                    && isBoundToOtherSets(fenced.lease(), layout.clusterId())) {
                result.completeExceptionally(createBindingError(new ReplicaSet(index, sets.size())));
            } else {
                writeIdentity(results.contains(WriteResult.UNKNOWN) ? index : index + 1, operation, result, onSuccess);
            }
        });
    }

    @Override
    public StoreLayout getLayout() {
        return layout;
    }

    @Override
    public void write(int group, List<WriteOperation> operations, Consumer<List<WriteResult>> callback) {
        sets.get(group / groupsPerSet).write(group % groupsPerSet, operations, callback);
    }

    @Override
    public void read(int group, List<ReadOperation> operations, Consumer<List<ReadResult>> callback) {
        sets.get(group / groupsPerSet).read(group % groupsPerSet, operations, callback);
    }

    @Override
    public boolean isSpaceLow(int group) {
        return sets.get(group / groupsPerSet).isSpaceLow(group % groupsPerSet);
    }

    /** One set's recovery must not take the brokers out of service for the shards of the others. */
    @Override
    public boolean isWritable() {
        return sets.stream().anyMatch(Store::isWritable);
    }

    @Override
    public long getWallMillis(int group) {
        return sets.get(group / groupsPerSet).getWallMillis(group % groupsPerSet);
    }

    @Override
    public List<Integer> listNearGroups(String zone) {
        return IntStream.range(0, sets.size())
                .boxed()
                .flatMap(index ->
                        sets.get(index).listNearGroups(zone).stream().map(group -> index * groupsPerSet + group))
                .toList();
    }

    @Override
    public OptionalInt findZonePriority(String zone) {
        return sets.get(0).findZonePriority(zone);
    }

    @Override
    public String getLocalSlowReason() {
        return sets.stream()
                .map(Store::getLocalSlowReason)
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElse("");
    }

    @Override
    public List<ReplicaStatus> getReplicaStatuses() {
        return sets.stream().flatMap(set -> set.getReplicaStatuses().stream()).toList();
    }

    @Override
    public void sendHeartbeat(Member member, Consumer<MembershipView> callback) {
        sets.get(0).sendHeartbeat(member, callback);
    }

    @Override
    public void setViewListener(Consumer<MembershipView> listener) {
        sets.get(0).setViewListener(listener);
    }

    @Override
    public void close() {
        sets.forEach(Store::close);
    }
}
