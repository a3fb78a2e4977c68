package io.fenceq.store.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.memory.ShardModel;
import io.fenceq.store.raft.client.RaftShardStream;
import io.fenceq.store.raft.client.RaftStoreExporter;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.stream.ImportProgress;
import io.fenceq.store.stream.LogPosition;
import io.fenceq.store.stream.RowPage;
import io.fenceq.store.stream.ShardImporter;
import io.fenceq.store.stream.ShardStream;
import io.fenceq.store.stream.StreamGapException;
import io.fenceq.store.stream.StreamPosition;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.store.testing.RandomOperations;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The shard stream on three real store nodes. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ShardStreamTest {
    private static final int SHARD = 0;
    private static final int TARGET_SHARD = 1;
    private static final long OWNER = 5;

    private final Random random = new Random(Long.getLong("faultSeed", 1));
    private final AtomicBoolean isStopped = new AtomicBoolean();

    @TempDir
    Path directory;

    private static final class CrashException extends IOException {
        private static final long serialVersionUID = 1;
    }

    @Test
    void copyEqualsItsSourceAfterCrashesOfLeadersAndImporters() throws Exception {
        try (var cluster = new StoreCluster(directory, options -> options)) {
            for (String name : StoreCluster.NODE_NAMES) cluster.startProcess(name);
            var admin = new StoreAdmin(TransportSecurity.PLAINTEXT);
            admin.initializeCluster(cluster.getAddresses().get(0), StoreCluster.TIMEOUT);
            try (var store = new BlockingStore(cluster.connect(), cluster.clientLoop)) {
                writeLargeRows(store);
                long writerSeed = random.nextLong();
                FutureTask<LeaseRecord> writer = startThread(() -> writeRandomOperations(store, writerSeed));
                int faultCount = Integer.getInteger("faultCount", 4);
                for (int fault = 0; fault < faultCount; fault++) {
                    int group = store.getGroup(fault % 3 == 2 ? TARGET_SHARD : SHARD);
                    String leader = admin.findLeaderName(cluster.getAddresses(), group, StoreCluster.TIMEOUT);
                    int killDelayMillis = random.nextInt(50);
                    try (ShardStream stream = connectStream(cluster)) {
                        ShardImporter importer = openImporter(stream, store, Integer.MAX_VALUE);
                        runImporter(importer, 1);
                        FutureTask<Boolean> killer = startThread(() -> {
                            Thread.sleep(killDelayMillis);
                            cluster.killProcess(leader);
                            return true;
                        });
                        runImporter(importer, 3);
                        killer.get();
                        ShardImporter crashing = openImporter(stream, store, random.nextInt(3, 6));
                        assertThrows(CrashException.class, () -> runImporter(crashing, Integer.MAX_VALUE));
                    }
                    cluster.startProcess(leader);
                    admin.compareChecksums(cluster.getAddresses(), group, StoreCluster.TIMEOUT);
                }
                try (ShardStream stream = connectStream(cluster)) {
                    ShardImporter importer = openImporter(stream, store, Integer.MAX_VALUE);
                    boolean hasRows = true;
                    while (hasRows) hasRows = importer.copyRows();
                    isStopped.set(true);
                    LeaseRecord frozen = writer.get();
                    assertTrue(frozen.lastSequence() > 50, "too few commits ran beside the copy: " + frozen);
                    assertTrue(importer.markComplete(frozen));
                }
                assertEquals(exportRows(cluster, SHARD), exportRows(cluster, TARGET_SHARD));
            } finally {
                isStopped.set(true);
            }
        }
    }

    /** Shards 0 and 1 are in different groups, and commit in turn. */
    @Test
    void cutHasNoCommitWithoutItsPredecessor() throws Exception {
        try (var cluster = new StoreCluster(directory, options -> options)) {
            cluster.startAndInitialize();
            try (var store = new BlockingStore(cluster.connect(), cluster.clientLoop);
                    ShardStream stream = connectStream(cluster)) {
                List<StreamPosition> positions = new ArrayList<>();
                for (int shard = 0; shard < 2; shard++) {
                    store.write(new WriteOperation.AcquireLease(shard, OWNER, 0, "owner", 1));
                    positions.add(readPosition(stream, shard));
                }
                FutureTask<Boolean> writer = startThread(() -> {
                    for (long sequence = 1; !isStopped.get(); sequence++) {
                        for (int shard = 0; shard < 2; shard++)
                            store.write(new WriteOperation.Commit(shard, OWNER, 1, sequence, 0, Mutations.EMPTY));
                    }
                    return true;
                });
                for (int cutCount = 0;
                        cutCount < 100 || positions.get(1).getLease(1).lastSequence() < 100; ) {
                    Optional<List<LogPosition>> cut = stream.takeCut();
                    if (cut.isEmpty()) continue;
                    cutCount++;
                    for (int shard = 0; shard < 2; shard++) {
                        LogPosition end = cut.orElseThrow().get(store.getGroup(shard));
                        positions.set(shard, stream.readCommitsThrough(positions.get(shard), end, page -> {}));
                    }
                    long difference = positions.get(0).getLease(0).lastSequence()
                            - positions.get(1).getLease(1).lastSequence();
                    assertTrue(difference == 0 || difference == 1, positions::toString);
                }
                isStopped.set(true);
                writer.get();
            } finally {
                isStopped.set(true);
            }
        }
    }

    @Test
    void refusesThePositionOfAnotherLogOrHistory() throws Exception {
        try (var cluster = new StoreCluster(directory, options -> options)) {
            cluster.startAndInitialize();
            try (ShardStream stream = connectStream(cluster)) {
                var position = new StreamPosition(readPosition(stream, 0).log(), Map.of(1, LeaseRecord.INITIAL));
                assertThrows(StreamGapException.class, () -> stream.readCommits(position, ShardStream.END_OF_LOG));
                assertThrows(
                        StreamGapException.class,
                        () -> stream.readRows(stream.getLayout().getLocation(0), new byte[0], 1_000_000));

                // The next leader's log has no such entry of the previous term.
                LogPosition known = position.log();
                var lost = new StreamPosition(
                        new LogPosition(known.logId(), known.term(), 1_000_000), Map.of(0, LeaseRecord.INITIAL));
                cluster.stopNode(new StoreAdmin(TransportSecurity.PLAINTEXT)
                        .findLeaderName(cluster.getAddresses(), 0, StoreCluster.TIMEOUT));
                assertThrows(StreamGapException.class, () -> stream.readCommits(lost, ShardStream.END_OF_LOG));
            }
        }
    }

    @Test
    void connectsAndReadsWhileWritesTimeOut() throws Exception {
        try (var cluster = new StoreCluster(directory, options -> options.setWriteTimeouts(0.7, 10))) {
            cluster.startAndInitialize();
            for (int attempt = 0; attempt < 5; attempt++) {
                try (ShardStream stream = connectStream(cluster)) {
                    assertEquals(LeaseRecord.INITIAL, readPosition(stream, 0).getLease(0));
                }
            }
        }
    }

    private static StreamPosition readPosition(ShardStream stream, int shard) throws Exception {
        RowPage page = stream.readRows(stream.getLayout().getLocation(shard), new byte[0], 0);
        return new StreamPosition(page.log(), Map.of(shard, page.lease()));
    }

    private static ShardStream connectStream(StoreCluster cluster) throws Exception {
        return RaftShardStream.connect(TransportSecurity.PLAINTEXT, cluster.getAddresses(), "test");
    }

    private static void runImporter(ShardImporter importer, int stepCount) throws Exception {
        for (int step = 0; step < stepCount; step++) {
            importer.copyRows();
            importer.applyCommits();
        }
    }

    /** The importer crashes after the store has applied its write number {@code crashWriteCount}. */
    private ShardImporter openImporter(ShardStream stream, BlockingStore store, int crashWriteCount) throws Exception {
        var target = new ShardImporter.Target() {
            private int writeCount;

            @Override
            public WriteResult write(WriteOperation operation) throws IOException {
                WriteResult result = store.write(operation);
                if (++writeCount == crashWriteCount) throw new CrashException();
                return result;
            }

            @Override
            public ReadResult read(ReadOperation operation) {
                return store.read(operation);
            }
        };
        return ShardImporter.open(
                stream, stream.getLayout().getLocation(SHARD), target, TARGET_SHARD, random.nextLong() | 1);
    }

    /** These rows lie between the keys of the random operations, and make the copy take many pages. */
    private void writeLargeRows(BlockingStore store) {
        store.write(new WriteOperation.AcquireLease(SHARD, OWNER, 0, "owner", 1));
        byte[] tables = {1, 0x7e, 0x7f, (byte) 0xc0};
        for (int index = 0; index < 24; index++) {
            byte[] value = new byte[ShardStream.PAGE_BYTES * 3 / 4];
            random.nextBytes(value);
            var mutations = new Mutations.Builder();
            mutations.put(new byte[] {tables[index % tables.length], 0x55, (byte) index, 0x55}, value, 1L << 40);
            store.write(new WriteOperation.Commit(SHARD, OWNER, 1, index + 1, 0, mutations.build()));
        }
    }

    private LeaseRecord writeRandomOperations(BlockingStore store, long seed) {
        var operations = new RandomOperations(seed, 4);
        operations.includeArchivedKeys();
        while (true) {
            LeaseRecord lease = ((WriteResult.Fenced) store.write(WriteOperation.createLeaseProbe(SHARD))).lease();
            if (isStopped.get()) return lease;
            store.write(operations.createWrite(SHARD, lease));
        }
    }

    private static Map<String, String> exportRows(StoreCluster cluster, int shard) throws Exception {
        var model = new ShardModel();
        try (var exporter = new RaftStoreExporter(TransportSecurity.PLAINTEXT, cluster.getAddresses())) {
            exporter.exportShard(shard, rows -> rows.forEach(model));
        }
        model.delete(ImportProgress.createKey());
        return model.describeRows();
    }

    private static <T> FutureTask<T> startThread(Callable<T> work) {
        var task = new FutureTask<>(work);
        new Thread(task).start();
        return task;
    }
}
