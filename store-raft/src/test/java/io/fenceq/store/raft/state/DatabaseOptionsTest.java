package io.fenceq.store.raft.state;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.primitives.Longs;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

class DatabaseOptionsTest {
    /** Their filter has 250 KB, and the cache of {@link TestReplica#SMALL_BUDGET_BYTES} 128 KiB. */
    private static final int ROW_COUNT = 200_000;

    private static final int LOOKUP_COUNT = 200;

    /** A few blocks of 4 KiB in each of the two files. */
    private static final int MAX_BYTES_PER_LOOKUP = 32 << 10;

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource(RowFamily.class)
    void doesNotRereadAFilterThatExceedsTheCache(RowFamily family) throws Exception {
        try (var resources = new StorageResources(TestReplica.SMALL_BUDGET_BYTES, 1, directory);
                var settings = new DatabaseOptions(resources);
                var options = new Options(settings.createDatabaseOptions(true), settings.createRowOptions(family))
                        .setDisableAutoCompactions(true);
                var database = RocksDB.open(options, directory.resolve("rows").toString())) {
            // The second file overlaps the first, and so stays above the last level, whose filters are not used.
            ingestEvenKeys(database, options);
            ingestEvenKeys(database, options);

            database.setPerfLevel(PerfLevel.ENABLE_COUNT);
            database.getPerfContext().reset();
            for (long index = 0; index < LOOKUP_COUNT; index++)
                assertNull(database.get(Longs.toByteArray(2_000 * index + 1)));
            long bytesPerLookup = database.getPerfContext().getBlockReadByte() / LOOKUP_COUNT;
            assertTrue(bytesPerLookup < MAX_BYTES_PER_LOOKUP, "bytesPerLookup=" + bytesPerLookup);
        }
    }

    private void ingestEvenKeys(RocksDB database, Options options) throws RocksDBException {
        String file = directory.resolve("rows.sst").toString();
        try (var environment = new EnvOptions();
                var writer = new SstFileWriter(environment, options);
                var ingestion = new IngestExternalFileOptions()) {
            writer.open(file);
            for (long index = 0; index < ROW_COUNT; index++) writer.put(Longs.toByteArray(2 * index), new byte[1]);
            writer.finish();
            database.ingestExternalFile(List.of(file), ingestion);
        }
    }
}
