package io.fenceq.store.raft.state;

import static io.fenceq.store.Mutations.NEVER_EXPIRES;
import static io.fenceq.store.raft.state.TestReplica.LARGE_BUDGET_BYTES;
import static io.fenceq.store.raft.state.TestReplica.SMALL_BUDGET_BYTES;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.store.ReadResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class YoungRowsTest {
    @TempDir
    Path directory;

    @Test
    void buffersNeitherThePutNorTheDeleteOfAShortLivedRow() throws IOException {
        try (TestReplica replica = openReplica(SMALL_BUDGET_BYTES)) {
            // The commits fill the ring many times.
            for (int row = 0; row < 5000; row++) replaceRow(replica, row - 20, row);

            assertEquals(0, replica.getStatistic("buffered_mutations_total"));
            assertEquals(IntStream.range(4980, 5000).boxed().toList(), listRows(replica, 100));
        }
    }

    @Test
    void bypassesYoungRowsAfterMostWereDisplacedAndLaterTriesThemAgain() throws IOException {
        try (TestReplica replica = openReplica(SMALL_BUDGET_BYTES)) {
            for (int row = 0; row < 400; row++) replaceRow(replica, -1, row);
            replica.flushState();
            long bufferedCount = replica.getStatistic("buffered_mutations_total");
            replaceRow(replica, 0, 1000);
            assertEquals(bufferedCount + 2, replica.getStatistic("buffered_mutations_total"));

            for (int range = 0; range < 8; range++) replica.flushState();
            replaceRow(replica, 1000, 1001);
            assertEquals(bufferedCount + 3, replica.getStatistic("buffered_mutations_total"));
        }
    }

    /** A row is young, in a buffer of either generation of the filter, or in the database when it is deleted. */
    @Test
    void deletesRowsOfEveryAge() throws IOException {
        var random = new Random(1);
        var liveRows = new TreeSet<Integer>();
        try (TestReplica replica = openReplica(SMALL_BUDGET_BYTES)) {
            for (int row = 0; row < 30_000; row++) {
                int deletedRow = row - 1 - random.nextInt(1 << random.nextInt(13));
                replaceRow(replica, deletedRow, row);
                liveRows.remove(deletedRow);
                liveRows.add(row);
            }
            assertEquals(List.copyOf(liveRows), listRows(replica, Integer.MAX_VALUE));
        }
    }

    @Test
    void buffersTheNewRowsOfAFullTable() throws IOException {
        int rowCount = 20_000;
        try (TestReplica replica = openReplica(2 * LARGE_BUDGET_BYTES)) {
            replica.commitMutations(0, mutations -> {
                for (int row = 0; row < rowCount; row++) mutations.put(createKey(row), new byte[1], NEVER_EXPIRES);
            });
            assertEquals(rowCount - (1 << 14), replica.getStatistic("buffered_mutations_total"));

            replica.commitMutations(0, mutations -> {
                mutations.put(createKey(0), new byte[] {1}, NEVER_EXPIRES);
                for (int row = 1; row < rowCount - 1; row++) mutations.delete(createKey(row));
            });
            assertEquals(List.of(0, rowCount - 1), listRows(replica, 100));
            assertArrayEquals(
                    new byte[] {1}, replica.getValues(createKey(0)).values().get(0));
        }
    }

    @Test
    void scansPastExpiredYoungRowsThatHideStoredOnes() throws IOException {
        try (TestReplica replica = openReplica(LARGE_BUDGET_BYTES)) {
            for (int row = 0; row < 3; row++) replaceRow(replica, -1, row);
            replica.flushState();
            replica.commitMutations(10, mutations -> {
                for (int row = 0; row < 3; row++) mutations.put(createKey(row), new byte[1], 10);
                mutations.put(createKey(3), new byte[1], NEVER_EXPIRES);
            });
            assertEquals(List.of(3), listRows(replica, 1));
        }
    }

    private TestReplica openReplica(long memoryBudgetBytes) throws IOException {
        TestReplica replica = new TestReplica(directory, memoryBudgetBytes);
        replica.waitForKeyFilters();
        return replica;
    }

    private static void replaceRow(TestReplica replica, int deletedRow, int newRow) {
        replica.commitMutations(0, mutations -> {
            mutations.delete(createKey(deletedRow));
            mutations.put(createKey(newRow), new byte[newRow % 60], NEVER_EXPIRES);
        });
    }

    private static List<Integer> listRows(TestReplica replica, int maxRows) {
        return replica.scanRows(maxRows).rows().stream()
                .map(ReadResult.Row::key)
                .map(key -> ByteBuffer.wrap(key).getInt(1))
                .toList();
    }

    private static byte[] createKey(int row) {
        return ByteBuffer.allocate(5).put((byte) 1).putInt(row).array();
    }
}
