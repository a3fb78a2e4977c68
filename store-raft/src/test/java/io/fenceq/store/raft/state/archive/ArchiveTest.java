package io.fenceq.store.raft.state.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.primitives.Longs;
import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.MutationReader;
import io.fenceq.store.Mutations;
import io.fenceq.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the archive and its maintenance on one thread. */
final class ArchiveTest implements Archive.Host, ArchiveMaintenance.Tasks {
    private static final int SHARD = 3;
    private static final int ROWS_PER_BATCH = 2_000;
    private static final long WEEK_MILLIS = Duration.ofDays(7).toMillis();

    @TempDir
    Path directory;

    private Archive archive;
    private byte[] manifest = {};
    private byte[] durableManifest = {};
    private long shardTimeMillis;

    @BeforeEach
    void openArchive() throws IOException {
        archive = new Archive(directory, durableManifest, this);
    }

    @AfterEach
    void closeArchive() throws IOException {
        archive.close();
    }

    @Test
    void readsAboutOnePagePerAbsentKeyWithOneBitOfMemoryPerKey() throws IOException {
        int rowCount = 100 * ROWS_PER_BATCH;
        int budgetBytes = rowCount / Byte.SIZE;
        for (int row = 0; row < rowCount; row += ROWS_PER_BATCH) {
            writeRows(row, ROWS_PER_BATCH, unused -> WEEK_MILLIS, "value");
            runMaintenance(budgetBytes);
            assertTrue(measureReadsPerAbsentKey() <= 1.15, "reads=" + measureReadsPerAbsentKey());
            assertTrue(archive.getStatistics().get("archive_memory_bytes") <= budgetBytes);
        }

        assertTrue(archive.getStatistics().get("archive_segments") < MergePolicy.SEGMENTS_PER_MERGE);
        for (int row = 0; row < rowCount; row += 7) assertEquals("value", readRow(row));
        assertNull(readRow(rowCount));
    }

    @Test
    void dropsShortLivedRowsWithoutRewritingTheLongLivedOnesAmongThem() throws IOException {
        for (int batch = 0; batch < 8; batch++) {
            writeRows(batch * ROWS_PER_BATCH, ROWS_PER_BATCH, row -> row % 100 == 0 ? WEEK_MILLIS : 10_000, "value");
        }
        runMaintenance(1 << 20);
        long fullBytes = archive.getSizeBytes();
        var segments = archive.getView().segmentsByFirstId.values();

        shardTimeMillis = 10_000;
        runMaintenance(1 << 20);

        assertTrue(
                archive.getSizeBytes() < fullBytes / 20, archive.getStatistics().toString());
        assertTrue(segments.containsAll(archive.getView().segmentsByFirstId.values()));
        assertEquals("value", readRow(100));
        assertNull(readRow(101));
    }

    @Test
    void keepsTheLastVersionThroughMergesAndExposesNoOtherAtItsExpiry() throws IOException {
        for (int version = 0; version < 40; version++) {
            shardTimeMillis = version < 36 ? 0 : WEEK_MILLIS - 1; // The last versions are in another lifetime class.
            writeRows(0, 1, row -> WEEK_MILLIS, "version " + version);
            runMaintenance(1 << 20);
            assertEquals("version " + version, readRow(0));
        }
        shardTimeMillis = WEEK_MILLIS;
        assertNull(readRow(0));
    }

