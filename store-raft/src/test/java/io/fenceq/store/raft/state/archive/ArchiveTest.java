package io.fenceq.store.raft.state.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.io.Resources;
import com.google.common.primitives.Longs;
import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.MutationReader;
import io.fenceq.store.Mutations;
import io.fenceq.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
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

    /** The positions of the segments overlap, and some keys end before their position does. */
    @Test
    void scanOfAPrefixReturnsLastVersionOfEachKeyInItsRange() throws IOException {
        var random = new Random(1);
        NavigableMap<byte[], String> expectedRows = new TreeMap<>(Arrays::compareUnsigned);
        for (int segment = 0; segment < 100; segment++) {
            Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
            int firstPosition = random.nextInt(240);
            for (int row = 0; row < 10; row++) {
                byte[] key = createScannedKey(random.nextInt(3), firstPosition + random.nextInt(16));
                keys.add(Arrays.copyOf(key, key.length + 4 * random.nextInt(3)));
            }
            for (byte[] key : keys) expectedRows.put(key, "segment " + segment);
            writeStoredKeys(keys, "segment " + segment);
        }

        for (int scan = 0; scan < 50; scan++) {
            int fromPosition = random.nextInt(255);
            byte[] fromKey = createScannedKey(1, fromPosition);
            byte[] toKey = createScannedKey(1, random.nextInt(fromPosition + 1, 256));
            assertEquals(
                    List.copyOf(expectedRows.subMap(fromKey, toKey).values()),
                    scanValues(fromKey, toKey, Integer.MAX_VALUE));
        }
    }

    @Test
    void pageOfAPrefixReadsOnlyTheSegmentsNearItsPositions() throws IOException {
        for (int position = 0; position < 100; position++)
            writeStoredKeys(List.of(createScannedKey(0, position), createScannedKey(1, position)), "v".repeat(20_000));
        List<Segment> segments = archive.getView().segmentsByFirstId.values().asList();
        for (int position : List.of(9, 99)) Files.write(segments.get(position).path, new byte[0]);

        assertEquals(
                30,
                scanValues(createScannedKey(1, 10), createScannedKey(1, 255), 30)
                        .size());
        assertEquals(
                89,
                scanValues(createScannedKey(1, 10), createScannedKey(1, 98, 1), 100)
                        .size());
        assertThrows(IOException.class, () -> scanValues(createScannedKey(1, 10), createScannedKey(1, 255), 100));
    }

    @Test
    void mergesLargeSegmentsOnlyAboveTheLimitOnTheirCount() throws IOException {
        int segmentCount = MergePolicy.SEGMENTS_PER_MERGE + 1;
        for (int row = 0; row < segmentCount; row++) writeRows(row, 1, unused -> WEEK_MILLIS, "v".repeat(1000));
        ArchiveView view = archive.getView();
        List<Segment> oldest = view.segmentsByFirstId.values().asList().subList(0, MergePolicy.SEGMENTS_PER_MERGE);

        assertEquals(List.of(), MergePolicy.selectSegments(view, Set.of(), 1000, segmentCount));
        assertEquals(oldest, MergePolicy.selectSegments(view, Set.of(), 1000, segmentCount - 1));
        assertEquals(oldest, MergePolicy.selectSegments(view, Set.of(), 2000, segmentCount));
    }

    @Test
    void mergesRowsThatAreLargerThanATransfer() throws IOException {
        IntFunction<String> createValue = row -> (row + ",").repeat(row % 8 == 0 ? 500_000 : 30_000);
        int rowCount = MergePolicy.SEGMENTS_PER_MERGE;
        for (int row = 0; row < rowCount; row++)
            writeStoredKeys(List.of(createStoredKey(row), createStoredKey(rowCount + row)), createValue.apply(row));
        runMaintenance(1 << 20);

        assertEquals(1, archive.getStatistics().get("archive_segments"));
        for (int row = 0; row < 2 * rowCount; row++) assertEquals(createValue.apply(row % rowCount), readRow(row));
    }

    /** Release 0.4.1's format: the rows 0 to 999 have the values "old 0" to "old 999", and are kept forever. */
    @Test
    void readsAndMergesTheFilesOfStateFormat3() throws IOException {
        closeArchive();
        for (String name : List.of("1.segment", "2.index")) {
            Files.write(
                    directory.resolve(name), Resources.toByteArray(Resources.getResource("archive-format-3/" + name)));
            Archive.verifyFile(directory.resolve(name));
        }
        durableManifest = "1.segment -3754421928884938240\n2.index -6849984537426591295".getBytes(UTF_8);
        openArchive();
        for (int row = 0; row < 1000; row++) assertEquals("old " + row, readRow(row));

        for (int row = 1; row < MergePolicy.SEGMENTS_PER_MERGE; row++)
            writeRows(row, 1, unused -> Long.MAX_VALUE - 1, "new");
        runMaintenance(1 << 20);

        assertEquals(1, archive.getStatistics().get("archive_segments"));
        for (int row = 0; row < 1000; row++)
            assertEquals(row > 0 && row < MergePolicy.SEGMENTS_PER_MERGE ? "new" : "old " + row, readRow(row));
    }

    @Test
    void refusesASegmentOfAnUnknownFormat() throws IOException {
        writeRows(0, 1, row -> WEEK_MILLIS, "value");
        Path file = directory.resolve("1.segment");
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
        int footerEnd = content.limit() - 2 * Integer.BYTES;
        int footerStart = footerEnd - content.getInt(footerEnd + Integer.BYTES);
        content.putInt(footerEnd - 2 * Long.BYTES - Integer.BYTES, 99);
        byte[] footer = Arrays.copyOfRange(content.array(), footerStart, footerEnd);
        Files.write(
                file,
                content.putInt(footerEnd, ArchiveFile.computeChecksum(footer, footer.length))
                        .array());

        IOException failure = assertThrows(IOException.class, () -> Archive.verifyFile(file));
        assertTrue(failure.getMessage().endsWith("unknown format version 99"), failure.getMessage());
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

    @Test
    void refusesToMergeAnIndexRunThatWasReplacedWhileOpen() throws IOException {
        for (int row = 0; row < MergePolicy.SEGMENTS_PER_MERGE; row++)
            writeRows(row, 1, unused -> WEEK_MILLIS, "value");
        Files.copy(directory.resolve("4.index"), directory.resolve("2.index"), StandardCopyOption.REPLACE_EXISTING);

        IOException failure = assertThrows(IOException.class, () -> runMaintenance(1 << 20));
        assertTrue(failure.getMessage().contains("2.index has been replaced"), failure.getMessage());
    }

    @Test
    void writesTheSameFileOnAFileSystemWithoutDirectAccess(@TempDir Path otherDirectory) throws IOException {
        byte[] block = new byte[700_001];
        new Random(1).nextBytes(block);
        try (FileSystem zip = FileSystems.newFileSystem(otherDirectory.resolve("zip"), Map.of("create", "true"))) {
            List<Path> paths = List.of(otherDirectory.resolve("file"), zip.getPath("file"));
            for (Path path : paths) {
                try (var writer = new BlockWriter(path, () -> {})) {
                    for (int i = 0; i < 3; i++) writer.writeBlock(block, block.length);
                    writer.finishFile(ByteBuffer.allocate(Long.BYTES).putLong(1));
                }
            }
            assertEquals(3 * (block.length + 4) + 16, Files.size(paths.get(0)));
            assertEquals(-1, Files.mismatch(paths.get(0), paths.get(1)));
        }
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

    private void writeStoredKeys(Collection<byte[]> sortedKeys, String value) throws IOException {
        var builder = new Mutations.Builder();
        for (byte[] key : sortedKeys)
            builder.put(Arrays.copyOfRange(key, Archive.SHARD_BYTES, key.length), value.getBytes(UTF_8), WEEK_MILLIS);
        writeMutations(builder.build());
    }

    private List<String> scanValues(byte[] fromKey, byte[] toKey, int maxCount) throws IOException {
        List<String> values = new ArrayList<>();
        ArchiveCursor rows = archive.getView().openScan(fromKey, toKey, Runnable::run);
        for (; values.size() < maxCount && rows.isBefore(toKey); rows.moveToNext())
            values.add(new String(rows.getValue(), UTF_8));
        return values;
    }

    private static byte[] createScannedKey(int prefix, int... position) {
        byte[] key = Arrays.copyOf(
                new byte[] {0, SHARD, ArchivedKeys.SCANNED_TABLE, (byte) prefix},
                Archive.SCAN_PREFIX_BYTES + position.length);
        for (int i = 0; i < position.length; i++) key[Archive.SCAN_PREFIX_BYTES + i] = (byte) position[i];
        return key;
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
