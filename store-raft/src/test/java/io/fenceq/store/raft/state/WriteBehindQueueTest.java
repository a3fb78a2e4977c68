package io.fenceq.store.raft.state;

import static io.fenceq.store.Mutations.NEVER_EXPIRES;
import static io.fenceq.store.raft.state.TestReplica.SHARD;
import static io.fenceq.store.raft.state.TestReplica.SMALL_BUDGET_BYTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.raft.consensus.StatePosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WriteBehindQueueTest {
    /** Each row lives for this many entries, which fill about three buffers. */
    private static final int LIVE_ROW_COUNT = 80;

    private final List<List<WriteOperation>> log = new ArrayList<>();

    @TempDir
    Path directory;

    @Test
    void omitsReplacedRowsAndServesNoReadUntilReplayReplacesThem() throws IOException {
        try (TestReplica replica = new TestReplica(directory, SMALL_BUDGET_BYTES)) {
            log.add(List.of(new WriteOperation.AcquireLease(SHARD, 1, 0, "owner", 1)));
            appendEntries(1000);
            replayLog(replica);
            CompletableFuture<Void> flush = replica.getMachine().flushStateLazily();
            int flushedIndex = log.size();
            appendEntries(LIVE_ROW_COUNT / 2);
            replayLog(replica);
            flush.join();
            // Without omissions every row would be written. A pause of this thread can add a few buffers.
            assertTrue(replica.getStatistic("written_rows_total") < 500);

            replica.restart();
            GroupStateMachine machine = replica.getMachine();
            assertTrue(machine.getAppliedIndex() >= flushedIndex);
            assertTrue(machine.getAppliedIndex() < machine.getConsistentIndex());
            while (machine.getAppliedIndex() < machine.getConsistentIndex()) {
                assertNull(machine.read(new ReadOperation.Get(SHARD, 1, 0, List.of(createKey(1)))));
                assertThrows(
                        IllegalStateException.class,
                        () -> machine.computeChecksum().join());
                replica.applyEntry(log.get((int) machine.getAppliedIndex()));
            }
            assertEquals(
                    LIVE_ROW_COUNT, replica.scanRows(Integer.MAX_VALUE).rows().size());
        }
    }

    @Test
    void delaysAnEntryBeforeTheLastBufferIsFull() throws Exception {
        try (var resources = new StorageResources(SMALL_BUDGET_BYTES, 1, directory);
                RowDatabase database = new StateDirectory(directory.resolve("state")).openDatabase(resources)) {
            Executor stalledWriter = task -> {};
            WriteBehindQueue queue = createQueue(database, resources, stalledWriter);
            queue.switchBuffers();
            Thread.sleep(500);
            Mutations.Builder mutations = new Mutations.Builder();
            mutations.put(createKey(1), new byte[resources.getBufferBytes() * 3 / 4], NEVER_EXPIRES);
            queue.appendMutations(SHARD, mutations.build());

            queue.paceEntry();

            Map<String, Long> statistics = new HashMap<>();
            queue.addStatistics(statistics);
            assertFalse(queue.isActiveBufferFull());
            assertTrue(statistics.get("apply_stall_millis_total") > 0);
        }
    }

    @Test
    void reportsALateWriterWhileMostOfTheLastBufferIsFree() throws Exception {
        try (var resources = new StorageResources(SMALL_BUDGET_BYTES, 1, directory);
                RowDatabase database = new StateDirectory(directory.resolve("state")).openDatabase(resources)) {
            Queue<Runnable> writerTasks = new ArrayDeque<>();
            WriteBehindQueue queue = createQueue(database, resources, writerTasks::add);
            queue.switchBuffers();
            while (!writerTasks.isEmpty()) writerTasks.remove().run();

            // The writer thread may take as long as one buffer lasts.
            queue.switchBuffers();
            appendQuarterOfBuffer(queue, resources);
            assertFalse(queue.isWriterBehind());

            queue.switchBuffers();
            appendQuarterOfBuffer(queue, resources);
            assertTrue(queue.isWriterBehind());

            writerTasks.remove().run();
            assertFalse(queue.isWriterBehind());
        }
    }

    private static void appendQuarterOfBuffer(WriteBehindQueue queue, StorageResources resources) {
        Mutations.Builder mutations = new Mutations.Builder();
        mutations.put(createKey(1), new byte[resources.getBufferBytes() / 4], NEVER_EXPIRES);
        queue.appendMutations(SHARD, mutations.build());
        queue.paceEntry();
    }

    private static WriteBehindQueue createQueue(
            RowDatabase database, StorageResources resources, Executor writerThread) {
        return new WriteBehindQueue(
                database,
                resources,
                0,
                () -> StatePosition.ZERO,
                new BackgroundTasks("state"),
                writerThread,
                database.getReads(),
                metadata -> {});
    }

    private void appendEntries(int entryCount) {
        for (int i = 0; i < entryCount; i++) {
            int sequence = log.size();
            Mutations.Builder mutations = new Mutations.Builder();
            mutations.put(createKey(sequence), new byte[1000], NEVER_EXPIRES);
            mutations.delete(createKey(sequence - LIVE_ROW_COUNT));
            log.add(List.of(new WriteOperation.Commit(SHARD, 1, 1, sequence, 0, mutations.build())));
        }
    }

    private void replayLog(TestReplica replica) {
        log.subList((int) replica.getMachine().getAppliedIndex(), log.size()).forEach(replica::applyEntry);
    }

    private static byte[] createKey(int row) {
        return ByteBuffer.allocate(5).put((byte) 1).putInt(row).array();
    }
}
