package io.fenceq.store.raft.state;

import static io.fenceq.store.Mutations.NEVER_EXPIRES;
import static io.fenceq.store.raft.state.TestReplica.LARGE_BUDGET_BYTES;
import static io.fenceq.store.raft.state.TestReplica.SHARD;
import static io.fenceq.store.raft.state.TestReplica.SMALL_BUDGET_BYTES;
import static io.fenceq.store.testing.BlockingStore.retryUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.MutationReader;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.raft.consensus.StatePosition;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.log.TestFiles;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GroupStateMachineTest {
    private static final int SCANNED = 0x01;
    private static final int UNSCANNED = 0x81;
    private static final int ARCHIVED = 0xC1;
    private static final int RETAINED = 0xE1;

    @TempDir
    Path directory;

    @Test
    void answersReadOnlyOnceMinSequenceIsApplied() throws IOException {
        try (TestReplica replica = new TestReplica(directory, SMALL_BUDGET_BYTES)) {
            ReadOperation read = new ReadOperation.Get(SHARD, 1, 2, List.of());
            replica.commitMutations(0, mutations -> {});
            assertNull(replica.getMachine().read(read));

            replica.commitMutations(0, mutations -> {});
            assertEquals(
                    new ReadResult.Values(2, List.of()), replica.getMachine().read(read));
        }
    }

    @Test
    void refusesGetWhoseValuesExceedRequestLimit() throws IOException {
        try (TestReplica replica = new TestReplica(directory, LARGE_BUDGET_BYTES)) {
            byte[] key = createKey(SCANNED, 0);
            replica.commitMutations(0, mutations -> mutations.put(key, new byte[1 << 20], NEVER_EXPIRES));
            ReadOperation get = new ReadOperation.Get(SHARD, 1, 1, Collections.nCopies(100_000, key));
            assertEquals(ReadResult.UNAVAILABLE, replica.getMachine().read(get));
        }
    }

    /** The delete of an expired row must not become durable before the shard time at which the row expired. */
    @Test
    void keepsRowAfterCrashThatLosesItsExpiryTime() throws IOException {
        try (TestReplica replica = new TestReplica(directory, LARGE_BUDGET_BYTES)) {
            putRows(replica, RETAINED, 0, 1, 100);
            putRows(replica, RETAINED, 1, 2, 50);
            replica.commitMutations(50, mutations -> {});
            replica.flushState();
            replica.commitMutations(100, mutations -> {});
            retryUntil(() -> replica.getStatistic("swept_rows_total"), count -> count > 0);
            assertEquals(1, replica.getStatistic("swept_rows_total"));
            replica.restart();
            assertNotNull(getValue(replica, RETAINED, 0));
        }
    }

    @Test
    void writesTombstonesOnlyForStoredRows() throws IOException {
        int storedCount = 10;
        int transientCount = 100;
        try (TestReplica replica = new TestReplica(directory, LARGE_BUDGET_BYTES)) {
            replica.waitForKeyFilters();
            for (int kind : List.of(SCANNED, UNSCANNED, RETAINED))
                putRows(replica, kind, 0, storedCount, NEVER_EXPIRES);
            replica.flushState();
            for (int kind : List.of(SCANNED, UNSCANNED, RETAINED)) {
                // The first of these rows is also stored.
                putRows(replica, kind, storedCount - 1, storedCount + transientCount, NEVER_EXPIRES);
                deleteRows(replica, kind, storedCount - 1, storedCount + transientCount);
            }
            replica.flushState();
            assertEquals(3L * storedCount, replica.getStatistic("written_rows_total"));
            assertEquals(3, replica.getStatistic("written_tombstones_total"));

            replica.restart();
            replica.waitForKeyFilters();
            for (int kind : List.of(SCANNED, UNSCANNED, RETAINED)) assertNotNull(getValue(replica, kind, 0));
            for (int kind : List.of(SCANNED, UNSCANNED, RETAINED)) assertNull(getValue(replica, kind, storedCount - 1));
        }
    }

    @Test
    void findsEveryRowWhileKeyFilterGrows() throws IOException {
        try (TestReplica replica = new TestReplica(directory, 4 * SMALL_BUDGET_BYTES)) {
            replica.waitForKeyFilters();
            int rowCount = 0;
            while (replica.getStatistic("key_filter_builds_total") == RowFamily.values().length) {
                assertTrue(rowCount < 10_000_000, "the key filter did not grow");
                putRows(replica, RETAINED, rowCount, rowCount + 100, NEVER_EXPIRES);
                rowCount += 100;
            }
            replica.flushState();
            for (int row = 0; row < rowCount; row++) assertNotNull(getValue(replica, RETAINED, row));
        }
    }

    @Test
    void servesEachConcurrentReadFromOneSequence() throws IOException {
        AtomicBoolean isWriting = new AtomicBoolean(true);
        AtomicInteger readCount = new AtomicInteger();
        try (TestReplica replica = new TestReplica(directory, SMALL_BUDGET_BYTES)) {
            Runnable readLoop = () -> {
                while (isWriting.get()) {
                    checkRotatingRows(replica);
                    readCount.incrementAndGet();
                }
            };
            List<CompletableFuture<Void>> readers = Stream.generate(
                            () -> CompletableFuture.runAsync(readLoop, task -> new Thread(task).start()))
                    .limit(2)
                    .toList();
            try {
                for (int sequence = 1; sequence < 20_000 || readCount.get() < 500; sequence++) {
                    if (readers.stream().anyMatch(CompletableFuture::isDone)) break;
                    commitRotatingRow(replica, sequence);
                }
            } finally {
                isWriting.set(false);
                readers.forEach(CompletableFuture::join);
            }
        }
    }

    @Test
    void findsEveryRowWhileItMovesToTheArchiveAndItsFilesAreMerged() throws IOException {
        int rowCount = 40_000;
        var finishedCount = new AtomicInteger(1);
        try (TestReplica replica = new TestReplica(directory, SMALL_BUDGET_BYTES)) {
            putRows(replica, ARCHIVED, 0, rowCount, NEVER_EXPIRES);
            CompletableFuture<Void> reader = CompletableFuture.runAsync(
                    () -> {
                        var random = new Random(1);
                        while (finishedCount.get() < rowCount) {
                            assertNotNull(getValue(replica, ARCHIVED, random.nextInt(finishedCount.get())));
                        }
                    },
                    task -> new Thread(task).start());
            try {
                for (int row = 0; row < rowCount; row += 100) {
                    putRows(replica, ARCHIVED, row, row + 100, 1L << 40);
                    finishedCount.set(row + 100);
                }
            } finally {
                finishedCount.set(rowCount);
                reader.join();
            }
        }
    }

    @Test
    void computesChecksumOfItsOwnIndexThatDependsOnEveryField() throws IOException {
        try (TestReplica replica = new TestReplica(directory.resolve("base"), SMALL_BUDGET_BYTES)) {
            replica.commitMutations(5, mutations -> mutations.put(createKey(RETAINED, 1), new byte[1], 9));
            CompletableFuture<Long> checksum = replica.getMachine().computeChecksum();
            putRows(replica, RETAINED, 0, 5000, NEVER_EXPIRES);

            assertEquals(checksum.join(), computeChecksumOfRow(5, 1, new byte[1], 9));
            assertNotEquals(checksum.join(), computeChecksumOfRow(6, 1, new byte[1], 9));
            assertNotEquals(checksum.join(), computeChecksumOfRow(5, 2, new byte[1], 9));
            assertNotEquals(checksum.join(), computeChecksumOfRow(5, 1, new byte[2], 9));
            assertNotEquals(checksum.join(), computeChecksumOfRow(5, 1, new byte[1], 10));
            assertEquals(computeChecksumOfRow(5, 1, new byte[1], 5), computeChecksumOfRow(5, 2, new byte[2], 4));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {SCANNED, RETAINED})
    void removesExpiredRowsFromDiskAndKeepsReplacedRow(int kind) throws IOException {
        try (TestReplica replica = new TestReplica(directory, LARGE_BUDGET_BYTES)) {
            putRows(replica, kind, 0, 20_000, 100);
            replica.flushState();
            long fullBytes = replica.getStatistic("table_file_bytes");
            putRows(replica, kind, 7, 8, 101);
            replica.commitMutations(100, mutations -> {});
            replica.flushState();

            retryUntil(() -> replica.getStatistic("swept_rows_total"), count -> count == 19_999);
            replica.flushState();
            retryUntil(() -> replica.getStatistic("table_file_bytes"), bytes -> bytes < fullBytes / 10);
            replica.restart();
            assertNotNull(getValue(replica, kind, 7));
        }
    }

    @Test
    void deletesExpiredArchiveFilesButNotBeforeTheirExpiryIsDurable() throws IOException {
        try (TestReplica replica = new TestReplica(directory, LARGE_BUDGET_BYTES)) {
            putRows(replica, ARCHIVED, 0, 20_000, 100);
            replica.flushState();
            replica.commitMutations(100, mutations -> {});
            replica.getMachine().computeChecksum().join(); // Writes the shard time without a flush.
            retryUntil(() -> replica.getStatistic("archive_bytes"), bytes -> bytes == 0);

            replica.restart();
            assertNotNull(getValue(replica, ARCHIVED, 7));

            replica.applyEntry(List.of(new WriteOperation.Commit(SHARD, 1, 1, 2, 100, Mutations.EMPTY)));
            File current = replica.getStateDirectory().resolve("current").toFile();
            retryUntil(
                    () -> {
                        replica.flushState();
                        return current.list((parent, name) -> name.matches(".*(segment|index)")).length;
                    },
                    fileCount -> fileCount == 0);
            assertEquals(0, replica.getStatistic("swept_rows_total"));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {SCANNED, UNSCANNED, RETAINED, ARCHIVED})
    void readFromMemoryNeverReportsARowOnDiskAsAbsent(int kind) throws IOException {
        try (TestReplica replica = new TestReplica(directory, 4 * SMALL_BUDGET_BYTES)) {
            for (int row = 0; row < 100_000; row += 1000) putRows(replica, kind, row, row + 1000, 1_000_000);
            replica.flushState();
            replica.restart();

            int unavailableCount = 0;
            for (int row = 0; row < 100_000; row += 100) {
                ReadResult result = replica.getMachine()
                        .read(
                                new ReadOperation.Get(SHARD, 1, 0, List.of(createKey(kind, row))),
                                /* mayReadFiles= */ false);
                if (result instanceof ReadResult.Values values)
                    assertEquals(50, values.values().get(0).length);
                else unavailableCount++;
            }
            assertTrue(unavailableCount > 900, "unavailableCount=" + unavailableCount);
            byte[][] keys = IntStream.range(0, 50)
                    .mapToObj(row -> createKey(kind, 1000 * row))
                    .toArray(byte[][]::new);
            replica.getValues(keys).values().forEach(value -> assertEquals(50, value.length));
        }
    }

    @Test
    void scansAndExportsAPrefixThatIsSpreadOverManySegments() throws IOException {
        try (TestReplica replica = new TestReplica(directory, SMALL_BUDGET_BYTES)) {
            int batchCount = 50;
            for (int batch = 0; batch < batchCount; batch++) {
                int suffix = batch;
                replica.commitMutations(0, mutations -> {
                    for (int prefix = 0; prefix < 200; prefix++) {
                        mutations.put(
                                createPrefixedKey(prefix, suffix),
                                new byte[50],
                                suffix % 10 == 0 ? NEVER_EXPIRES : 1L << 40);
                    }
                });
                replica.flushState();
            }
            replica.restart();

            var page = (ReadResult.Rows) replica.getMachine()
                    .read(new ReadOperation.Scan(
                            SHARD, 1, 0, createPrefixedKey(7, 1), createPrefixedKey(7, 99), 100, 1 << 20));
            assertEquals(batchCount - 1, page.rows().size());
            for (int i = 1; i < batchCount; i++)
                assertArrayEquals(
                        createPrefixedKey(7, i), page.rows().get(i - 1).key());

            SnapshotExports exports = replica.getMachine().getExports();
            CompletableFuture<Long> exportId = exports.openExport();
            replica.commitMutations(0, mutations -> {});
            MutationReader rows = exports.readChunk(exportId.join(), SHARD, new byte[0])
                    .join()
                    .orElseThrow()
                    .rows()
                    .createReader();
            for (int row = 0; row < 200 * batchCount; row++) assertTrue(rows.readNext());
            assertFalse(rows.readNext());
        }
    }

    @Test
    void returnsDiskSpaceAfterDrain() throws IOException {
        try (TestReplica replica = new TestReplica(directory, LARGE_BUDGET_BYTES)) {
            putRows(replica, SCANNED, 0, 50_000, NEVER_EXPIRES);
            replica.flushState();
            long fullBytes = replica.getStatistic("table_file_bytes");
            deleteRows(replica, SCANNED, 0, 50_000);
            replica.flushState();
            retryUntil(() -> replica.getStatistic("table_file_bytes"), bytes -> bytes < fullBytes / 10);
        }
    }

    @Test
    void returnsDiskSpaceOfLargeValuesAlthoughSomeRemain() throws IOException {
        try (TestReplica replica = new TestReplica(directory, LARGE_BUDGET_BYTES)) {
            putLargeRows(replica, 4_000);
            long fullBytes = replica.getStatistic("table_file_bytes");
            assertTrue(fullBytes > 4_000 * 4_096, "fullBytes=" + fullBytes);

            deleteRows(replica, SCANNED, 1, 3_999);
            replica.flushState();

            retryUntil(() -> replica.getStatistic("table_file_bytes"), bytes -> bytes < fullBytes / 10);
            replica.restart();
            assertEquals(4_096, getValue(replica, SCANNED, 3_999).length);
        }
    }

    @Test
    void mergesTheBlobFilesOfManySmallFlushes() throws IOException {
        int flushCount = 300;
        try (TestReplica replica = new TestReplica(directory, LARGE_BUDGET_BYTES)) {
            for (int row = 0; row < flushCount; row++) {
                byte[] key = createKey(SCANNED, row);
                replica.commitMutations(0, mutations -> mutations.put(key, Arrays.copyOf(key, 1_000), NEVER_EXPIRES));
                replica.flushState();
            }

            File databaseDirectory =
                    replica.getStateDirectory().resolve("current").toFile();
            retryUntil(
                    () -> databaseDirectory.list((parent, name) -> name.endsWith(".blob")).length,
                    fileCount -> fileCount < flushCount / 3);
            replica.restart();
            for (int row = 0; row < flushCount; row++)
                assertArrayEquals(Arrays.copyOf(createKey(SCANNED, row), 1_000), getValue(replica, SCANNED, row));
        }
    }

    @Test
    void neitherCopiesNorServesACorruptLargeValue() throws IOException {
        try (TestReplica replica = new TestReplica(directory, LARGE_BUDGET_BYTES)) {
            putLargeRows(replica, 3);
            replica.restart();
            try (Stream<Path> files = Files.walk(replica.getStateDirectory())) {
                Path blobFile = files.filter(file -> file.toString().endsWith(".blob"))
                        .findAny()
                        .orElseThrow();
                replica.getMachine().verifyCheckpointFile(blobFile);
                byte[] content = Files.readAllBytes(blobFile);
                content[1_000] ^= 1;
                Files.write(blobFile, content);

                assertThrows(IOException.class, () -> replica.getMachine().verifyCheckpointFile(blobFile));
                // The second error repeats the recorded failure.
                for (int count = 0; count < 2; count++) {
                    String message = assertThrows(IllegalStateException.class, () -> getValue(replica, SCANNED, 0))
                            .getMessage();
                    assertTrue(message.contains(blobFile.getParent().toString()), message);
                }
            }
        }
    }

    @Test
    void scansPastLongRunOfTombstonesAndThenCompactsIt() throws IOException {
        int deletedCount = RowCursor.TOMBSTONE_REPORT_COUNT + 10;
        try (TestReplica replica = new TestReplica(directory, LARGE_BUDGET_BYTES)) {
            putRows(replica, SCANNED, 0, 4 * deletedCount, NEVER_EXPIRES);
            replica.flushState();
            long fullBytes = replica.getStatistic("table_file_bytes");
            deleteRows(replica, SCANNED, 1, deletedCount);
            replica.flushState();
            // The compaction must flush the first of these rows, and then the second and the applied index with it.
            putRows(replica, SCANNED, deletedCount, deletedCount + 1, NEVER_EXPIRES);
            putRows(replica, RETAINED, 0, 1, NEVER_EXPIRES);
            long appliedIndex = replica.getMachine().getAppliedIndex();
            replica.getMachine().computeChecksum().join();

            List<ReadResult.Row> rows = replica.scanRows(2).rows();
            assertArrayEquals(createKey(SCANNED, 0), rows.get(0).key());
            assertArrayEquals(createKey(SCANNED, deletedCount), rows.get(1).key());
            retryUntil(() -> replica.getStatistic("tombstone_compactions_total"), count -> count > 0);
            assertTrue(replica.getStatistic("table_file_bytes") < fullBytes);
            replica.restart();
            assertEquals(appliedIndex, replica.getMachine().getAppliedIndex());
            assertNotNull(getValue(replica, RETAINED, 0));
        }
    }

    @Test
    void neitherCopiesCorruptRowNorReportsItAsAbsent() throws IOException {
        try (TestReplica replica = new TestReplica(directory, LARGE_BUDGET_BYTES)) {
            putRows(replica, RETAINED, 0, 10_000, NEVER_EXPIRES);
            replica.flushState();
            replica.getMachine().close();
            try (Stream<Path> files = Files.walk(replica.getStateDirectory())) {
                Path table = files.filter(file -> file.toString().endsWith(".sst"))
                        .max(Comparator.comparingLong(file -> file.toFile().length()))
                        .orElseThrow();
                byte[] content = Files.readAllBytes(table);
                content[100] ^= 1;
                Files.write(table, content);
            }
            replica.restart();

            Path checkpoint = directory.resolve("checkpoint");
            replica.getMachine().saveCheckpoint(checkpoint);
            assertThrows(IOException.class, () -> {
                try (Stream<Path> files = Files.list(checkpoint)) {
                    for (Path file : files.toList()) replica.getMachine().verifyCheckpointFile(file);
                }
            });
            assertThrows(IllegalStateException.class, () -> getValue(replica, RETAINED, 0));
            assertThrows(IllegalStateException.class, () -> replica.applyEntry(List.of()));
        }
    }

    @Test
    void neitherSavesNorRestoresACheckpointWithACorruptManifest() throws IOException {
        try (TestReplica replica = new TestReplica(directory, SMALL_BUDGET_BYTES)) {
            putRows(replica, SCANNED, 0, 1, NEVER_EXPIRES);
            replica.flushState();
            Path checkpoint = directory.resolve("checkpoint");
            replica.getMachine().saveCheckpoint(checkpoint);
            TestFiles.flipBit(findFile(checkpoint, "MANIFEST-*"), 20);
            assertThrows(IOException.class, () -> replica.getMachine().restoreCheckpoint(checkpoint));
            replica.restart();
            assertNotNull(getValue(replica, SCANNED, 0));

            Path database = replica.getStateDirectory().resolve("current");
            TestFiles.flipBit(
                    database.resolve(
                            Files.readString(database.resolve("CURRENT")).strip()),
                    20);
            assertThrows(IOException.class, () -> replica.getMachine().saveCheckpoint(directory.resolve("second")));
        }
    }

    @Test
    void refusesAnArchiveIndexOfAnotherState() throws IOException {
        try (TestReplica replica = new TestReplica(directory.resolve("own"), SMALL_BUDGET_BYTES);
                TestReplica other = new TestReplica(directory.resolve("other"), SMALL_BUDGET_BYTES)) {
            putRows(replica, ARCHIVED, 0, 1, 200);
            putRows(other, ARCHIVED, 1, 2, 200);
            replica.flushState();
            other.flushState();
            Path index = findFile(replica.getStateDirectory().resolve("current"), "*.index");
            Files.copy(
                    findFile(other.getStateDirectory().resolve("current"), "*.index"),
                    index,
                    StandardCopyOption.REPLACE_EXISTING);

            IOException error = assertThrows(IOException.class, replica::restart);
            assertTrue(error.getMessage().contains(index.toString()), error.getMessage());
        }
    }

    @Test
    void detectsEveryFlippedByteOfABlobFile() throws IOException {
        try (TestReplica replica = new TestReplica(directory, LARGE_BUDGET_BYTES)) {
            putLargeRows(replica, 1);
            Path blobFile = Files.copy(
                    findFile(replica.getStateDirectory().resolve("current"), "*.blob"), directory.resolve("copy.blob"));
            for (int offset = 0; offset < Files.size(blobFile); offset++) {
                TestFiles.flipBit(blobFile, offset);
                assertThrows(
                        IOException.class,
                        () -> replica.getMachine().verifyCheckpointFile(blobFile),
                        "offset " + offset);
                TestFiles.flipBit(blobFile, offset);
            }
            replica.getMachine().verifyCheckpointFile(blobFile);
        }
    }

    @Test
    void keepsItsPositionAcrossARestartUntilTheStateIsDiscarded() throws IOException {
        try (TestReplica replica = new TestReplica(directory, SMALL_BUDGET_BYTES)) {
            StatePosition position = new StatePosition(Positions.of(7, 2), 1);
            replica.getMachine().setPosition(position);
            putRows(replica, SCANNED, 0, 1, NEVER_EXPIRES);
            replica.flushState();
            replica.restart();
            assertEquals(position, replica.getMachine().getPosition());

            replica.getMachine().discardState();
            replica.restart();
            assertEquals(StatePosition.ZERO, replica.getMachine().getPosition());
        }
    }

    private static Path findFile(Path parent, String glob) throws IOException {
        try (var files = Files.newDirectoryStream(parent, glob)) {
            return Iterables.getOnlyElement(files);
        }
    }

    @Test
    void refusesUnknownFormatAndKeepsStateWhenCheckpointHasOne() throws IOException {
        try (TestReplica replica = new TestReplica(directory, SMALL_BUDGET_BYTES)) {
            putRows(replica, SCANNED, 0, 1, NEVER_EXPIRES);
            Path checkpoint = directory.resolve("checkpoint");
            replica.getMachine().saveCheckpoint(checkpoint);
            Files.writeString(checkpoint.resolve(StateDirectory.FORMAT_FILE_NAME), "99");
            assertThrows(IOException.class, () -> replica.getMachine().restoreCheckpoint(checkpoint));
            assertNotNull(getValue(replica, SCANNED, 0));

            Files.writeString(
                    replica.getStateDirectory().resolve("current").resolve(StateDirectory.FORMAT_FILE_NAME), "99");
            IOException error = assertThrows(IOException.class, replica::restart);
            assertTrue(error.getMessage().contains("unknown state format version 99"), error.getMessage());
        }
    }

    @Test
    void migratesFormat1AfterAnInterruptedTryAndReplacesItsRows() throws Exception {
        try (TestReplica replica = new TestReplica(directory, SMALL_BUDGET_BYTES);
                var resources = new StorageResources(SMALL_BUDGET_BYTES, 1, directory)) {
            replica.getMachine().close();
            try (RowDatabase database = new StateDirectory(replica.getStateDirectory()).openDatabase(resources)) {
                for (int row = 0; row < 2; row++) {
                    byte[] storedKey = RowFormat.encodeKey(SHARD, createKey(ARCHIVED, row));
                    database.getRocksDb()
                            .put(
                                    database.getHandle(RowFamily.RETAINED),
                                    storedKey,
                                    RowFormat.encodeValue(new byte[1], 100));
                }
                database.flushMemtables();
            }
            Path formatFile = replica.getStateDirectory().resolve("current").resolve(StateDirectory.FORMAT_FILE_NAME);
            Files.writeString(formatFile, "1\n");
            Files.createFile(Path.of(formatFile + ".new"));

            replica.restart();
            putRows(replica, ARCHIVED, 1, 2, 200);
            replica.flushState();
            replica.restart();

            assertEquals("4\n", Files.readString(formatFile));
            assertEquals(1, getValue(replica, ARCHIVED, 0).length);
            assertEquals(50, getValue(replica, ARCHIVED, 1).length);
        }
    }

    @Test
    void refusesDamagedDatabaseInsteadOfStartingEmpty() throws IOException {
        try (TestReplica replica = new TestReplica(directory, SMALL_BUDGET_BYTES)) {
            Files.delete(replica.getStateDirectory().resolve("current/CURRENT"));
            assertThrows(IOException.class, replica::restart);
        }
    }

    @Test
    void completesRestoreThatCrashInterrupted() throws IOException {
        try (TestReplica source = new TestReplica(directory.resolve("source"), SMALL_BUDGET_BYTES);
                TestReplica target = new TestReplica(directory.resolve("target"), SMALL_BUDGET_BYTES)) {
            putRows(source, SCANNED, 0, 1, NEVER_EXPIRES);
            source.flushState();
            source.getMachine().saveCheckpoint(directory.resolve("checkpoint"));
            target.getMachine().close();
            new StateDirectory(target.getStateDirectory()).installCheckpoint(directory.resolve("checkpoint"));
            Files.delete(target.getStateDirectory().resolve("current/CURRENT"));

            target.restart();
            assertEquals(
                    source.getMachine().getAppliedIndex(), target.getMachine().getAppliedIndex());
            assertNotNull(getValue(target, SCANNED, 0));
        }
    }

    /** Commit N overwrites row {@code N % 256} of two kinds with N. The rows span both buffers and the database. */
    private static void commitRotatingRow(TestReplica replica, int sequence) {
        byte[] value = ByteBuffer.allocate(200).putInt(sequence).array();
        replica.commitMutations(0, mutations -> {
            mutations.put(createKey(SCANNED, sequence % 256), value, NEVER_EXPIRES);
            mutations.put(createKey(RETAINED, sequence % 256), value, NEVER_EXPIRES);
        });
    }

    private static void checkRotatingRows(TestReplica replica) {
        byte[][] keys = new byte[256][];
        for (int row = 0; row < keys.length; row++) keys[row] = createKey(RETAINED, row);
        ReadResult.Values values = replica.getValues(keys);
        ReadResult.Rows rows = replica.scanRows(1000);
        if (values.sequence() < keys.length) return;
        assertEquals(keys.length, rows.rows().size());
        for (int row = 0; row < keys.length; row++) {
            assertEquals(
                    values.sequence() - (values.sequence() - row) % 256,
                    ByteBuffer.wrap(values.values().get(row)).getInt());
            assertEquals(
                    rows.sequence() - (rows.sequence() - row) % 256,
                    ByteBuffer.wrap(rows.rows().get(row).value()).getInt());
        }
    }

    private long computeChecksumOfRow(long shardTimeMillis, int row, byte[] value, long expiresAtMillis)
            throws IOException {
        try (TestReplica replica =
                new TestReplica(Files.createTempDirectory(directory, "replica"), SMALL_BUDGET_BYTES)) {
            replica.commitMutations(
                    shardTimeMillis, mutations -> mutations.put(createKey(RETAINED, row), value, expiresAtMillis));
            return replica.getMachine().computeChecksum().join();
        }
    }

    private static void putRows(TestReplica replica, int kind, int fromRow, int toRow, long expiresAtMillis) {
        replica.commitMutations(0, mutations -> {
            for (int row = fromRow; row < toRow; row++)
                mutations.put(createKey(kind, row), new byte[50], expiresAtMillis);
        });
    }

    private static void putLargeRows(TestReplica replica, int rowCount) {
        replica.commitMutations(0, mutations -> {
            for (int row = 0; row < rowCount; row++)
                mutations.put(createKey(SCANNED, row), new byte[4_096], NEVER_EXPIRES);
        });
        replica.flushState();
    }

    private static void deleteRows(TestReplica replica, int kind, int fromRow, int toRow) {
        replica.commitMutations(0, mutations -> {
            for (int row = fromRow; row < toRow; row++) mutations.delete(createKey(kind, row));
        });
    }

    private static byte[] getValue(TestReplica replica, int kind, int row) {
        return replica.getValues(createKey(kind, row)).values().get(0);
    }

    private static byte[] createPrefixedKey(int prefix, int suffix) {
        byte[] key = Arrays.copyOf(createKey(ArchivedKeys.SCANNED_TABLE, prefix), ArchivedKeys.SCAN_PREFIX_BYTES + 1);
        key[key.length - 1] = (byte) suffix;
        return key;
    }

    private static byte[] createKey(int kind, int row) {
        return ByteBuffer.allocate(1 + Long.BYTES).put((byte) kind).putLong(row).array();
    }
}
