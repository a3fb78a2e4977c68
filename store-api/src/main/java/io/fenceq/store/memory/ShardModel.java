package io.fenceq.store.memory;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The lease and all rows of one shard, for comparisons of a source with its copy. */
public final class ShardModel implements Mutations.Visitor {
    @SuppressWarnings("ArrayRecordComponent") // Compared as text.
    public record Row(byte[] value, long expiresAtMillis) {}

    public final NavigableMap<byte[], Row> rowsByKey = new TreeMap<>(Arrays::compareUnsigned);
    private LeaseRecord lease = LeaseRecord.INITIAL;

    public WriteResult applyOperation(WriteOperation operation) {
        LeaseRules.Decision decision = LeaseRules.decideWrite(lease, operation);
        lease = decision.lease();
        if (decision.appliesMutations())
            ((WriteOperation.Commit) operation).mutations().forEach(this);
        return decision.result();
    }

    public LeaseRecord getLease() {
        return lease;
    }

    ReadResult getValues(ReadOperation.Get get) {
        if (LeaseRules.decideRead(lease, get) == LeaseRules.ReadDecision.FENCED) return ReadResult.FENCED;
        List<byte @Nullable []> values = new ArrayList<>();
        for (byte[] key : get.keys()) {
            Row row = rowsByKey.get(key);
            values.add(
                    row == null || LeaseRules.isExpired(row.expiresAtMillis(), lease.shardTimeMillis())
                            ? null
                            : row.value());
        }
        return new ReadResult.Values(lease.lastSequence(), values);
    }

    ReadResult scanRows(ReadOperation.Scan scan) {
        if (LeaseRules.decideRead(lease, scan) == LeaseRules.ReadDecision.FENCED) return ReadResult.FENCED;
        List<ReadResult.Row> rows = rowsByKey.subMap(scan.fromKey(), scan.toKey()).entrySet().stream()
                .filter(row -> !LeaseRules.isExpired(row.getValue().expiresAtMillis(), lease.shardTimeMillis()))
                .limit(scan.maxRows())
                .map(row -> new ReadResult.Row(row.getKey(), row.getValue().value()))
                .toList();
        return new ReadResult.Rows(lease.lastSequence(), rows, rows.size() == scan.maxRows());
    }

    public ShardModel copyShard() {
        var copy = new ShardModel();
        copy.lease = lease;
        copy.rowsByKey.putAll(rowsByKey);
        return copy;
    }

    /** Describes the rows that exist at {@code shardTimeMillis}, by their keys in hexadecimal. */
    public Map<String, String> describeRows(long shardTimeMillis) {
        Map<String, String> descriptions = new TreeMap<>();
        rowsByKey.forEach((key, row) -> {
            if (!LeaseRules.isExpired(row.expiresAtMillis(), shardTimeMillis))
                descriptions.put(
                        HexFormat.of().formatHex(key),
                        Arrays.hashCode(row.value()) + " until " + row.expiresAtMillis());
        });
        return descriptions;
    }

    public Map<String, String> describeRows() {
        return describeRows(lease.shardTimeMillis());
    }

    @Override
    public void put(byte[] key, byte[] value, long expiresAtMillis) {
        rowsByKey.put(key, new Row(value, expiresAtMillis));
    }

    @Override
    public void delete(byte[] key) {
        rowsByKey.remove(key);
    }
}