    /** The keys have 3 to 12 bytes of three values, so many are equal, prefixes of others, or differ only in late bits. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 5, 13})
    void cursorReturnsLastVersionOfEachKeyInOrder(int segmentCount) throws IOException {
        var random = new Random(segmentCount);
        byte[] keyBytes = {0, 1, (byte) 0xff};
        Map<String, String> expectedRows = new TreeMap<>();
        for (int segment = 0; segment < segmentCount; segment++) {
            Set<String> keys = new TreeSet<>();
            for (int row = random.nextInt(2_000); row >= 0; row--) {
                byte[] key = new byte[1 + random.nextInt(10)];
                key[0] = (byte) Store.FIRST_RETAINED_KEY_BYTE;
                for (int i = 1; i < key.length; i++) key[i] = keyBytes[random.nextInt(keyBytes.length)];
                keys.add(HexFormat.of().formatHex(key));
            }
            var builder = new Mutations.Builder();
            for (String key : keys) {
                expectedRows.put(key, "segment " + segment);
                builder.put(HexFormat.of().parseHex(key), ("segment " + segment).getBytes(UTF_8), WEEK_MILLIS);
            }
            writeMutations(builder.build());
        }

        List<Map.Entry<String, String>> actualRows = new ArrayList<>();
        for (ArchiveCursor rows = archive.getView().openCursor(new byte[0]); rows.hasRow(); rows.moveToNext()) {
            byte[] key = rows.getStoredKey();
            actualRows.add(Map.entry(
                    HexFormat.of().formatHex(key, Archive.SHARD_BYTES, key.length),
                    new String(rows.getValue(), UTF_8)));
        }
        assertEquals(List.copyOf(expectedRows.entrySet()), actualRows);
    }

    @Test
    void scansAPrefixWhoseIndexEntriesFillSeveralPages() throws IOException {
        byte[] prefix = Arrays.copyOf(new byte[] {0, SHARD, ArchivedKeys.SCANNED_TABLE}, Archive.SCAN_PREFIX_BYTES);
        long hash = Archive.hashKey(prefix, prefix.length);
        long[] segmentIds = LongStream.range(0, 2_000).toArray();
        List<Long> foundIds = new ArrayList<>();
        try (var writer = new IndexRunWriter(directory.resolve("run"), segmentIds, RunFilter.NONE, () -> {})) {
            for (long offset = -1; offset <= 1; offset++) {
                for (long id : segmentIds) writer.addEntry(hash + (offset << 40), (int) id);
            }
            IndexRun run = writer.finishRun();
            run.findSegmentIds(hash, foundIds::add);
            run.close();
        }
        assertEquals(Longs.asList(segmentIds), foundIds);
    }

    @Test
    void keepsReplacedFilesForACrashAndForARetainedView() throws IOException {
        for (int row = 0; row < MergePolicy.SEGMENTS_PER_MERGE; row++)
            writeRows(row * 1000, 1000, unused -> WEEK_MILLIS, "value");
        flushManifest();
        runMaintenance(1 << 20);
        assertEquals(1, archive.getStatistics().get("archive_segments"));

        closeArchive();
        openArchive();
        assertEquals(archive.getView().files.size(), directory.toFile().list().length);
        ArchiveView retained = archive.retainView();
        runMaintenance(1 << 20);
        flushManifest();
        runMaintenance(1 << 20);

        int rowCount = 0;
        for (ArchiveCursor rows = retained.openCursor(new byte[0]); rows.hasRow(); rows.moveToNext()) rowCount++;
        assertEquals(1000 * MergePolicy.SEGMENTS_PER_MERGE, rowCount);
        archive.releaseView(retained);
        runMaintenance(1 << 20);
        assertEquals(archive.getView().files.size(), directory.toFile().list().length);
    }

    @Test
    void checkpointHasTheFilesOfAManifestThatChangedWhileItWasSaved(@TempDir Path checkpoint) throws IOException {
        writeRows(0, 1, row -> WEEK_MILLIS, "before");
        archive.saveCheckpoint(checkpoint, () -> {
            writeRows(1, 1, row -> WEEK_MILLIS, "during");
            byte[] savedManifest = manifest;
            shardTimeMillis = WEEK_MILLIS;
            runMaintenance(1 << 20);
            flushManifest();
            runMaintenance(1 << 20);
            durableManifest = savedManifest;
        });
        runMaintenance(1 << 20);
        assertEquals(0, directory.toFile().list().length);

        closeArchive();
        archive = new Archive(checkpoint, durableManifest, this);
        shardTimeMillis = 0;
        assertEquals(List.of("before", "during"), List.of(readRow(0), readRow(1)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.segment", "2.index"})
    void failsInsteadOfReportingARowInACorruptFileAsAbsent(String fileName) throws IOException {
        writeRows(0, 100, row -> WEEK_MILLIS, "v".repeat(200));
        Path file = directory.resolve(fileName);
        Archive.verifyFile(file);
        byte[] content = Files.readAllBytes(file);
        content[100] ^= 1;
        Files.write(file, content);

        assertThrows(IOException.class, () -> readRow(0));
        assertThrows(IOException.class, () -> Archive.verifyFile(file));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.segment", "2.index"})
    void namesAFileWhoseEndIsZeroed(String fileName) throws IOException {
        writeRows(0, 100, row -> WEEK_MILLIS, "v".repeat(200));
        Path file = directory.resolve(fileName);
        byte[] content = Files.readAllBytes(file);
        Arrays.fill(content, content.length - 16, content.length, (byte) 0);
        Files.write(file, content);

        IOException failure = assertThrows(IOException.class, () -> Archive.verifyFile(file));
        assertTrue(failure.getMessage().contains(fileName + " is corrupt"), failure.getMessage());
    }

    @Override
    public void writeManifest(byte[] newManifest) {
        manifest = newManifest;
    }

    @Override
    public void waitForRunningReads() {}

    @Override
    public void runOnWriterThread(ArchiveMaintenance.Job task) {
        assertDoesNotThrow(task::run);
    }

    @Override
    public void checkRunning() {}

    private void flushManifest() throws IOException {
        archive.flushManifest(() -> durableManifest = manifest);
    }

    private void runMaintenance(long budgetBytes) throws IOException {
        var maintenance = new ArchiveMaintenance(archive, this, shard -> shardTimeMillis, budgetBytes);
        for (int jobCount = 0; maintenance.runNextJob(); jobCount++) assertTrue(jobCount < 1000, "the jobs do not end");
    }

    private double measureReadsPerAbsentKey() {
        return IntStream.range(-5_000, 0)
                .mapToObj(ArchiveTest::createStoredKey)
                .mapToLong(key -> archive.getView().runs.stream()
                        .filter(run -> run.filter.mayContain(Archive.hashKey(key, key.length)))
                        .count())
                .average()
                .orElseThrow();
    }

    private void writeRows(int firstRow, int rowCount, IntToLongFunction getExpiry, String value) throws IOException {
        var builder = new Mutations.Builder();
        for (int row = firstRow; row < firstRow + rowCount; row++) {
            byte[] storedKey = createStoredKey(row);
            builder.put(
                    Arrays.copyOfRange(storedKey, Archive.SHARD_BYTES, storedKey.length),
                    value.getBytes(UTF_8),
                    getExpiry.applyAsLong(row));
        }
        writeMutations(builder.build());
    }

    private void writeMutations(Mutations mutations) throws IOException {
        try (var batch = new ArchiveBatch(archive, mutations.getByteCount())) {
            for (MutationReader put = mutations.createReader(); put.readNext(); )
                batch.addRow(SHARD, shardTimeMillis, mutations.getEncoded(), put);
            batch.commitRows();
        }
    }

    private String readRow(int row) throws IOException {
        byte[] value = archive.getView().getValue(createStoredKey(row), shardTimeMillis);
        return value == null ? null : new String(value, UTF_8);
    }

    private static byte[] createStoredKey(int row) {
        return ByteBuffer.allocate(7)
                .putShort((short) SHARD)
                .put((byte) Store.FIRST_RETAINED_KEY_BYTE)
                .putInt(row)
                .array();
    }
}
