package io.fenceq.store.postgres;

import static java.util.Objects.requireNonNull;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Serves many read operations from one snapshot of the row tables, overlaid with the cached commits. If a shard has
 * commits that neither includes, as after a takeover, it writes a checkpoint and reads again.
 */
final class RowReader {
    private static final int MAX_ATTEMPTS = 3;
    private static final byte[] SCANNED_KEYS_END = {(byte) Store.FIRST_UNSCANNED_KEY_BYTE};
    private static final int SHARD_STATE = -1;
    private static final int SCANNED_ROW = -2;

    /** OFFSET 0 fixes the join order. With the statistics of an empty table, the planner would scan the table for the keys. */
    private static final String GET_ROWS = """
            SELECT g.key_index, g.read_index, r.expires_at_millis, NULL, NULL, NULL, NULL, r.value
            FROM unnest(?::int[], ?::int[], ?::int[], ?::bytea[]) g(read_index, key_index, shard, key),
            LATERAL (SELECT * FROM %s WHERE shard = g.shard AND key = g.key OFFSET 0) r""";

    /**
     * The first column is SHARD_STATE, SCANNED_ROW or the index of a Get's key. A scan leaves out the keys that its
     * overlay replaces, so that they do not count toward its limits.
     */
    private static final String READ_ROWS = """
            SELECT %1$s, s.shard, l.tenure_epoch, l.last_sequence, k.sequence, k.shard_time_millis, NULL::bytea, NULL::bytea
            FROM unnest(?::int[]) s(shard), %5$s l, %6$s k
            UNION ALL %3$s UNION ALL %4$s UNION ALL
            SELECT %2$s, s.read_index, NULL, NULL, NULL, NULL, r.key, r.value
            FROM unnest(?::int[], ?::int[], ?::bigint[], ?::bytea[], ?::bytea[], ?::int[], ?::int[])
              s(read_index, shard, shard_time_millis, from_key, to_key, max_rows, max_bytes),
            %6$s k, LATERAL (
              SELECT key, value, sum(length(key) + length(value)) OVER (ORDER BY key
                ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS preceding_bytes
              FROM fenceq.rows
              WHERE shard = s.shard AND key >= s.from_key AND key < s.to_key
                AND (expires_at_millis <= greatest(s.shard_time_millis, k.shard_time_millis)) IS NOT TRUE
                AND int4send(s.read_index) || key NOT IN (
                  SELECT int4send(read_index) || key FROM unnest(?::int[], ?::bytea[]) c(read_index, key))
              ORDER BY key LIMIT greatest(s.max_rows, 1)) r
            WHERE (r.preceding_bytes >= s.max_bytes) IS NOT TRUE""".formatted(
                    SHARD_STATE,
                    SCANNED_ROW,
                    GET_ROWS.formatted(RowTable.ROWS.qualifiedName),
                    GET_ROWS.formatted(RowTable.RETAINED_ROWS.qualifiedName),
                    LatestRowQuery.formatLeaseSubquery("s.shard"),
                    LatestRowQuery.formatSubquery("fenceq.checkpoints", "shard", "s.shard"));

    private record ShardState(LeaseRecord lease, long checkpointSequence, long checkpointTimeMillis) {}

    private final Session session;
    private final CommitTails tails;
    private final Checkpointer checkpointer;

    RowReader(Session session, CommitTails tails) throws SQLException {
        this.session = session;
        this.tails = tails;
        checkpointer = new Checkpointer(session, tails);
        session.disableSynchronousCommit();
    }

    List<ReadResult> readOperations(List<ReadOperation> operations) throws SQLException {
        ReadResult[] results = new ReadResult[operations.size()];
        Set<Integer> outdatedShards = new TreeSet<>();
        for (int attempt = 1; ; attempt++) {
            List<Read> reads = new ArrayList<>();
            for (int i = 0; i < results.length; i++) {
                if (results[i] == null) reads.add(new Read(i, operations.get(i)));
            }
            Map<Integer, ShardState> stateByShard = fetchRows(reads);
            for (Read read : reads) {
                ReadResult result = read.createResult(requireNonNull(stateByShard.get(read.operation.shard())));
                if (result != null) results[read.resultIndex] = result;
                else if (attempt == MAX_ATTEMPTS) results[read.resultIndex] = ReadResult.UNAVAILABLE;
                else outdatedShards.add(read.operation.shard());
            }
            if (outdatedShards.isEmpty()) return Arrays.asList(results);
            checkpointer.checkpointShards(outdatedShards);
            outdatedShards.clear();
        }
    }

