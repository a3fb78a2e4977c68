package io.fenceq.store.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.fenceq.store.StoreLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, migrates and checks the schema {@code fenceq}. */
final class Schema {
    /** The number of the last migration-N.sql. */
    static final int VERSION = 4;

    /** The SQLSTATE of a database that fenceq refuses to use. fenceq.check_durability raises it too. */
    private static final String REFUSED_STATE = "FQ001";

    /** A restore of an unreadable file leaves a single shard, whose only commit is the restore's unfinished format row. */
    private static final String ADD_SHARDS_TO_UNUSED_CLUSTER = """
            WITH resized AS (
              UPDATE fenceq.cluster SET shard_count = ?
              WHERE shard_count = 1 AND (SELECT last_sequence <= 1 FROM fenceq.leases WHERE shard = 0) RETURNING shard_count
            ), added AS (
              INSERT INTO fenceq.leases SELECT generate_series(1, shard_count - 1) FROM resized RETURNING shard
            )
            INSERT INTO fenceq.checkpoints SELECT shard FROM added""";

    private static final long MIGRATION_LOCK_KEY = 0x66656e636571L;
    private static final Logger LOG = LoggerFactory.getLogger(Schema.class);

    private Schema() {}

    /** Applies the missing migrations in one transaction. {@code shardCount} applies only to a new cluster. */
    static void migrate(Connection connection, int shardCount) throws SQLException {
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET LOCAL synchronous_commit = on");
            statement.execute("SELECT pg_advisory_xact_lock(" + MIGRATION_LOCK_KEY + ")");
            // IF NOT EXISTS would need the CREATE privilege even if nothing is missing.
            if (queryLong(statement, "SELECT count(to_regnamespace('fenceq'))") == 0) {
                statement.execute("CREATE SCHEMA fenceq");
            }
            long storedVersion = readVersion(statement);
            if (storedVersion == 0) {
                statement.execute("CREATE TABLE fenceq.migrations"
                        + " (version int PRIMARY KEY, applied_at timestamptz NOT NULL DEFAULT now())");
            }
            for (long version = storedVersion + 1; version <= VERSION; version++) {
                LOG.info("Migrating the schema to version {}", version);
                statement.execute(readMigration(version));
                statement.execute("INSERT INTO fenceq.migrations VALUES (" + version + ")");
            }
            if (storedVersion == 0) createCluster(statement, shardCount);
            if (storedVersion < VERSION) ServerStart.initializeIdentity(statement);
        }
        connection.commit();
        connection.setAutoCommit(true);
    }

    /** Creates a cluster in a database that has none, and refuses one that would need a migration. */
    static void createIfAbsent(Connection connection, int shardCount) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            long version = readVersion(statement);
            if (version == 0) {
                migrate(connection, shardCount);
            } else if (version < VERSION) {
                throw createRefusal("the store is not empty: it holds a cluster of an earlier release");
            } else {
                try (PreparedStatement update = connection.prepareStatement(ADD_SHARDS_TO_UNUSED_CLUSTER)) {
                    update.setInt(1, shardCount);
                    update.execute();
                }
            }
        }
    }

    /** Returns the cluster's layout, or throws if this version of fenceq cannot use the database safely. */
    static StoreLayout checkDatabase(Connection connection) throws SQLException {
        return checkDatabase(connection, VERSION);
    }

    /** Also accepts the schemas since {@code minVersion}. */
    static StoreLayout checkDatabase(Connection connection, int minVersion) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            long version = readVersion(statement);
            if (version == 0) throw createRefusal("the database holds no cluster");
            if (version < minVersion || version > VERSION) {
                throw createRefusal("the schema has version " + version + ", but this version of fenceq supports only "
                        + VERSION
                        + (version > VERSION
                                ? "; upgrade fenceq"
                                : "; a broker of this release migrates it at its start"));
            }
            // The server's default is overridden rather than refused, because it is a setting of each session.
            statement.execute("SELECT set_config('synchronous_commit', CASE current_setting('synchronous_commit')"
                    + " WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, false)");
            statement.execute("SELECT fenceq.check_durability()");
            try (ResultSet unlogged = statement.executeQuery("SELECT relname FROM pg_class WHERE relkind = 'r'"
                    + " AND relnamespace = 'fenceq'::regnamespace AND relpersistence <> 'p'")) {
                if (unlogged.next()) {
                    throw createRefusal("the table fenceq." + unlogged.getString(1)
                            + " is unlogged, which can lose a confirmed commit; use ALTER TABLE ... SET LOGGED");
                }
            }
            int shardCount = (int) queryLong(statement, "SELECT shard_count FROM fenceq.cluster");
            long clusterId = queryLong(statement, "SELECT cluster_id FROM fenceq.cluster");
            return new StoreLayout(clusterId, 1, Collections.nCopies(shardCount, 0));
        }
    }

    static SQLException createRefusal(String reason) {
        return new SQLException(reason, REFUSED_STATE);
    }

    static boolean isRefusal(Exception failure) {
        return failure instanceof SQLException e && REFUSED_STATE.equals(e.getSQLState());
    }

    private static void createCluster(Statement statement, int shardCount) throws SQLException {
        long clusterId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
        statement.execute("INSERT INTO fenceq.cluster VALUES (" + clusterId + ", " + shardCount + ")");
        statement.execute("INSERT INTO fenceq.leases SELECT generate_series(0, shard_count - 1) FROM fenceq.cluster");
        statement.execute("INSERT INTO fenceq.checkpoints SELECT shard FROM fenceq.leases");
    }

    private static long readVersion(Statement statement) throws SQLException {
        if (!hasTable(statement, "migrations")) return 0;
        return queryLong(statement, "SELECT coalesce(max(version), 0) FROM fenceq.migrations");
    }

    static boolean hasTable(Statement statement, String name) throws SQLException {
        return queryLong(
                        statement,
                        "SELECT count(*) FROM pg_tables WHERE schemaname = 'fenceq' AND tablename = '" + name + "'")
                > 0;
    }

    static long queryLong(Statement statement, String sql) throws SQLException {
        try (ResultSet result = statement.executeQuery(sql)) {
            result.next();
            return result.getLong(1);
        }
    }

    private static String readMigration(long version) {
        try {
            return Resources.toString(Resources.getResource(Schema.class, "migration-" + version + ".sql"), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
