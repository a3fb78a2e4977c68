package io.fenceq.cli.backup;

import io.fenceq.core.common.Context;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.Mutations;
import io.fenceq.store.Store;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.WriteOperation;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Writes a backup into an empty {@link Store} of any kind. Until the end, each shard has a format row that stops brokers. */
public final class BackupRestorer implements BackupReader.Visitor {
    public interface StoreConnector {
        /** {@code shardCount} applies if connecting creates the cluster, or finds a database with one unused shard. */
        CompletableFuture<Store> connectStore(EventLoop eventLoop, int shardCount);
    }

    private final ShardTenures tenures;
    private final long historyId = DataLossWriter.createRandomId();
    private final long[] shardTimesMillis;
    private final Map<Integer, Mutations.Builder> rowsByShard = new HashMap<>();
    private int pendingBytes;
    private long epoch;
    private boolean hasCatalogRow;

    private BackupRestorer(ShardTenures tenures) {
        this.tenures = tenures;
        shardTimesMillis = new long[tenures.getShardCount()];
    }

    /**
     * Marks the store first, so that brokers do not take it for a new cluster after a failure. Verifies {@code backup}
     * before it writes a row; until then, a failed restore can be repeated. Returns a description of what it has restored.
     */
    public static String restoreBackup(Backup backup, StoreConnector connector)
            throws IOException, InterruptedException {
        int shardCount = selectShardCount(backup);
        try (var writer = new BlockingWriter(eventLoop -> connector.connectStore(eventLoop, shardCount))) {
            var tenures = new ShardTenures(writer);
            tenures.markEmptyStore();
            return new BackupRestorer(tenures).restoreRows(backup);
        }
    }

    private static int selectShardCount(Backup backup) {
        try {
            return backup.readShardCount();
        } catch (IOException reportedAfterMarking) {
            // One marked shard stops brokers, and the repeated restore adds the others.
            return 1;
        }
    }

    private String restoreRows(Backup backup) throws IOException, InterruptedException {
        Backup.Description description = backup.verifyContent();
        if (description.createdAt().toEpochMilli() > System.currentTimeMillis()) {
            throw new IOException("the backup is of " + description.createdAt()
                    + ", which is in the future; correct this machine's clock");
        }
        if (description.shardCount() != tenures.getShardCount()) {
            throw new IOException("the backup has " + description.shardCount() + " shards, but the store has "
                    + tenures.getShardCount() + "; restore into a new store");
        }
        epoch = DataLossWriter.deriveEpochAbove(description.maxEpoch());
        backup.readRows(this);
        commitRows();
        tenures.finishShards(IntStream.range(0, tenures.getShardCount())
                .mapToObj(this::createFinalCommit)
                .toList());
        return description.text();
    }

    @Override
    public void visitRow(int shard, byte[] key, byte[] value, long expiresAtMillis)
            throws IOException, InterruptedException {
        hasCatalogRow |= key[0] == RowKeys.CATALOG;
        byte[] restoredValue = RestoredRows.convertValue(key, value);
        if (restoredValue != null) addMutation(shard, rows -> rows.put(key, restoredValue, expiresAtMillis));
    }

    @Override
    public void deleteRow(int shard, byte[] key) throws IOException, InterruptedException {
        addMutation(shard, rows -> rows.delete(key));
    }

    @Override
    public void finishShard(int shard, long backupEpoch, long shardTimeMillis)
            throws IOException, InterruptedException {
        // A cluster that never had a queue lacks the row that starts the replay.
        if (shard == Context.CATALOG_SHARD && !hasCatalogRow)
            visitRow(shard, RowKeys.forTable(RowKeys.CATALOG), new byte[0], Mutations.NEVER_EXPIRES);
        byte[] marker = new DataLossMarker(epoch, historyId).encode();
        addMutation(shard, rows -> rows.put(DataLossMarker.createKey(), marker, Mutations.NEVER_EXPIRES));
        shardTimesMillis[shard] = shardTimeMillis;
    }

    private void addMutation(int shard, Consumer<Mutations.Builder> addition) throws IOException, InterruptedException {
        Mutations.Builder rows = rowsByShard.computeIfAbsent(shard, unused -> new Mutations.Builder());
        int previousBytes = rows.getByteCount();
        addition.accept(rows);
        pendingBytes += rows.getByteCount() - previousBytes;
        if (pendingBytes >= StoreExporter.CHUNK_BYTES) commitRows();
    }

    private void commitRows() throws IOException, InterruptedException {
        List<WriteOperation> commits = new ArrayList<>();
        rowsByShard.forEach((shard, rows) -> commits.add(tenures.createCommit(shard, 0, rows.build())));
        tenures.applyOperations(commits);
        rowsByShard.clear();
        pendingBytes = 0;
    }

    private WriteOperation createFinalCommit(int shard) {
        return tenures.createCommit(shard, epoch, shardTimesMillis[shard], RestoredRows.createFinishedFormatRow());
    }
}
