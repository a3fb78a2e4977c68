package io.fenceq.cli.backup;

import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Seals;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Ends a store for good, while its brokers may be running. It takes each shard from its owner, and marks its format row. An owner
 * reads that row before it changes anything, and stops.
 */
final class SourceSeal {
    private static final String OWNER_NAME = "(switchover)";

    private final BlockingWriter writer;

    /** The last known epoch of each shard that is not sealed yet. */
    private final SortedMap<Integer, Long> epochsByShard = new TreeMap<>();

    private final Map<Integer, Long> sealSequencesByShard = new HashMap<>();

    SourceSeal(BlockingWriter writer) {
        this.writer = writer;
        for (int shard = 0; shard < writer.getLayout().getShardCount(); shard++) epochsByShard.put(shard, 0L);
    }

    /** Returns once every shard is sealed. It can be repeated in another process. */
    void sealShards() throws IOException, InterruptedException {
        while (!epochsByShard.isEmpty()) commitSeals(acquireShards());
    }

    /** Returns whether a cut with these leases has every seal, and so everything that the store has ever confirmed. */
    boolean isIncludedIn(Map<Integer, LeaseRecord> leasesByShard) {
        return epochsByShard.isEmpty()
                && sealSequencesByShard.entrySet().stream()
                        .allMatch(seal -> leasesByShard
                                        .getOrDefault(seal.getKey(), LeaseRecord.INITIAL)
                                        .lastSequence()
                                >= seal.getValue());
    }

    private SortedMap<Integer, LeaseRecord> acquireShards() throws IOException, InterruptedException {
        long owner = DataLossWriter.createRandomId();
        List<WriteOperation> acquisitions = new ArrayList<>();
        epochsByShard.forEach((shard, epoch) ->
                acquisitions.add(new WriteOperation.AcquireLease(shard, owner, epoch, OWNER_NAME, 0)));
        List<WriteResult> results = writer.writeOperations(acquisitions);
        SortedMap<Integer, LeaseRecord> leasesByShard = new TreeMap<>();
        for (int index = 0; index < results.size(); index++) {
            int shard = acquisitions.get(index).shard();
            if (results.get(index) instanceof WriteResult.Acquired acquired) leasesByShard.put(shard, acquired.lease());
            else recordConflict(shard, ((WriteResult.Fenced) results.get(index)).lease());
        }
        return leasesByShard;
    }

    private void recordConflict(int shard, LeaseRecord lease) throws IOException {
        if (Seals.isSealed(lease))
            throw new IOException(
                    "shard " + shard + " has just moved; finish `store replica-sets`, and repeat this command");
        epochsByShard.put(shard, lease.epoch());
    }

    /** Leaves out the shards that brokers have taken back. */
    private void commitSeals(SortedMap<Integer, LeaseRecord> leasesByShard) throws IOException, InterruptedException {
        List<Map.Entry<Integer, LeaseRecord>> leases = List.copyOf(leasesByShard.entrySet());
        List<ReadResult> rows = writer.readOperations(leases.stream()
                .map(lease -> ShardTenures.createFormatRead(
                        lease.getKey(),
                        lease.getValue().tenureEpoch(),
                        lease.getValue().lastSequence()))
                .toList());
        List<WriteOperation.Commit> seals = new ArrayList<>();
        for (int index = 0; index < rows.size(); index++) {
            if (!(rows.get(index) instanceof ReadResult.Values row)) continue;
            FormatRecord format = ShardTenures.parseFormat(row).orElse(RestoredRows.NEW_FORMAT);
            var mutations = new Mutations.Builder();
            RestoredRows.putFormat(
                    mutations,
                    format.getIsSealed()
                            ? format
                            : format.toBuilder()
                                    .setIsSealed(true)
                                    .setSealedAtMillis(System.currentTimeMillis())
                                    .build());
            LeaseRecord lease = leases.get(index).getValue();
            seals.add(new WriteOperation.Commit(
                    leases.get(index).getKey(),
                    lease.owner(),
                    lease.epoch(),
                    lease.lastSequence() + 1,
                    0,
                    mutations.build()));
        }
        List<WriteResult> results = writer.writeOperations(List.copyOf(seals));
        for (int index = 0; index < results.size(); index++) {
            if (!(results.get(index) instanceof WriteResult.Committed)) continue;
            sealSequencesByShard.put(seals.get(index).shard(), seals.get(index).sequence());
            epochsByShard.remove(seals.get(index).shard());
        }
    }
}
