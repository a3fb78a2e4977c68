package io.fenceq.cli.backup;

import io.fenceq.core.common.Context;
import io.fenceq.core.shard.RestoredRows;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.client.RaftStoreClient;
import io.fenceq.store.raft.client.RaftStoreExporter;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Arrays;

/**
 * Raises the epochs, attempts and last queue ID of a replica set above those of any write that it has lost, as a restore
 * does. Every node of the set must hold the recovery lock. After an interruption it can run again.
 */
public final class CounterRaiser implements BackupReader.Visitor {
    private static final String OWNER_NAME = "recovery";

    private final BlockingWriter writer;
    private final int shard;
    private final RestoredRows restoredRows = new RestoredRows(System.currentTimeMillis());
    private final long owner = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    private final Mutations.Builder rows = new Mutations.Builder();
    private long epoch;
    private long lastSequence;
    private boolean hasCatalogRow;

    private CounterRaiser(BlockingWriter writer, int shard) {
        this.writer = writer;
        this.shard = shard;
    }

    public static void raiseCounters(ClusterDescription cluster, TransportSecurity security)
            throws IOException, InterruptedException {
        try (var writer = new BlockingWriter(
                        eventLoop -> RaftStoreClient.connectForRecovery(eventLoop, security, cluster));
                var exporter = new RaftStoreExporter(security, cluster.replicaAddresses())) {
            for (int shard = 0; shard < cluster.layout().getShardCount(); shard++) {
                if (cluster.replicaSet().getSetIndex(shard)
                        == cluster.replicaSet().index()) {
                    new CounterRaiser(writer, shard).raiseShardCounters(exporter);
                }
            }
        }
    }

    private void raiseShardCounters(StoreExporter exporter) throws IOException, InterruptedException {
        LeaseRecord lease = writer.readLease(shard);
        epoch = restoredRows.raiseEpoch(lease.epoch() + 1);
        lastSequence = lease.lastSequence();
        writer.writeOperation(
                new WriteOperation.AcquireLease(shard, owner, lease.epoch(), OWNER_NAME, 0),
                WriteResult.Acquired.class);
        exporter.exportShard(shard, chunk -> BackupReader.readRows(shard, chunk, this));
        // The lost writes may have created the first queue.
        if (shard == Context.CATALOG_SHARD && !hasCatalogRow) commitRows(restoredRows.createEmptyCatalog());
        commitRows(rows.build());
    }

    @Override
    public void visitRow(int rowShard, byte[] key, byte[] value, long expiresAtMillis)
            throws IOException, InterruptedException {
        hasCatalogRow |= RestoredRows.isCatalogRow(key);
        byte[] raisedValue = restoredRows.raiseCounters(key, value);
        if (!Arrays.equals(raisedValue, value)) rows.put(key, raisedValue, expiresAtMillis);
        if (rows.getByteCount() >= StoreExporter.CHUNK_BYTES) commitRows(rows.build());
    }

    private void commitRows(Mutations mutations) throws IOException, InterruptedException {
        writer.writeOperation(
                new WriteOperation.Commit(shard, owner, epoch, ++lastSequence, 0, mutations),
                WriteResult.Committed.class);
    }
}
