package io.fenceq.store.postgres;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import io.fenceq.store.Mutations;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Applies the net effect of logged commits to the row tables, and deletes expired rows. Most rows are deleted again
 * before the next checkpoint, and so never reach a table.
 *
 * <p>A checkpoint does not change the state of a shard. Any client may therefore write one at any time, without a lease
 * and with an asynchronous commit.
 */
final class Checkpointer {
    private static final long INTERVAL_MILLIS = 2_000;
    private static final long POLL_INTERVAL_MILLIS = 20;
    private static final int MAX_SHARDS_PER_STATEMENT = 64;
    private static final long MAX_BYTES_PER_STATEMENT = 16 << 20;
    private static final int MAX_EXPIRED_ROWS_PER_SHARD = 1_000;

    /** Returns each shard's checkpoint and last sequence, and the commits between them up to a total size. */
    private static final String READ_COMMITS = """
            SELECT shard, checkpoint_sequence, last_sequence, sequence, shard_time_millis, mutations FROM (
              SELECT k.shard, k.sequence AS checkpoint_sequence, l.last_sequence, c.sequence, c.shard_time_millis,
                c.mutations, sum(length(c.mutations)) OVER (ORDER BY k.shard, c.sequence
                  ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS preceding_bytes
              FROM fenceq.checkpoints k CROSS JOIN %s l
              LEFT JOIN LATERAL (SELECT * FROM fenceq.commits WHERE shard = k.shard AND sequence > k.sequence OFFSET 0)
                c ON true
              WHERE k.shard = ANY (?)
            ) c WHERE sequence IS NULL OR coalesce(preceding_bytes, 0) < ? ORDER BY shard, sequence""".formatted(LatestRowQuery.formatLeaseSubquery("k.shard"));

    /**
     * Deletes by ctid, because with the statistics of an empty table, a join would scan that table. Only a checkpoint
     * updates a row, and a concurrent one removes the shard from {@code advanced}.
     */
    private static final String APPLY_CHANGES = """
            deleted_%1$s AS (
              DELETE FROM %2$s WHERE ctid = ANY (ARRAY(
                SELECT r.ctid FROM unnest(?::int[], ?::bytea[]) d(shard, key),
                LATERAL (SELECT ctid FROM %2$s WHERE shard = d.shard AND key = d.key OFFSET 0) r
                WHERE (d.shard IN (SELECT shard FROM advanced)) IS TRUE))
            ), upserted_%1$s AS (
              INSERT INTO %2$s SELECT shard, nullif(expires_at_millis, %3$s), key, value
              FROM unnest(?::int[], ?::bigint[], ?::bytea[], ?::bytea[]) p(shard, expires_at_millis, key, value)
              WHERE (shard IN (SELECT shard FROM advanced)) IS TRUE
              ON CONFLICT (shard, key) DO UPDATE SET value = excluded.value, expires_at_millis = excluded.expires_at_millis
            )""";

    /** Takes effect for the shards whose checkpoint no other session has advanced meanwhile. */
    private static final String WRITE_CHECKPOINTS =
            """
            WITH advanced AS (
              UPDATE fenceq.checkpoints k SET sequence = n.sequence, shard_time_millis = n.shard_time_millis
              FROM unnest(?::int[], ?::bigint[], ?::bigint[], ?::bigint[]) n(shard, old_sequence, sequence, shard_time_millis)
              WHERE k.shard = n.shard AND k.sequence = n.old_sequence
              RETURNING k.shard, n.old_sequence, n.sequence
            ), truncated AS (
              DELETE FROM fenceq.commits WHERE ctid = ANY (ARRAY(
                SELECT c.ctid FROM advanced a, LATERAL (SELECT ctid FROM fenceq.commits
                  WHERE shard = a.shard AND sequence > a.old_sequence AND sequence <= a.sequence OFFSET 0) c))
            ), %s, %s
            SELECT shard, sequence FROM advanced""".formatted(formatApplyChanges(RowTable.ROWS), formatApplyChanges(RowTable.RETAINED_ROWS));

    /**
     * Uses the checkpoint's shard time, which no read's shard time is below, and its row lock, which excludes a
     * concurrent checkpoint. One may still replace a row between this statement's snapshot and its lock, and PostgreSQL
     * before 15.15 does not recheck a ctid then, so the DELETE repeats the condition. Returns the shards that may have more expired rows.
     */
    private static final String DELETE_EXPIRED_ROWS = """
            WITH deleted AS (
              DELETE FROM %1$s d WHERE ctid = ANY (ARRAY(
                SELECT r.ctid
                FROM (SELECT * FROM fenceq.checkpoints WHERE shard = ANY (?) FOR UPDATE SKIP LOCKED) k,
                LATERAL (SELECT ctid FROM %1$s WHERE shard = k.shard AND expires_at_millis <= k.shard_time_millis
                  ORDER BY expires_at_millis LIMIT %2$s) r))
                AND (expires_at_millis <= (SELECT shard_time_millis FROM fenceq.checkpoints WHERE shard = d.shard)) IS TRUE
              RETURNING shard
            )
            SELECT shard FROM deleted GROUP BY shard HAVING count(*) = %2$s""";

    private final Session session;
    private final CommitTails tails;

    Checkpointer(Session session, CommitTails tails) {
        this.session = session;
        this.tails = tails;
    }