    private Map<Integer, ShardState> fetchRows(List<Read> reads) throws SQLException {
        var shards = new Columns(int.class);
        var keys = new Columns(int.class, int.class, int.class, byte[].class);
        var retainedKeys = new Columns(int.class, int.class, int.class, byte[].class);
        var scans = new Columns(int.class, int.class, long.class, byte[].class, byte[].class, int.class, int.class);
        var replacedKeys = new Columns(int.class, byte[].class);
        reads.stream().map(read -> read.operation.shard()).distinct().forEach(shard -> shards.addRow(shard));
        for (int readIndex = 0; readIndex < reads.size(); readIndex++) {
            Read read = reads.get(readIndex);
            if (read.operation instanceof ReadOperation.Scan scan) {
                byte[] toKey =
                        Arrays.compareUnsigned(scan.toKey(), SCANNED_KEYS_END) < 0 ? scan.toKey() : SCANNED_KEYS_END;
                scans.addRow(
                        readIndex,
                        scan.shard(),
                        read.overlay.shardTimeMillis(),
                        scan.fromKey(),
                        toKey,
                        scan.maxRows(),
                        scan.maxBytes());
                for (byte[] key : read.overlay.changedKeys()) replacedKeys.addRow(readIndex, key);
            } else {
                read.resolveKeys(readIndex, keys, retainedKeys);
            }
        }
        Map<Integer, ShardState> stateByShard = new HashMap<>();
        session.executeQuery(
                READ_ROWS,
                row -> {
                    switch (row.getInt(1)) {
                        case SHARD_STATE -> stateByShard.put(row.getInt(2), readShardState(row));
                        case SCANNED_ROW ->
                            reads.get(row.getInt(2)).rows.add(new ReadResult.Row(row.getBytes(7), row.getBytes(8)));
                        default -> reads.get(row.getInt(2)).addStoredValue(row);
                    }
                },
                Columns.toParameters(shards, keys, retainedKeys, scans, replacedKeys));
        return stateByShard;
    }

    /** The lease has only the fields on which a read depends. */
    private static ShardState readShardState(ResultSet row) throws SQLException {
        return new ShardState(
                new LeaseRecord(0, row.getLong(3), 0, "", 0, row.getLong(4), 0), row.getLong(5), row.getLong(6));
    }

    /** One attempt at one operation. The overlay precedes the snapshot, so the checkpoint is rarely outside its range. */
    private final class Read {
        final int resultIndex;
        final ReadOperation operation;
        final CommitTail.Overlay overlay;
        final List<ReadResult.Row> rows = new ArrayList<>();
        final List<byte @Nullable []> values = new ArrayList<>();
        final Map<Integer, Long> expiryByKeyIndex = new HashMap<>();

        Read(int resultIndex, ReadOperation operation) {
            this.resultIndex = resultIndex;
            this.operation = operation;
            overlay = tails.getTail(operation.shard()).createOverlay(operation);
        }

        /** Takes a Get's values from the overlay, and adds its other keys to the parameters. */
        void resolveKeys(int readIndex, Columns keys, Columns retainedKeys) {
            int changedCount = 0;
            for (byte[] key : ((ReadOperation.Get) operation).keys()) {
                if (changedCount < overlay.changedKeys().size()
                        && Arrays.equals(key, overlay.changedKeys().get(changedCount))) {
                    values.add(overlay.values().get(changedCount++));
                } else {
                    Columns table = RowTable.forKey(key) == RowTable.ROWS ? keys : retainedKeys;
                    table.addRow(readIndex, values.size(), operation.shard(), key);
                    values.add(null);
                }
            }
        }

        void addStoredValue(ResultSet row) throws SQLException {
            values.set(row.getInt(1), row.getBytes(8));
            long expiresAtMillis = row.getLong(3);
            if (!row.wasNull()) expiryByKeyIndex.put(row.getInt(1), expiresAtMillis);
        }

        /** Returns null if the read needs a checkpoint first. */
        @Nullable
        ReadResult createResult(ShardState state) {
            LeaseRules.ReadDecision decision = LeaseRules.decideRead(state.lease(), operation);
            if (decision == LeaseRules.ReadDecision.FENCED) return ReadResult.FENCED;
            if (decision == LeaseRules.ReadDecision.NOT_APPLIED) return ReadResult.UNAVAILABLE;
            long sequence = overlay.getCombinedSequence(state.checkpointSequence());
            if (sequence < operation.minSequence()) return null;
            if (operation instanceof ReadOperation.Scan scan) return mergeRows(scan, sequence);

            long shardTimeMillis = Math.max(overlay.shardTimeMillis(), state.checkpointTimeMillis());
            expiryByKeyIndex.forEach((keyIndex, expiresAtMillis) -> {
                if (LeaseRules.isExpired(expiresAtMillis, shardTimeMillis)) values.set(keyIndex, null);
            });
            return new ReadResult.Values(sequence, values);
        }

        private ReadResult mergeRows(ReadOperation.Scan scan, long sequence) {
            for (int i = 0; i < overlay.values().size(); i++) {
                byte[] value = overlay.values().get(i);
                if (value != null)
                    rows.add(new ReadResult.Row(overlay.changedKeys().get(i), value));
            }
            rows.sort(Comparator.comparing(ReadResult.Row::key, Arrays::compareUnsigned));
            ScanPage page = new ScanPage(scan);
            rows.forEach(page::addRow);
            return page.createResult(sequence);
        }
    }
}
