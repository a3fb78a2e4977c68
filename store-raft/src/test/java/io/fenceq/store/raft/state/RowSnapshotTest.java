package io.fenceq.store.raft.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

final class RowSnapshotTest {
    private static final byte TABLE = (byte) Store.FIRST_RETAINED_KEY_BYTE;

    /** A visit may continue the cursor of the previous one, which ended at, before or after its first key. */
    @Test
    void visitsTheArchivedRowsFromAnyKeyAfterAnyOtherVisit(@TempDir Path directory)
            throws IOException, RocksDBException {
        var random = new Random(1);
        var numbers = new TreeSet<Integer>();
        try (var replica = new TestReplica(directory, TestReplica.SMALL_BUDGET_BYTES);
                var resources = new StorageResources(TestReplica.SMALL_BUDGET_BYTES, 1, directory)) {
            for (int segment = 0; segment < 3; segment++) {
                replica.commitMutations(
                        0,
                        mutations -> random.ints(5, 0, 30).forEach(number -> {
                            numbers.add(number);
                            mutations.put(new byte[] {TABLE, (byte) number}, new byte[1], 1000);
                        }));
                replica.flushState();
            }
            replica.getMachine().close();
            try (RowDatabase database = new StateDirectory(replica.getStateDirectory()).openDatabase(resources);
                    var snapshot = new RowSnapshot(database)) {
                for (int visit = 0; visit < 1_000; visit++) {
                    int first = random.nextInt(32);
                    int maxCount = 1 + random.nextInt(5);
                    List<Integer> visited = new ArrayList<>();
                    snapshot.visitRows(TestReplica.SHARD, new byte[] {TABLE, (byte) first}, (key, value) -> {
                        visited.add((int) key[1]);
                        return visited.size() < maxCount;
                    });
                    assertEquals(numbers.tailSet(first).stream().limit(maxCount).toList(), visited);
                }
            }
        }
    }
}