    /** Periodically checkpoints every {@code threadCount}th shard to which this client has committed. */
    void runPeriodically(int threadIndex, int threadCount) throws SQLException, InterruptedException {
        session.disableSynchronousCommit();
        Set<Integer> unsweptShards = new TreeSet<>();
        while (true) {
            long nextRoundNanos = System.nanoTime() + MILLISECONDS.toNanos(INTERVAL_MILLIS);
            List<Integer> shards = new ArrayList<>();
            for (int shard = threadIndex; shard < tails.getShardCount(); shard += threadCount) {
                if (!tails.getTail(shard).isEmpty()) shards.add(shard);
            }
            checkpointShards(shards);
            unsweptShards.addAll(shards);
            do {
                deleteExpiredRows(unsweptShards);
                if (unsweptShards.isEmpty()) Thread.sleep(POLL_INTERVAL_MILLIS);
            } while (System.nanoTime() - nextRoundNanos < 0 && !tails.isCheckpointUrgent());
        }
    }

    /** Returns once the rows of {@code shards} include every commit that preceded this call. */
    void checkpointShards(Collection<Integer> shards) throws SQLException {
        for (List<Integer> batch : Iterables.partition(shards, MAX_SHARDS_PER_STATEMENT)) {
            // A shard's target is its last sequence when it is first read, so new commits do not prolong this loop.
            SortedMap<Integer, Long> targetByShard = new TreeMap<>();
            for (int shard : batch) targetByShard.put(shard, Long.MAX_VALUE);
            while (!targetByShard.isEmpty()) writeCheckpoints(readCommits(targetByShard), targetByShard);
        }
    }

    private Collection<Checkpoint> readCommits(Map<Integer, Long> targetByShard) throws SQLException {
        SortedMap<Integer, Checkpoint> checkpointByShard = new TreeMap<>();
        session.executeQuery(
                READ_COMMITS,
                row -> {
                    int shard = row.getInt(1);
                    long checkpointSequence = row.getLong(2);
                    if (!targetByShard.containsKey(shard)) return;
                    targetByShard.merge(shard, row.getLong(3), Math::min);
                    if (recordProgress(shard, checkpointSequence, targetByShard)) return;
                    Checkpoint checkpoint = checkpointByShard.computeIfAbsent(
                            shard, unused -> new Checkpoint(shard, checkpointSequence));
                    if (row.getLong(4) != ++checkpoint.sequence) {
                        throw new SQLException(
                                "fenceq.commits lacks a row: shard=" + shard + ", sequence=" + checkpoint.sequence);
                    }
                    checkpoint.shardTimeMillis = row.getLong(5);
                    RowChange.readMutations(row.getBytes(6), firstByte -> true, checkpoint.changesByKey::put);
                },
                toArray(targetByShard.keySet()),
                MAX_BYTES_PER_STATEMENT);
        return checkpointByShard.values();
    }

    private void writeCheckpoints(Collection<Checkpoint> checkpoints, Map<Integer, Long> targetByShard)
            throws SQLException {
        if (checkpoints.isEmpty()) return;
        var sequences = new Columns(int.class, long.class, long.class, long.class);
        var rows = new TableChanges();
        var retainedRows = new TableChanges();
        for (Checkpoint checkpoint : checkpoints) {
            int shard = checkpoint.shard;
            sequences.addRow(shard, checkpoint.oldSequence, checkpoint.sequence, checkpoint.shardTimeMillis);
            checkpoint.changesByKey.forEach((key, change) -> {
                TableChanges table = RowTable.forKey(key) == RowTable.ROWS ? rows : retainedRows;
                byte[] value = change.copyValue(checkpoint.shardTimeMillis);
                if (value == null) table.deletes.addRow(shard, key);
                else table.puts.addRow(shard, change.expiresAtMillis(), key, value);
            });
        }
        session.executeQuery(
                WRITE_CHECKPOINTS,
                row -> recordProgress(row.getInt(1), row.getLong(2), targetByShard),
                Columns.toParameters(sequences, rows.deletes, rows.puts, retainedRows.deletes, retainedRows.puts));
    }

    /** Returns whether {@code shard} has reached its target, which is then removed. */
    private boolean recordProgress(int shard, long checkpointSequence, Map<Integer, Long> targetByShard) {
        tails.getTail(shard).trimThrough(checkpointSequence);
        return targetByShard.computeIfPresent(shard, (unused, target) -> target > checkpointSequence ? target : null)
                == null;
    }

    /** Leaves those of {@code shards} in the set that have more expired rows than one statement deletes. */
    void deleteExpiredRows(Set<Integer> shards) throws SQLException {
        Set<Integer> unfinishedShards = new HashSet<>();
        for (List<Integer> batch : Iterables.partition(shards, MAX_SHARDS_PER_STATEMENT)) {
            for (RowTable table : RowTable.values()) {
                session.executeQuery(
                        DELETE_EXPIRED_ROWS.formatted(table.qualifiedName, MAX_EXPIRED_ROWS_PER_SHARD),
                        row -> unfinishedShards.add(row.getInt(1)),
                        toArray(batch));
            }
        }
        shards.retainAll(unfinishedShards);
    }

    private static int[] toArray(Collection<Integer> shards) {
        return shards.stream().mapToInt(Integer::intValue).toArray();
    }

    private static String formatApplyChanges(RowTable table) {
        return APPLY_CHANGES.formatted(table, table.qualifiedName, Mutations.NEVER_EXPIRES);
    }

    /** The net effect of one shard's commits with {@code oldSequence < sequence <= this.sequence}. */
    private static final class Checkpoint {
        final int shard;
        final long oldSequence;
        final NavigableMap<byte[], RowChange> changesByKey = RowChange.createIndex();
        long sequence;
        long shardTimeMillis;

        Checkpoint(int shard, long oldSequence) {
            this.shard = shard;
            this.oldSequence = oldSequence;
            sequence = oldSequence;
        }
    }

    private static final class TableChanges {
        final Columns deletes = new Columns(int.class, byte[].class);
        final Columns puts = new Columns(int.class, long.class, byte[].class, byte[].class);
    }
}
