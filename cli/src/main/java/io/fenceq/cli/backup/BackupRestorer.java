package io.fenceq.cli.backup;

import io.fenceq.core.common.Context;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Writes a backup into an empty {@link Store} of any kind, as the owner of all its shards. No broker has that owner's ID,
 * so each takes its shards over as after a crash. Until the end, each shard has a marker that stops brokers.
 */
public final class BackupRestorer implements BackupReader.Visitor {
    private static final String OWNER_NAME = "restore";

    public interface StoreConnector {
        /** {@code shardCount} applies if connecting creates the cluster, or finds a database with one unused shard. */
        CompletableFuture<Store> connectStore(EventLoop eventLoop, int shardCount);
    }

    private final BlockingWriter writer;
    private final long owner = DataLossWriter.createRandomId();
    private final long historyId = DataLossWriter.createRandomId();
    private final long[] tenureEpochs;
    private final long[] lastSequences;
    private final long[] shardTimesMillis;
    private final Map<Integer, Mutations.Builder> rowsByShard = new HashMap<>();
    private int pendingBytes;
    private long epoch;
    private boolean hasCatalogRow;

    private BackupRestorer(BlockingWriter writer) {
        this.writer = writer;
        tenureEpochs = new long[writer.getLayout().getShardCount()];
        lastSequences = new long[tenureEpochs.length];
        shardTimesMillis = new long[tenureEpochs.length];
    }

    /**
     * Marks the store first, so that brokers do not take it for a new cluster after a failure. Verifies {@code backup}
     * before it writes a row; until then, a failed restore can be repeated. Returns a description of what it has restored.
     */
    public static String restoreBackup(Backup backup, StoreConnector connector)
            throws IOException, InterruptedException {
        int shardCount = selectShardCount(backup);
        try (var writer = new BlockingWriter(eventLoop -> connector.connectStore(eventLoop, shardCount))) {
            var restorer = new BackupRestorer(writer);
            restorer.markShards();
            return restorer.restoreRows(backup);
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

    private void markShards() throws IOException, InterruptedException {
        List<LeaseRecord> leases = readLeasesOfEmptyStore();
        List<WriteOperation> acquisitions = new ArrayList<>();
        List<WriteOperation> markers = new ArrayList<>();
        for (int shard = 0; shard < leases.size(); shard++) {
            acquisitions.add(new WriteOperation.AcquireLease(
                    shard, owner, leases.get(shard).epoch(), OWNER_NAME, 0));
            tenureEpochs[shard] = leases.get(shard).epoch() + 1;
            // The store ignores this commit in a shard that already has the marker.
            markers.add(createCommit(shard, RestoredRows.createStartMarker()));
        }
        List<WriteResult> results = applyOperations(acquisitions);
        for (int shard = 0; shard < leases.size(); shard++) {
            long lastSequence =
                    ((WriteResult.Acquired) results.get(shard)).lease().lastSequence();
            if (lastSequence != leases.get(shard).lastSequence()) throw createConflictError(results.get(shard));
        }
        applyOperations(markers);
    }

    /** Throws, and changes nothing, unless each shard is unused or holds only the marker of an earlier restore. */
    private List<LeaseRecord> readLeasesOfEmptyStore() throws IOException, InterruptedException {
        List<WriteOperation> probes = IntStream.range(0, lastSequences.length)
                .mapToObj(WriteOperation::createLeaseProbe)
                .toList();
        List<LeaseRecord> leases = writer.writeOperations(probes).stream()
                .map(result -> ((WriteResult.Fenced) result).lease())
                .toList();
        List<ReadOperation> markerReads = new ArrayList<>();
        for (int shard = 0; shard < leases.size(); shard++) {
            LeaseRecord lease = leases.get(shard);
            if (lease.lastSequence() == 1) {
                markerReads.add(
                        new ReadOperation.Get(shard, lease.tenureEpoch(), 1, List.of(RestoredRows.createMarkerKey())));
            } else if (lease.lastSequence() > 1
                    || (lease.tenureEpoch() > 0 && !lease.ownerName().equals(OWNER_NAME))) {
                throw createNotEmptyError();
            }
        }
        for (ReadResult result : writer.readOperations(markerReads)) {
            if (!(result instanceof ReadResult.Values row
                    && RestoredRows.isStartMarker(row.values().get(0)))) throw createNotEmptyError();
        }
        return leases;
    }

    private String restoreRows(Backup backup) throws IOException, InterruptedException {
        Backup.Description description = backup.verifyContent();
        if (description.createdAt().toEpochMilli() > System.currentTimeMillis()) {
            throw new IOException("the backup is of " + description.createdAt()
                    + ", which is in the future; correct this machine's clock");
        }
        if (description.shardCount() != lastSequences.length) {
            throw new IOException("the backup has " + description.shardCount() + " shards, but the store has "
                    + lastSequences.length + "; restore into a new store");
        }
        epoch = DataLossWriter.deriveEpochAbove(description.maxEpoch());
        backup.readRows(this);
        commitRows();
        // A starting broker reads only the marker of shard 0.
        applyOperations(IntStream.range(1, lastSequences.length)
                .mapToObj(this::createFinalCommit)
                .toList());
        applyOperations(List.of(createFinalCommit(0)));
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
        rowsByShard.forEach((shard, rows) -> commits.add(createCommit(shard, rows.build())));
        applyOperations(commits);
        rowsByShard.clear();
        pendingBytes = 0;
    }

    private WriteOperation createFinalCommit(int shard) {
        return new WriteOperation.Commit(
                shard, owner, epoch, ++lastSequences[shard], shardTimesMillis[shard], RestoredRows.createEndMarker());
    }

    private WriteOperation createCommit(int shard, Mutations mutations) {
        return new WriteOperation.Commit(shard, owner, tenureEpochs[shard], ++lastSequences[shard], 0, mutations);
    }

    private List<WriteResult> applyOperations(List<WriteOperation> operations)
            throws IOException, InterruptedException {
        List<WriteResult> results = writer.writeOperations(operations);
        for (WriteResult result : results) {
            if (!(result instanceof WriteResult.Acquired || result instanceof WriteResult.Committed))
                throw createConflictError(result);
        }
        return results;
    }

    private static IOException createNotEmptyError() {
        return new IOException("the store is not empty; restore into a new store that no broker has connected to");
    }

    private static IOException createConflictError(WriteResult result) {
        return new IOException("a broker or another restore has used the store (" + result
                + "); stop it, and restore into a new store");
    }
}
