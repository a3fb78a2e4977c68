package io.fenceq.store.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.memory.InMemoryShardStream;
import io.fenceq.store.memory.InMemoryState;
import io.fenceq.store.memory.ShardModel;
import io.fenceq.store.stream.ImportProgress;
import io.fenceq.store.stream.ImportProgress.Phase;
import io.fenceq.store.stream.ShardImporter;
import io.fenceq.store.stream.StreamGapException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class ShardImporterTest {
    private static final int SHARD = 0;
    private static final int TARGET_SHARD = 7;

    private final InMemoryState targetState = new InMemoryState();
    private final ShardModel targetModel = new ShardModel();
    private final List<WriteOperation> lateWrites = new ArrayList<>();
    private final Map<Long, ShardModel> sourcesBySequence = new HashMap<>();
    private InMemoryShardStream source = new InMemoryShardStream(1, 2, 1);
    private RandomOperations operations = new RandomOperations(1, 2);
    private Random random = new Random(1);
    private double crashRate;
    private long lastOwner;

    private static final class CrashException extends IOException {
        private static final long serialVersionUID = 1;
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seedCount", 100));
    }

    /** Two importers crash and fence each other, and their writes arrive late or twice. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void targetEqualsTheSourceAtItsRecordedPosition(long seed) throws Exception {
        source = new InMemoryShardStream(seed, 2, 1);
        operations = new RandomOperations(seed, 2);
        if (seed % 2 == 0) operations.includeArchivedKeys();
        random = new Random(seed);
        writeToSource(100);
        crashRate = 0.05;
        source.setInterceptor(() -> {
            writeToSource(random.nextInt(4));
            drawCrash();
        });
        @Nullable ShardImporter[] importers = new ShardImporter[2];
        for (int step = 0; step < 200; step++) {
            int index = random.nextInt(10) == 0 ? 1 : 0;
            try {
                ShardImporter importer = importers[index] != null ? importers[index] : openImporter();
                importers[index] = importer;
                boolean hasRows = importer.copyRows();
                if (!hasRows || random.nextBoolean()) importer.applyCommits();
            } catch (IOException e) {
                assertTrue(e instanceof CrashException || e.toString().contains("another process"), e::toString);
                importers[index] = null;
            }
            if (!lateWrites.isEmpty() && random.nextInt(3) == 0)
                applyToTarget(lateWrites.remove(random.nextInt(lateWrites.size())));
            checkCopiedRows();
        }

        crashRate = 0;
        source.setInterceptor(() -> {});
        ShardImporter importer = copyAllRows();
        LeaseRecord frozen = freezeSource();
        assertTrue(importer.markComplete(frozen));
        lateWrites.forEach(this::applyToTarget);
        assertEquals(Phase.COMPLETE, openImporter().getProgress().phase());
        assertEquals(source.getShard(SHARD).describeRows(), describeTargetRows());
        assertEquals(frozen.shardTimeMillis(), targetModel.getLease().shardTimeMillis());
    }

    @Test
    void completesOnlyWhileTheSourceIsFrozenAndWithAHigherEpoch() throws Exception {
        writeToSource(300);
        ShardImporter importer = copyAllRows();
        LeaseRecord frozen = freezeSource();
        assertTrue(importer.markComplete(frozen));
        assertEquals(frozen.epoch() + 1, targetModel.getLease().epoch());

        writeToSource(50);
        assertFalse(importer.markComplete(frozen));
        assertEquals(Phase.FOLLOWING, openImporter().getProgress().phase());
    }

    @Test
    void refusesATargetThatABrokerHasAcquired() throws Exception {
        writeToSource(20);
        copyAllRows();
        applyToTarget(new WriteOperation.AcquireLease(
                TARGET_SHARD, 99, targetModel.getLease().epoch(), "broker-1", 0));
        LeaseRecord lease = targetModel.getLease();
        IOException error = assertThrows(IOException.class, this::openImporter);
        assertEquals("target shard 7 has been used by broker-1", error.getMessage());
        assertEquals(lease, targetModel.getLease());
    }

    @Test
    void refusesTheCopyOfAnotherShardOrStore() throws Exception {
        writeToSource(20);
        copyAllRows();
        assertThrows(
                IOException.class,
                () -> ShardImporter.open(source, source.locateShard(1), new Target(), TARGET_SHARD, ++lastOwner));
        source = new InMemoryShardStream(2, 2, 1);
        writeToSource(50);
        assertThrows(StreamGapException.class, () -> openImporter().applyCommits());
    }

    @Test
    void retainsItsCommitsAndReportsAGapOnceTheyAreGone() throws Exception {
        writeToSource(20);
        copyAllRows();
        writeToSource(100);
        source.truncateLogs(0);
        assertTrue(openImporter().applyCommits());

        source.forgetReaders();
        source.truncateLogs(0);
        assertThrows(StreamGapException.class, () -> openImporter().applyCommits());
    }

    @Test
    void copiesACommitOfTheMaximalSize() throws Exception {
        LeaseRecord lease = freezeSource();
        ShardImporter importer = copyAllRows();
        var mutations = new Mutations.Builder();
        mutations.put(new byte[] {1}, new byte[Store.MAX_REQUEST_BYTES - 7], Mutations.NEVER_EXPIRES);
        source.write(new WriteOperation.Commit(SHARD, lease.owner(), lease.epoch(), 1, 0, mutations.build()));
        assertTrue(importer.markComplete(freezeSource()));
        assertEquals(source.getShard(SHARD).describeRows(), describeTargetRows());
    }

    private void checkCopiedRows() throws IOException {
        ShardModel.Row row = targetModel.rowsByKey.get(ImportProgress.createKey());
        if (row == null) return;
        ImportProgress progress = ImportProgress.decode(row.value());
        ShardModel expectedSource = sourcesBySequence.get(progress.lease().lastSequence());
        assertNotNull(expectedSource);
        Map<String, String> expected = expectedSource.describeRows();
        Map<String, String> actual = describeTargetRows();
        if (progress.phase() == Phase.COPYING) {
            // After the cursor, the target has the rows that its commits have written.
            String cursor = HexFormat.of().formatHex(progress.cursor());
            expected.keySet().removeIf(key -> key.compareTo(cursor) >= 0 && !actual.containsKey(key));
        }
        assertEquals(expected, actual);
    }

    private Map<String, String> describeTargetRows() {
        Map<String, String> rows = targetModel.describeRows();
        rows.remove(HexFormat.of().formatHex(ImportProgress.createKey()));
        return rows;
    }

    private ShardImporter openImporter() throws IOException, InterruptedException {
        return ShardImporter.open(source, source.locateShard(SHARD), new Target(), TARGET_SHARD, ++lastOwner);
    }

    private ShardImporter copyAllRows() throws IOException, InterruptedException {
        ShardImporter importer = openImporter();
        boolean hasRows = true;
        while (hasRows) hasRows = importer.copyRows();
        return importer;
    }

    private LeaseRecord freezeSource() {
        long epoch = source.getShard(SHARD).getLease().epoch();
        return ((WriteResult.Acquired) source.write(new WriteOperation.AcquireLease(SHARD, 5, epoch, "mover", 0)))
                .lease();
    }

    private void writeToSource(int operationCount) {
        for (int i = 0; i < operationCount; i++) {
            int shard = random.nextInt(2);
            source.write(operations.createWrite(shard, source.getShard(shard).getLease()));
            ShardModel state = source.getShard(SHARD);
            sourcesBySequence.computeIfAbsent(state.getLease().lastSequence(), unused -> state.copyShard());
        }
    }

    private void drawCrash() throws CrashException {
        if (random.nextDouble() < crashRate) throw new CrashException();
    }

    /** The in-memory store also checks the contract of the archived keys. */
    private WriteResult applyToTarget(WriteOperation operation) {
        if (operation instanceof WriteOperation.Commit commit)
            assertTrue(commit.mutations().getByteCount() <= Store.MAX_REQUEST_BYTES);
        targetModel.applyOperation(operation);
        return targetState.write(operation);
    }

    private final class Target implements ShardImporter.Target {
        @Override
        public WriteResult write(WriteOperation operation) throws IOException {
            if (random.nextDouble() < crashRate) {
                lateWrites.add(operation);
                throw new CrashException();
            }
            WriteResult result = applyToTarget(operation);
            if (random.nextDouble() < crashRate) lateWrites.add(operation);
            drawCrash();
            return result;
        }

        @Override
        public ReadResult read(ReadOperation operation) {
            ReadResult result = targetState.read(operation);
            assertNotNull(result);
            return result;
        }
    }
}
