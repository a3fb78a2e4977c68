package io.fenceq.cli.backup;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.memory.InMemoryCluster;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class DataLossWriterTest {
    /** More than one page. */
    private static final int QUEUE_COUNT = 1_100;

    /** The clock must pass the epoch of the previous marker, and those that the repeat acquires. */
    private static final long REPEAT_DELAY_MILLIS = 10;

    private final InMemoryCluster cluster = new InMemoryCluster(2);

    @Test
    void givesAllShardsOneNewHistoryId() throws Exception {
        DataLossWriter.restoreInPlace(this::connectStore, () -> {});
        long firstId = readHistoryId(0);
        assertEquals(firstId, readHistoryId(1));

        Thread.sleep(REPEAT_DELAY_MILLIS);
        restoreShard(1);

        assertEquals(firstId, readHistoryId(0));
        assertNotEquals(firstId, readHistoryId(1));
    }

    @Test
    void remembersWhichQueuesRanIfARestoreInPlaceIsRepeated() throws Exception {
        var rows = new Mutations.Builder();
        for (int queueId = 1; queueId <= QUEUE_COUNT; queueId++) {
            var queue = QueueDescriptor.newBuilder();
            queue.getSettingsBuilder().setPaused(queueId == 1);
            rows.put(createDescriptorKey(queueId), queue.build().toByteArray(), Mutations.NEVER_EXPIRES);
        }
        try (var writer = new BlockingWriter(this::connectStore)) {
            writer.writeOperations(List.of(
                    new WriteOperation.AcquireLease(1, 7, 0, "broker", 0),
                    new WriteOperation.Commit(1, 7, 1, 1, 0, rows.build())));
        }
        assertFalse(isMarkedAndUnused());

        DataLossWriter.restoreInPlace(this::connectStore, () -> {});
        Thread.sleep(REPEAT_DELAY_MILLIS);
        DataLossWriter.restoreInPlace(this::connectStore, () -> {});

        assertTrue(isMarkedAndUnused());
        assertTrue(CatalogRecord.parseFrom(readRow(0, RowKeys.forTable(RowKeys.CATALOG)))
                .getIsRestored());
        for (int queueId : List.of(1, 2, QUEUE_COUNT)) {
            QueueDescriptor queue = QueueDescriptor.parseFrom(readRow(1, createDescriptorKey(queueId)));
            assertTrue(queue.getSettings().getPaused() && queue.getAwaitsReplay());
            assertEquals(queueId == 1, queue.getWasPausedInBackup());
        }
    }

    @Test
    void pausesTheQueuesOfAnIntactShardWithoutMarkingIt() throws Exception {
        var rows = new Mutations.Builder();
        rows.put(createDescriptorKey(1), new byte[0], Mutations.NEVER_EXPIRES);
        try (var writer = new BlockingWriter(this::connectStore)) {
            writer.writeOperations(List.of(
                    new WriteOperation.AcquireLease(0, 7, 0, "broker", 0),
                    new WriteOperation.Commit(0, 7, 1, 1, 0, rows.build())));

            restoreShard(1);

            assertFalse(DataLossWriter.isMarkedAndUnused(writer, shard -> shard == 0));
        }
        assertTrue(QueueDescriptor.parseFrom(readRow(0, createDescriptorKey(1))).getAwaitsReplay());
        assertTrue(CatalogRecord.parseFrom(readRow(0, RowKeys.forTable(RowKeys.CATALOG)))
                .getIsRestored());
    }

    @Test
    void reportsNoRecoveryIfAMarkedShardHasARunningQueue() throws Exception {
        var rows = new Mutations.Builder();
        rows.put(createDescriptorKey(1), new byte[0], Mutations.NEVER_EXPIRES);
        try (var writer = new BlockingWriter(this::connectStore)) {
            writer.writeOperations(List.of(
                    new WriteOperation.AcquireLease(1, 7, 0, "broker", 0),
                    new WriteOperation.Commit(1, 7, 1, 1, 0, rows.build())));
            writer.writeOperations(requireNonNull(
                            DataLossWriter.readHistories(writer, shard -> true).get(1))
                    .createMarkerOperations(1, writer.readLease(1), 8, 1_000));

            assertFalse(DataLossWriter.isMarkedAndUnused(writer, shard -> shard == 1));
            restoreShard(1);
            assertTrue(DataLossWriter.isMarkedAndUnused(writer, shard -> shard == 1));
        }
    }

    /** The first command stalls after its first check of the lock, until a second one has finished and a broker serves again. */
    @Test
    void stalledRecoveryChangesNothingAfterAnotherHasFinished() throws Exception {
        var isLocked = new AtomicBoolean(true);
        DataLossWriter.LockCheck stallingCheck = () -> {
            if (!isLocked.getAndSet(false)) throw new IOException("unlocked");
            DataLossWriter.restoreInPlace(this::connectStore, () -> {});
            try (var writer = new BlockingWriter(this::connectStore)) {
                for (int shard : List.of(0, 1))
                    writer.writeOperations(List.of(new WriteOperation.AcquireLease(
                            shard, 7, writer.readLease(shard).epoch(), "broker", 0)));
            }
            Thread.sleep(REPEAT_DELAY_MILLIS);
        };

        var failure =
                assertThrows(IOException.class, () -> DataLossWriter.restoreInPlace(this::connectStore, stallingCheck));

        assertEquals("unlocked", failure.getMessage());
        try (var writer = new BlockingWriter(this::connectStore)) {
            for (int shard : List.of(0, 1))
                assertEquals(7, writer.readLease(shard).owner());
        }
    }

    private void restoreShard(int affectedShard) throws Exception {
        try (var writer = new BlockingWriter(this::connectStore)) {
            DataLossWriter.restoreInPlace(
                    writer, shard -> shard == affectedShard, shard -> true, DataLossWriter.createRandomId(), () -> {});
        }
    }

    private boolean isMarkedAndUnused() throws Exception {
        try (var writer = new BlockingWriter(this::connectStore)) {
            return DataLossWriter.isMarkedAndUnused(writer, shard -> true);
        }
    }

    private static byte[] createDescriptorKey(long queueId) {
        return RowKeys.forPartition(queueId, RowKeys.DESCRIPTOR_SUFFIX);
    }

    private long readHistoryId(int shard) throws Exception {
        return DataLossMarker.decode(ByteBuffer.wrap(readRow(shard, DataLossMarker.createKey())))
                .historyId();
    }

    private byte[] readRow(int shard, byte[] key) throws Exception {
        try (var writer = new BlockingWriter(this::connectStore)) {
            LeaseRecord lease = writer.readLease(shard);
            var read = new ReadOperation.Get(shard, lease.tenureEpoch(), lease.lastSequence(), List.of(key));
            return requireNonNull(
                    ((ReadResult.Values) writer.readOperations(List.of(read)).get(0))
                            .values()
                            .get(0));
        }
    }

    private CompletableFuture<Store> connectStore(EventLoop eventLoop) {
        return CompletableFuture.completedFuture(cluster.connect(eventLoop));
    }
}
