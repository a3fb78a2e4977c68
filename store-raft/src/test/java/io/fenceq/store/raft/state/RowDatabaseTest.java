package io.fenceq.store.raft.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.store.raft.consensus.StatePosition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

final class RowDatabaseTest {
    @Test
    void flushAndCheckpointIncludeAWriteThatFollowsARunningFlush(@TempDir Path directory) throws Exception {
        try (var resources = new StorageResources(TestReplica.LARGE_BUDGET_BYTES, 1, directory);
                var database = new StateDirectory(directory).openDatabase(resources)) {
            for (int round = 1; round <= 10; round++) {
                writeIndexDuringFlush(database, 2 * round);
                database.flushMemtables();
                assertEquals(0, database.getRocksDb().getLongProperty("rocksdb.num-immutable-mem-table"));

                writeIndexDuringFlush(database, 2 * round + 1);
                Path checkpoint = directory.resolve("checkpoint-" + round);
                database.saveCheckpoint(checkpoint);
                try (var copy = new RowDatabase(checkpoint, resources, /* isNew= */ false);
                        var options = new ReadOptions()) {
                    assertEquals(
                            2L * round + 1,
                            Metadata.readFrom(copy.getRocksDb(), options).appliedIndex());
                }
            }
        }
    }

    private static void writeIndexDuringFlush(RowDatabase database, int appliedIndex) throws RocksDBException {
        try (var rows = new WriteBatch();
                var metadata = new WriteBatch();
                var options = new FlushOptions().setWaitForFlush(false)) {
            List<ColumnFamilyHandle> handles =
                    new ArrayList<>(List.of(database.getRocksDb().getDefaultColumnFamily()));
            for (RowFamily family : RowFamily.values()) {
                handles.add(database.getHandle(family));
                rows.put(database.getHandle(family), new byte[3], new byte[100_000]);
            }
            new Metadata(0, 0, StatePosition.ZERO, Map.of()).writeTo(rows);
            database.writeBatch(rows);
            database.getRocksDb().flush(options, handles);
            new Metadata(appliedIndex, 0, StatePosition.ZERO, Map.of()).writeTo(metadata);
            database.writeBatch(metadata);
        }
    }
}
