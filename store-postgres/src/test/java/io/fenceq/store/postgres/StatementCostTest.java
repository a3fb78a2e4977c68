package io.fenceq.store.postgres;

import static io.fenceq.store.postgres.PostgresStoreTest.ACQUIRE;
import static io.fenceq.store.postgres.PostgresStoreTest.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.testing.RequiresPostgres;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the server's work for writes, reads and checkpoints, which all use one session here. */
@RequiresPostgres
class StatementCostTest {
    private static final String COUNT_INDEX_ENTRIES =
            "SELECT sum(idx_tup_read) FROM pg_stat_user_indexes WHERE schemaname = 'fenceq'";

    private final CommitTails tails = new CommitTails(1);
    private final DataLossDetector lossDetector = new DataLossDetector(null);
    private final CommitWriter writer = new CommitWriter(tails, lossDetector.getWitness());
    private LocalPostgres server;
    private Connection operatorConnection;
    private Statement operator;
    private Session session;
    private long sequence;

    @BeforeEach
    void startServer() throws Exception {
        server = new LocalPostgres();
        server.startAsPrimary();
        server.changeSetting("autovacuum", "off");
        operatorConnection = server.openConnection("postgres");
        operator = operatorConnection.createStatement();
        Schema.migrate(operatorConnection, 1);
        session = Session.open(
                DatabaseUrl.parse(server.getUrl("postgres")), Schema.checkDatabase(operatorConnection), lossDetector);
        writer.writeOperations(session, List.of(ACQUIRE));
    }

    @AfterEach
    void stopServer() throws SQLException {
        session.close();
        operatorConnection.close();
        server.close();
    }

    @Test
    void scansNoTableWithStatisticsOfEmptyTables() throws Exception {
        operator.execute("VACUUM ANALYZE");
        Mutations.Builder puts = new Mutations.Builder();
        for (byte[] key : createKeys(4_000)) puts.put(key, new byte[1], 1_000);
        commitAndRead(puts.build());
        var checkpointer = new Checkpointer(session, tails);
        checkpointer.checkpointShards(List.of(0));
        long initialCount = countIndexEntries();

        Mutations.Builder deletes = new Mutations.Builder();
        createKeys(2).forEach(deletes::delete);
        commitAndRead(deletes.build());
        checkpointer.checkpointShards(List.of(0));
        checkpointer.deleteExpiredRows(new HashSet<>(List.of(0)));

        assertFewIndexEntriesSince(initialCount);
        assertEquals(1_999, Schema.queryLong(operator, "SELECT count(*) FROM fenceq.retained_rows"));
    }

    @Test
    void skipsRowVersionsThatAnOldSnapshotRetains() throws Exception {
        operator.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
        for (String table : List.of("leases SET epoch = epoch", "witnesses SET committed_at = now()")) {
            try (Connection connection = server.openConnection("postgres")) {
                connection
                        .createStatement()
                        .execute("DO 'BEGIN FOR i IN 1..5000 LOOP UPDATE fenceq." + table + "; END LOOP; END'");
            }
        }
        long initialCount = countIndexEntries();

        commitAndRead(Mutations.EMPTY);
        new Checkpointer(session, tails).checkpointShards(List.of(0));

        assertFewIndexEntriesSince(initialCount);
    }

    private void commitAndRead(Mutations mutations) throws Exception {
        var commit = new WriteOperation.Commit(0, OWNER, 1, ++sequence, 0, mutations);
        assertEquals(List.of(new WriteResult.Committed(sequence)), writer.writeOperations(session, List.of(commit)));
        // A reader disables synchronous commits for its session.
        var reader = new RowReader(session, tails);
        session.executeQuery("SELECT set_config('synchronous_commit', 'on', false)", row -> {});
        assertInstanceOf(
                ReadResult.Values.class,
                reader.readOperations(List.of(new ReadOperation.Get(0, 1, sequence, createKeys(4))))
                        .get(0));
    }

    private void assertFewIndexEntriesSince(long initialCount) throws SQLException {
        long entryCount = countIndexEntries() - initialCount;
        assertTrue(entryCount > 0 && entryCount < 25, "entryCount=" + entryCount);
    }

    private long countIndexEntries() throws SQLException {
        session.executeQuery("SELECT pg_stat_force_next_flush()", row -> {});
        long[] entryCount = {0};
        session.executeQuery(COUNT_INDEX_ENTRIES, row -> entryCount[0] = row.getLong(1));
        return entryCount[0];
    }

    /** They alternate between the two row tables. */
    private static List<byte[]> createKeys(int keyCount) {
        return IntStream.range(0, keyCount)
                .mapToObj(index -> ByteBuffer.allocate(5)
                        .put((byte) (index % 2 == 0 ? 0x01 : 0xc0))
                        .putInt(index)
                        .array())
                .toList();
    }
}
