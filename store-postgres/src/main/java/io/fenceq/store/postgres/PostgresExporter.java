package io.fenceq.store.postgres;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.Mutations;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.StoreLayout;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.NavigableMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exports all shards in one read-only transaction: their row tables, overlaid with their logged commits. */
public final class PostgresExporter implements StoreExporter {
    private static final int MAX_FETCH_ROW_COUNT = 128;
    private static final int MAX_FETCH_BYTES = 8 << 20;

    /** No migration has changed the leases, commits or rows. */
    private static final int MIN_SCHEMA_VERSION = 1;

    private static final String COUNT_POSSIBLE_LOSSES = """
            SELECT count(*) FROM fenceq.timeline, fenceq.verified_start
            WHERE loss_reason IS NOT NULL OR started_at <> pg_postmaster_start_time()""";
    private static final Logger LOG = LoggerFactory.getLogger(PostgresExporter.class);

    private final DatabaseUrl url;
    private final Connection connection;
    private final StoreLayout layout;
    private final long endOfHistoryMillis;
    private final Mutations.Builder chunk = new Mutations.Builder();

    public PostgresExporter(DatabaseUrl url) throws IOException {
        this.url = url;
        try {
            connection = Session.openConfiguredConnection(url);
        } catch (SQLException e) {
            throw PostgresStore.describeFailure(url, e);
        }
        try (Statement statement = connection.createStatement()) {
            // The consumer writes to a disk within each transaction, which blocks no broker.
            statement.execute("SET idle_in_transaction_session_timeout = '10min'");
            layout = Schema.checkDatabase(connection, MIN_SCHEMA_VERSION);
            Session.checkIsOnlyPrimary(url, connection);
            endOfHistoryMillis = readEndOfHistoryMillis(statement);
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            connection.setReadOnly(true);
            connection.setAutoCommit(false);
        } catch (SQLException e) {
            Session.closeConnection(connection);
            throw PostgresStore.describeFailure(url, e);
        }
    }

    @Override
    public int getShardCount() {
        return layout.getShardCount();
    }

    @Override
    public long getEndOfHistoryMillis() {
        return endOfHistoryMillis;
    }

    @Override
    public LeaseRecord exportShard(int shard, ChunkConsumer consumer) throws IOException, InterruptedException {
        try {
            LeaseRecord lease;
            try (ResultSet row = openCursor("SELECT * FROM fenceq.leases WHERE shard = ?", shard, 1)) {
                row.next();
                lease = CommitWriter.readLease(row);
            }
            NavigableMap<byte[], RowChange> changesByKey = RowChange.createIndex();
            try (ResultSet row = openCursor(
                    "SELECT mutations FROM fenceq.commits WHERE shard = ? ORDER BY sequence",
                    shard,
                    computeFetchRowCount("fenceq.commits", "mutations", shard))) {
                while (row.next()) RowChange.readMutations(row.getBytes(1), firstByte -> true, changesByKey::put);
            }
            for (RowTable table : RowTable.values()) {
                String sql = "SELECT key, value, coalesce(expires_at_millis, %s) FROM %s WHERE shard = ?";
                try (ResultSet row = openCursor(
                        sql.formatted(Mutations.NEVER_EXPIRES, table.qualifiedName),
                        shard,
                        computeFetchRowCount(table.qualifiedName, "value", shard))) {
                    while (row.next()) {
                        byte[] key = row.getBytes(1);
                        if (changesByKey.containsKey(key)
                                || LeaseRules.isExpired(row.getLong(3), lease.shardTimeMillis())) continue;
                        addRow(key, row.getBytes(2), row.getLong(3), consumer);
                    }
                }
            }
            for (Map.Entry<byte[], RowChange> change : changesByKey.entrySet()) {
                byte[] value = change.getValue().copyValue(lease.shardTimeMillis());
                if (value != null)
                    addRow(change.getKey(), value, change.getValue().expiresAtMillis(), consumer);
            }
            consumer.acceptChunk(chunk.build());
            return lease;
        } catch (SQLException e) {
            throw PostgresStore.describeFailure(url, e);
        }
    }

    private static long readEndOfHistoryMillis(Statement statement) throws SQLException {
        // Releases before 0.4.1 stored no commit times.
        if (!Schema.hasTable(statement, "verified_start")) return Long.MAX_VALUE;
        if (Schema.queryLong(statement, COUNT_POSSIBLE_LOSSES) > 0) {
            LOG.warn(
                    "Brokers have refused this database, or have not checked it since the server's start. It may have lost writes that were confirmed after the backup's time.");
        }
        return Schema.queryLong(statement, LossRecord.READ_END_OF_HISTORY_MILLIS);
    }

    private void addRow(byte[] key, byte[] value, long expiresAtMillis, ChunkConsumer consumer)
            throws IOException, InterruptedException {
        chunk.put(key, value, expiresAtMillis);
        if (chunk.getByteCount() >= CHUNK_BYTES) consumer.acceptChunk(chunk.build());
    }

    /** The driver buffers a whole fetch, and a value can be as large as a task. octet_length reads no TOAST data. */
    int computeFetchRowCount(String table, String column, int shard) throws SQLException {
        String sql = "SELECT greatest(1, max(octet_length(%s))) FROM %s WHERE shard = ?";
        try (ResultSet row = openCursor(sql.formatted(column, table), shard, 1)) {
            row.next();
            return Math.max(1, Math.min(MAX_FETCH_ROW_COUNT, MAX_FETCH_BYTES / row.getInt(1)));
        }
    }

    private ResultSet openCursor(String sql, int shard, int fetchRowCount) throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql);
        statement.closeOnCompletion();
        statement.setFetchSize(fetchRowCount);
        statement.setInt(1, shard);
        return statement.executeQuery();
    }

    @Override
    public void close() {
        Session.closeConnection(connection);
    }
}
