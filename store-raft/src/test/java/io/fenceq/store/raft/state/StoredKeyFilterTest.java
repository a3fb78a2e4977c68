package io.fenceq.store.raft.state;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.Mutations;
import io.fenceq.store.raft.consensus.StatePosition;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StoredKeyFilterTest {
    private static final int SHARD = 7;
    private static final int QUEUE_COUNT = 1000;

    @Test
    void passesTheRangesWithRowsFromBeforeAndAfterItsBuildAndFewOthers(@TempDir Path directory) throws Exception {
        try (var resources = new StorageResources(TestReplica.LARGE_BUDGET_BYTES, 1, directory);
                var database = new StateDirectory(directory).openDatabase(resources)) {
            StoredKeyFilter filter = database.getKeyFilter(RowFamily.SCANNED);
            writeQueues(database, 0);
            filter.rebuildIfUseful(new BackgroundTasks("state"), Runnable::run, database.getReads());
            writeQueues(database, QUEUE_COUNT);

            assertTrue(IntStream.range(0, 2 * QUEUE_COUNT).allMatch(queue -> mayContainQueues(filter, queue, queue)));
            assertTrue(mayContainQueues(filter, 2 * QUEUE_COUNT, 2 * QUEUE_COUNT + 1));
            long falsePositiveCount = IntStream.range(2 * QUEUE_COUNT, 3 * QUEUE_COUNT)
                    .filter(queue -> mayContainQueues(filter, queue, queue))
                    .count();
            assertTrue(falsePositiveCount < QUEUE_COUNT / 10, "falsePositiveCount=" + falsePositiveCount);
        }
    }

    private static boolean mayContainQueues(StoredKeyFilter filter, int firstQueue, int lastQueue) {
        return filter.mayContainRange(
                RowFormat.encodeKey(SHARD, createKey(firstQueue, 0)),
                RowFormat.encodeKey(SHARD, createKey(lastQueue, Long.MAX_VALUE)));
    }

    private static void writeQueues(RowDatabase database, int firstQueue) throws Exception {
        var mutations = new Mutations.Builder();
        for (int row = 0; row < 2 * QUEUE_COUNT; row++)
            mutations.put(createKey(firstQueue + row / 2, row), new byte[1], Mutations.NEVER_EXPIRES);
        var buffer = new MutationBuffer(1 << 20);
        buffer.appendMutations(SHARD, mutations.build());
        buffer.indexMutations();
        int count = buffer.getMutationCount();
        new NetEffectWriter(database)
                .writeRange(buffer, 0, count, List.of(buffer), count, new Metadata(1, 1, StatePosition.ZERO, Map.of()));
    }

    private static byte[] createKey(long queue, long task) {
        return ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put((byte) 3)
                .putLong(queue)
                .putLong(task)
                .array();
    }
}
