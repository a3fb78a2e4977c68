package io.fenceq.store.postgres;

import io.fenceq.store.LeaseRecord;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;

/**
 * The epochs and last sequences, by shard, before any broker wrote to the server that started at {@code startedAt}.
 * Unlike the current leases, they still show a lost commit after another broker has taken over its shard.
 */
record ServerStart(OffsetDateTime startedAt, List<Long> epochs, List<Long> lastSequences) {
    private static final int RETAINED_ROW_COUNT = 16;

    /** Commits locally, because a promoted server may have no standby yet. */
    private static final String INSERT_IF_ABSENT = """
            WITH inserted AS (
              INSERT INTO fenceq.server_starts
              SELECT pg_postmaster_start_time(), array_agg(epoch ORDER BY shard), array_agg(last_sequence ORDER BY shard)
              FROM fenceq.leases ON CONFLICT DO NOTHING RETURNING started_at
            ), deleted AS (
              DELETE FROM fenceq.server_starts WHERE EXISTS (SELECT FROM inserted)
                AND started_at IN (SELECT started_at FROM fenceq.server_starts ORDER BY started_at DESC OFFSET %s)
            )
            SELECT set_config('synchronous_commit', 'local', true)""".formatted(RETAINED_ROW_COUNT - 1);

    /** No migration, for the reason given at {@link DataLossDetector#createTable}. */
    static void createTable(Statement statement) throws SQLException {
        statement.execute("CREATE TABLE fenceq.server_starts"
                + " (started_at timestamptz PRIMARY KEY, epochs bigint[] NOT NULL, last_sequences bigint[] NOT NULL)");
    }

    /** Every session must call this before it writes a lease. */
    static void recordCurrentStart(Session session) throws SQLException {
        session.executeQuery(INSERT_IF_ABSENT, row -> {});
    }

    static List<ServerStart> readStarts(Session session) throws SQLException {
        List<ServerStart> starts = new ArrayList<>();
        session.executeQuery(
                "SELECT started_at, epochs, last_sequences FROM fenceq.server_starts",
                row -> starts.add(new ServerStart(
                        row.getObject(1, OffsetDateTime.class),
                        List.of((Long[]) row.getArray(2).getArray()),
                        List.of((Long[]) row.getArray(3).getArray()))));
        return starts;
    }

    boolean precedesLease(int shard, LeaseRecord lease) {
        // A repeated restore has added the shard since this start.
        if (shard >= epochs.size()) return lease.epoch() > 0;
        return epochs.get(shard) < lease.epoch() || lastSequences.get(shard) < lease.lastSequence();
    }
}
