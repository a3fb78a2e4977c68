package io.fenceq.store.postgres;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Applies the write operations of many shards in one statement. It decides them with {@link LeaseRules} against the
 * leases that it last saw, and the statement takes effect for each shard whose lease is still the same. The other shards
 * are decided again under a row lock.
 */
final class CommitWriter {
    static final String LEASE_COLUMNS =
            "epoch, tenure_epoch, owner, owner_name, view_version, last_sequence, shard_time_millis";

    /**
     * Every change of a lease raises its epoch or its sequence. A lease is written even if it does not change, so that
     * the commit waits for the synchronous standbys: after a crash or a cancelled wait, the primary shows commits that
     * they lack, and a repeated write must not be confirmed from those.
     */
    private static final String SWAP_LEASES = """
            WITH swapped AS (
              UPDATE fenceq.leases l
              SET (%1$s) = (n.epoch, n.tenure_epoch, n.owner, n.owner_name, n.view_version, n.last_sequence,
                n.shard_time_millis)
              FROM unnest(?::int[], ?::bigint[], ?::bigint[], ?::bigint[], ?::bigint[], ?::bigint[], ?::bigint[],
                ?::bigint[], ?::text[], ?::bigint[], ?::bigint[], ?::bigint[])
                n(shard, old_epoch, old_owner, old_sequence, old_time_millis, %1$s), %4$s latest
              WHERE l.ctid = latest.ctid AND (l.epoch, l.owner, l.last_sequence, l.shard_time_millis)
                = (n.old_epoch, n.old_owner, n.old_sequence, n.old_time_millis) AND fenceq.check_durability()
                AND %2$s
              RETURNING l.shard
            ), appended AS (
              INSERT INTO fenceq.commits
              SELECT * FROM unnest(?::int[], ?::bigint[], ?::bigint[], ?::bytea[]) c(shard)
              WHERE (shard IN (SELECT shard FROM swapped)) IS TRUE
            ), %3$s
            SELECT shard FROM swapped""".formatted(
                    LEASE_COLUMNS,
                    LossRecord.ALLOWS_WRITE,
                    Witness.RECORD_COMMIT,
                    LatestRowQuery.formatLeaseSubquery("n.shard"));

    private static final String LOCK_LEASES =
            "SELECT shard, " + LEASE_COLUMNS + " FROM fenceq.leases WHERE shard = ANY (?) ORDER BY shard FOR UPDATE";

    private final CommitTails tails;
    private final Witness witness;
    private final LeaseRecord[] lastSeenLeases;

    CommitWriter(CommitTails tails, Witness witness) {
        this.witness = witness;
        this.tails = tails;
        lastSeenLeases = new LeaseRecord[tails.getShardCount()];
        Arrays.fill(lastSeenLeases, LeaseRecord.INITIAL);
    }

    /** Reads the {@link #LEASE_COLUMNS}. */
    static LeaseRecord readLease(ResultSet row) throws SQLException {
        return new LeaseRecord(
                row.getLong("epoch"),
                row.getLong("tenure_epoch"),
                row.getLong("owner"),
                row.getString("owner_name"),
                row.getLong("view_version"),
                row.getLong("last_sequence"),
                row.getLong("shard_time_millis"));
    }

    List<WriteResult> writeOperations(Session session, List<WriteOperation> operations)
            throws SQLException, InterruptedException {
        // Backpressure. Meanwhile the requests time out, and the queue bounds their number.
        while (tails.isFull()) Thread.sleep(1);

        SortedMap<Integer, ShardWrite> pending = new TreeMap<>();
        for (int i = 0; i < operations.size(); i++) {
            pending.computeIfAbsent(operations.get(i).shard(), ShardWrite::new)
                    .indexes
                    .add(i);
        }
        WriteResult[] results = new WriteResult[operations.size()];
        Arrays.fill(results, WriteResult.UNKNOWN);
        List<ShardWrite> swapped = new ArrayList<>();
        swapLeases(session, operations, pending, swapped);
        witness.confirmCommit();
        swapped.forEach(write -> write.publishResults(results));
        if (pending.isEmpty()) return Arrays.asList(results);

        // Without the lock, a takeover could lose every race against an owner that commits continuously.
        swapped.clear();
        session.runInTransaction(() -> {
            int[] shards = pending.keySet().stream().mapToInt(Integer::intValue).toArray();
            session.executeQuery(LOCK_LEASES, row -> lastSeenLeases[row.getInt("shard")] = readLease(row), shards);
            swapLeases(session, operations, pending, swapped);
        });
        witness.confirmCommit();
        swapped.forEach(write -> write.publishResults(results));
        return Arrays.asList(results);
    }

    /** Moves the writes that take effect from {@code pending} to {@code swapped}. */
    private void swapLeases(
            Session session,
            List<WriteOperation> operations,
            Map<Integer, ShardWrite> pending,
            List<ShardWrite> swapped)
            throws SQLException {
        var expected = new Columns(int.class, long.class, long.class, long.class, long.class);
        var leases = new Columns(long.class, long.class, long.class, String.class, long.class, long.class, long.class);
        var commits = new Columns(int.class, long.class, long.class, byte[].class);
        for (ShardWrite write : pending.values()) {
            LeaseRecord old = lastSeenLeases[write.shard];
            write.decideOperations(old, operations);
            expected.addRow(write.shard, old.epoch(), old.owner(), old.lastSequence(), old.shardTimeMillis());
            LeaseRecord lease = write.lease;
            leases.addRow(
                    lease.epoch(),
                    lease.tenureEpoch(),
                    lease.owner(),
                    lease.ownerName(),
                    lease.viewVersion(),
                    lease.lastSequence(),
                    lease.shardTimeMillis());
            for (AppliedCommit commit : write.commits) {
                commits.addRow(write.shard, commit.sequence(), commit.shardTimeMillis(), commit.mutations());
            }
        }
        session.executeQuery(
                SWAP_LEASES,
                row -> swapped.add(pending.remove(row.getInt(1))),
                Columns.toParameters(expected, leases, commits, witness.startCommit(session)));
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record AppliedCommit(long sequence, long shardTimeMillis, byte[] mutations) {}

    /** The operations of one shard, and their effect as last decided. */
    private final class ShardWrite {
        final int shard;
        final List<Integer> indexes = new ArrayList<>();
        final List<WriteResult> results = new ArrayList<>();
        final List<AppliedCommit> commits = new ArrayList<>();
        LeaseRecord lease = LeaseRecord.INITIAL;

        ShardWrite(int shard) {
            this.shard = shard;
        }

        void decideOperations(LeaseRecord storedLease, List<WriteOperation> operations) {
            results.clear();
            commits.clear();
            lease = storedLease;
            for (int index : indexes) {
                LeaseRules.Decision decision = LeaseRules.decideWrite(lease, operations.get(index));
                lease = decision.lease();
                results.add(decision.result());
                if (decision.appliesMutations()) {
                    byte[] mutations = ((WriteOperation.Commit) operations.get(index))
                            .mutations()
                            .getEncoded();
                    commits.add(new AppliedCommit(lease.lastSequence(), lease.shardTimeMillis(), mutations));
                }
            }
        }

        /** Call once the transaction has committed. */
        void publishResults(WriteResult[] allResults) {
            lastSeenLeases[shard] = lease;
            for (AppliedCommit commit : commits) {
                tails.getTail(shard).appendCommit(commit.sequence(), commit.shardTimeMillis(), commit.mutations());
            }
            for (int i = 0; i < indexes.size(); i++) allResults[indexes.get(i)] = results.get(i);
        }
    }
}
