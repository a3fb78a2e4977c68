package io.fenceq.store.raft.state;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LogKeys;
import io.fenceq.store.Mutations;
import io.fenceq.store.Store;
import io.fenceq.store.raft.consensus.StatePosition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ExpirySweeperTest {
    private static final int SHARD_COUNT = 20;
    private static final int ROWS_PER_SHARD = 150;
    private static final int MAX_STEP_COUNT = 1000;
    private static final long SHARD_TIME_MILLIS = 100;

    private final Map<Integer, LeaseRecord> leases = new HashMap<>();
    private StorageResources resources;
    private RowDatabase database;

    @TempDir
    Path directory;

    @BeforeEach
    void openDatabase() throws Exception {
        resources = new StorageResources(TestReplica.LARGE_BUDGET_BYTES, 1, directory);
        database = new StateDirectory(directory).openDatabase(resources);
    }

    @AfterEach
    void closeDatabase() {
        database.close();
        resources.close();
    }

    @Test
    void keepsFastPaceAcrossSmallShardsAndThenIdles() throws Exception {
        for (int shard = 0; shard < SHARD_COUNT; shard++) writeRows(shard, ROWS_PER_SHARD, SHARD_TIME_MILLIS);
        ExpirySweeper sweeper = createSweeper(Runnable::run);

        for (int stepCount = 0; sweeper.sweepRows(); stepCount++) {
            assertTrue(stepCount < MAX_STEP_COUNT, "the sweeper does not become idle");
        }
        assertEquals(SHARD_COUNT * ROWS_PER_SHARD, sweeper.getDeletedCount());
    }

    @Test
    void readsARangeAgainOnlyOnceOneOfItsRowsCanHaveExpired() throws Exception {
        writeRows(0, 3, 2 * SHARD_TIME_MILLIS);
        ExpirySweeper sweeper = createSweeper(Runnable::run);
        sweeper.sweepRows();
        int rangeId = SweptRange.UNSCANNED.getId(0);
        assertFalse(database.getExpiryBounds().mayHaveExpiredRows(rangeId, 2 * SHARD_TIME_MILLIS - 1));

        writeRows(0, 1, SHARD_TIME_MILLIS);
        sweeper.sweepRows();
        assertEquals(1, sweeper.getDeletedCount());
        assertFalse(database.getExpiryBounds().mayHaveExpiredRows(rangeId, 2 * SHARD_TIME_MILLIS - 1));

        leases.put(0, new LeaseRecord(1, 1, 1, "owner", 1, 2, 2 * SHARD_TIME_MILLIS));
        sweeper.onMetadataWritten(new Metadata(2, 2, StatePosition.ZERO, leases));
        sweeper.sweepRows();
        assertEquals(3, sweeper.getDeletedCount());
    }

    @Test
    void deletesRowsThatWereWrittenBeforeTheDatabaseWasOpened() throws Exception {
        writeRows(0, 3, SHARD_TIME_MILLIS);
        database.flushMemtables();
        database.close();
        database = new StateDirectory(directory).openDatabase(resources);
        ExpirySweeper sweeper = createSweeper(Runnable::run);

        sweeper.sweepRows();
        assertEquals(3, sweeper.getDeletedCount());
    }

    @Test
    void keepsRowThatIsReplacedBetweenScanAndDelete() throws Exception {
        writeRows(0, 2, SHARD_TIME_MILLIS);
        ExpirySweeper sweeper = createSweeper(deleteTask -> {
            assertDoesNotThrow(() -> writeRows(0, 1, Mutations.NEVER_EXPIRES));
            deleteTask.run();
        });

        sweeper.sweepRows();
        assertNotNull(database.getStoredValue(RowFormat.encodeKey(0, createKey(0))));
        assertNull(database.getStoredValue(RowFormat.encodeKey(0, createKey(1))));
    }

    @Test
    void excludesWaitForWriterThreadFromItsDelay() throws Exception {
        writeRows(0, ROWS_PER_SHARD, SHARD_TIME_MILLIS);
        Duration writerDelay = Duration.ofMillis(200);
        ExpirySweeper sweeper = createSweeper(deleteTask -> {
            Uninterruptibles.sleepUninterruptibly(writerDelay);
            deleteTask.run();
        });

        Stopwatch stopwatch = Stopwatch.createStarted();
        Duration delay = sweeper.runStep();
        assertTrue(delay.plus(writerDelay).compareTo(stopwatch.elapsed()) <= 0, "delay=" + delay);
    }

    /** The growing rows are another log, or a backlog in an earlier table. */
    @ParameterizedTest
    @ValueSource(bytes = {LogKeys.TABLE, 3})
    void deletesTheExpiredRowsOfALogBehindRowsThatGrowFasterThanItsCursorAdvances(byte table) throws Exception {
        int stepRowCount = 500;
        writeRows(0, stepRowCount, SHARD_TIME_MILLIS, row -> createLogKey(LogKeys.TABLE, 2, row));
        ExpirySweeper sweeper = createSweeper(Runnable::run);

        for (int step = 0; step < 10; step++) {
            int firstRow = step * stepRowCount;
            writeRows(0, stepRowCount, 2 * SHARD_TIME_MILLIS, row -> createLogKey(table, 1, firstRow + row));
            sweeper.sweepRows();
        }
        assertEquals(stepRowCount, sweeper.getDeletedCount());
    }

    private static byte[] createLogKey(byte table, long logId, int row) {
        return Bytes.concat(new byte[] {table}, Longs.toByteArray(logId), Longs.toByteArray(row));
    }

    private ExpirySweeper createSweeper(Executor writerThread) {
        ExpirySweeper sweeper = new ExpirySweeper(database, new BackgroundTasks("state"), writerThread);
        sweeper.onMetadataWritten(new Metadata(1, 1, StatePosition.ZERO, leases));
        return sweeper;
    }

    private void writeRows(int shard, int rowCount, long expiresAtMillis) throws Exception {
        writeRows(shard, rowCount, expiresAtMillis, ExpirySweeperTest::createKey);
    }

    private void writeRows(int shard, int rowCount, long expiresAtMillis, IntFunction<byte[]> createKey)
            throws Exception {
        Mutations.Builder mutations = new Mutations.Builder();
        MutationBuffer buffer = new MutationBuffer(1 << 16);
        for (int row = 0; row < rowCount; row++) {
            mutations.put(createKey.apply(row), new byte[1], expiresAtMillis);
        }
        buffer.appendMutations(shard, mutations.build());
        buffer.indexMutations();
        leases.put(shard, new LeaseRecord(1, 1, 1, "owner", 1, 1, SHARD_TIME_MILLIS));
        new NetEffectWriter(database)
                .writeRange(
                        buffer, 0, rowCount, List.of(buffer), rowCount, new Metadata(1, 1, StatePosition.ZERO, leases));
    }

    private static byte[] createKey(int row) {
        return new byte[] {(byte) Store.FIRST_UNSCANNED_KEY_BYTE, (byte) row};
    }
}
