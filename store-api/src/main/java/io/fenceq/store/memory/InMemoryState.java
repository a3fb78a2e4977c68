package io.fenceq.store.memory;

import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The state of a store, synchronous and deterministic. It is not thread-safe. */
public final class InMemoryState {
    private final Map<Integer, Shard> shards = new HashMap<>();

    public WriteResult write(WriteOperation operation) {
        Shard shard = getShard(operation.shard());
        LeaseRules.Decision decision = LeaseRules.decideWrite(shard.lease, operation);
        shard.lease = decision.lease();
        if (decision.appliesMutations()) {
            ((WriteOperation.Commit) operation).mutations().forEach(shard);
        }
        return decision.result();
    }

    /** Returns null if this state has not applied the operation's {@code minSequence}. */
    public @Nullable ReadResult read(ReadOperation operation) {
        Shard shard = getShard(operation.shard());
        return switch (LeaseRules.decideRead(shard.lease, operation)) {
            case FENCED -> ReadResult.FENCED;
            case NOT_APPLIED -> null;
            case SERVE ->
                operation instanceof ReadOperation.Scan scan
                        ? shard.scanRows(scan)
                        : shard.getValues((ReadOperation.Get) operation);
        };
    }

    /** Checks a call of {@link Store#onReadSkipped}. A tenure that has been fenced can commit nothing, so it may be wrong. */
    public void checkRowAbsent(int shard, long tenureEpoch, byte[] key) {
        if (read(new ReadOperation.Get(shard, tenureEpoch, 0, List.of(key))) instanceof ReadResult.Values result
                && result.values().get(0) != null) {
            throw new AssertionError("tenureEpoch=" + tenureEpoch + " of shard=" + shard
                    + " skipped the read of an existing row with key="
                    + HexFormat.of().formatHex(key));
        }
    }

    public LeaseRecord getLease(int shard) {
        return getShard(shard).lease;
    }

    private Shard getShard(int shard) {
        return shards.computeIfAbsent(shard, unused -> new Shard());
    }

    private static ReadResult.Row copyRow(Map.Entry<byte[], Value> row) {
        return new ReadResult.Row(row.getKey().clone(), row.getValue().bytes().clone());
    }

    @SuppressWarnings("ArrayRecordComponent") // Values are never compared.
    private record Value(byte[] bytes, long expiresAtMillis) {}

    private static final class Shard implements Mutations.Visitor {
        final NavigableMap<byte[], Value> rows = new TreeMap<>(Arrays::compareUnsigned);
        final Map<ByteBuffer, Value> unscannedRows = new HashMap<>();
        final Map<ByteBuffer, Long> promisedExpiries = new HashMap<>();
        LeaseRecord lease = LeaseRecord.INITIAL;

        @Override
        public void put(byte[] key, byte[] value, long expiresAtMillis) {
            checkPromise(key, expiresAtMillis);
            if (isScanned(key)) rows.put(key, new Value(value, expiresAtMillis));
            else unscannedRows.put(ByteBuffer.wrap(key), new Value(value, expiresAtMillis));
        }

        @Override
        public void delete(byte[] key) {
            checkPromise(key, 0);
            if (isScanned(key)) rows.remove(key);
            else unscannedRows.remove(ByteBuffer.wrap(key));
        }

        private static boolean isScanned(byte[] key) {
            return Byte.toUnsignedInt(key[0]) < Store.FIRST_UNSCANNED_KEY_BYTE;
        }

        /** Enforces the contract of {@link ArchivedKeys}, on which the built-in store relies. */
        private void checkPromise(byte[] key, long expiresAtMillis) {
            if (!ArchivedKeys.isArchived(key[0]) || expiresAtMillis == Mutations.NEVER_EXPIRES) return;
            Long promisedMillis = promisedExpiries.put(ByteBuffer.wrap(key), expiresAtMillis);
            if (promisedMillis != null && promisedMillis > Math.max(expiresAtMillis, lease.shardTimeMillis())) {
                throw new AssertionError("a row of table " + key[0] + " ends at " + expiresAtMillis
                        + ", but was promised until " + promisedMillis);
            }
        }

        boolean isVisible(Value value) {
            return !LeaseRules.isExpired(value.expiresAtMillis(), lease.shardTimeMillis());
        }

        ReadResult getValues(ReadOperation.Get get) {
            List<byte @Nullable []> values = new ArrayList<>();
            for (byte[] key : get.keys()) {
                Value value = isScanned(key) ? rows.get(key) : unscannedRows.get(ByteBuffer.wrap(key));
                values.add(value != null && isVisible(value) ? value.bytes().clone() : null);
            }
            return new ReadResult.Values(lease.lastSequence(), values);
        }

        ReadResult scanRows(ReadOperation.Scan scan) {
            List<ReadResult.Row> found = new ArrayList<>();
            long foundBytes = 0;
            for (Map.Entry<byte[], Value> row : rows.tailMap(scan.fromKey()).entrySet()) {
                if (Arrays.compareUnsigned(row.getKey(), scan.toKey()) >= 0) break;
                if (!isVisible(row.getValue())) continue;
                found.add(copyRow(row));
                foundBytes += (long) row.getKey().length + row.getValue().bytes().length;
                // A store may report hasMore whenever it reaches a limit, so callers are tested against that.
                if (found.size() >= scan.maxRows() || foundBytes >= scan.maxBytes()) {
                    return new ReadResult.Rows(lease.lastSequence(), found, true);
                }
            }
            return new ReadResult.Rows(lease.lastSequence(), found, false);
        }
    }
}
