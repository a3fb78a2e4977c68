package io.fenceq.store.raft.state;

import static io.fenceq.store.testing.BlockingStore.retryUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.google.common.collect.Streams;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import java.io.File;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DroppedSlotTest {
    private static final int ROW_COUNT = 2_000;
    private static final int KEPT_SLOT = 1;
    private static final int DROPPED_SLOT = 2;

    @Test
    void deletesTheRowsOfADroppedSlotFromTheDatabaseAndFromSharedSegments(@TempDir Path directory) throws Exception {
        try (var replica = new TestReplica(directory, TestReplica.LARGE_BUDGET_BYTES)) {
            var random = new Random(1);
            List<WriteOperation> entry = new ArrayList<>();
            for (int slot : List.of(KEPT_SLOT, DROPPED_SLOT)) {
                var rows = new Mutations.Builder();
                for (int row = 0; row < ROW_COUNT; row++) {
                    byte[] value = new byte[slot == KEPT_SLOT ? 20 : 400];
                    random.nextBytes(value);
                    rows.put(createKey(Store.FIRST_RETAINED_KEY_BYTE, row), value, 1L << 40);
                    rows.put(createKey(1, row), value, Mutations.NEVER_EXPIRES);
                }
                entry.add(new WriteOperation.AcquireLease(slot, 7, 0, "broker", 1));
                entry.add(new WriteOperation.Commit(slot, 7, 1, 1, 0, rows.build()));
            }
            replica.applyEntry(entry);
            replica.flushState();
            long segmentBytes = measureFileBytes(directory, ".segment");

            replica.applyEntry(List.of(
                    Seals.createSeal(DROPPED_SLOT, 1, new ShardLocation(1, 9)), Seals.createDrop(DROPPED_SLOT, 2)));
            replica.flushState();

            retryUntil(() -> replica.getStatistic("swept_rows_total"), count -> count == ROW_COUNT);
            retryUntil(
                    () -> {
                        replica.applyEntry(List.of());
                        replica.flushState();
                        return measureFileBytes(directory, ".segment");
                    },
                    byteCount -> byteCount < segmentBytes / 4);
            replica.restart();
            assertEquals(ReadResult.FENCED, replica.getMachine().read(createGet(DROPPED_SLOT)));
            assertFalse(((ReadResult.Values) replica.getMachine().read(createGet(KEPT_SLOT)))
                    .values()
                    .contains(null));
        }
    }

    /** A third of the rows is too little for the compactions that follow a drained backlog. */
    @Test
    void freesTheLargeValuesOfADroppedSlotFromSharedBlobFiles(@TempDir Path directory) throws Exception {
        try (var replica = new TestReplica(directory, 8 * TestReplica.SMALL_BUDGET_BYTES)) {
            var random = new Random(1);
            int slotCount = 3;
            for (int row = 0; row < ROW_COUNT; row++) {
                List<WriteOperation> entry = new ArrayList<>();
                for (int slot = 0; slot < slotCount; slot++) {
                    byte[] value = new byte[2_000];
                    random.nextBytes(value);
                    var rows = new Mutations.Builder();
                    rows.put(createKey(1, row), value, Mutations.NEVER_EXPIRES);
                    entry.add(new WriteOperation.AcquireLease(slot, 7, 0, "broker", 1));
                    entry.add(new WriteOperation.Commit(slot, 7, 1, row + 1, 0, rows.build()));
                }
                replica.applyEntry(entry);
            }
            replica.flushState();
            long blobBytes = measureFileBytes(directory, ".blob");

            replica.applyEntry(List.of(Seals.createDrop(DROPPED_SLOT, 1)));
            replica.flushState();

            retryUntil(() -> measureFileBytes(directory, ".blob"), byteCount -> byteCount < blobBytes * 3 / 4);
            var get = new ReadOperation.Get(KEPT_SLOT, Long.MAX_VALUE, 0, List.of(createKey(1, 0)));
            assertEquals(
                    2_000,
                    ((ReadResult.Values) replica.getMachine().read(get))
                            .values()
                            .get(0)
                            .length);
        }
    }

    private static ReadOperation createGet(int slot) {
        List<byte[]> keys = IntStream.range(0, ROW_COUNT)
                .boxed()
                .flatMap(row -> Stream.of(createKey(1, row), createKey(Store.FIRST_RETAINED_KEY_BYTE, row)))
                .toList();
        return new ReadOperation.Get(slot, Long.MAX_VALUE, 0, keys);
    }

    private static byte[] createKey(int table, int row) {
        return ByteBuffer.allocate(1 + Integer.BYTES)
                .put((byte) table)
                .putInt(row)
                .array();
    }

    private static long measureFileBytes(Path directory, String suffix) {
        return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile()))
                .filter(file -> file.getName().endsWith(suffix))
                .mapToLong(File::length)
                .sum();
    }
}
