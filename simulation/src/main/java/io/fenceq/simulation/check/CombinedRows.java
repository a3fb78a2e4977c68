package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.CombinedTask;
import io.fenceq.core.proto.KeyRecord;
import io.fenceq.core.proto.TaskPointer;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.Mutations;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Presents each combined row of one shard as the ordinary rows that it stands for, so that the other checks apply to it. */
final class CombinedRows {
    private final Map<ByteString, Map<ByteString, ByteString>> impliedRowsByKey = new HashMap<>();
    private final Set<ByteString> impliedKeys = new HashSet<>();

    void expandCommit(CommittedShard shard, Mutations mutations, Mutations.Visitor visitor) {
        Set<ByteString> missingTaskRows = new HashSet<>();
        mutations.forEach(new Mutations.Visitor() {
            @Override
            public void put(byte[] key, byte[] value, long expiresAtMillis) {}

            @Override
            public void delete(byte[] key) {
                if (key[0] != RowKeys.COMBINED_TASK) return;
                Map<ByteString, ByteString> rows = impliedRowsByKey.remove(ByteString.copyFrom(key));
                checkInvariant(rows != null, "shard=%s deleted an absent combined row", shard.id);
                for (ByteString impliedKey : requireNonNull(rows).keySet()) {
                    impliedKeys.remove(impliedKey);
                    if (impliedKey.byteAt(0) == RowKeys.TASK) missingTaskRows.add(impliedKey);
                    else visitor.delete(impliedKey.toByteArray());
                }
            }
        });
        mutations.forEach(new Mutations.Visitor() {
            @Override
            public void put(byte[] key, byte[] value, long expiresAtMillis) {
                if (key[0] == RowKeys.COMBINED_TASK) {
                    checkInvariant(expiresAtMillis == Mutations.NEVER_EXPIRES, "a combined row expires");
                    addCombinedRow(shard, key, CommittedState.parse(CombinedTask.parser(), value), visitor);
                    return;
                }
                checkIsNotImplied(shard, ByteString.copyFrom(key));
                missingTaskRows.remove(ByteString.copyFrom(key));
                visitor.put(key, value, expiresAtMillis);
            }

            @Override
            public void delete(byte[] key) {
                if (key[0] == RowKeys.COMBINED_TASK) return;
                checkIsNotImplied(shard, ByteString.copyFrom(key));
                visitor.delete(key);
            }
        });
        checkInvariant(missingTaskRows.isEmpty(), "shard=%s deleted a combined row without its task's row", shard.id);
    }

    private void addCombinedRow(CommittedShard shard, byte[] key, CombinedTask task, Mutations.Visitor visitor) {
        TaskRecord record = task.getRecord();
        checkInvariant(
                record.getState() == TaskState.LEASED
                        && Arrays.equals(
                                key, createKey(RowKeys.COMBINED_TASK, record).toByteArray()),
                "a combined row has the record %s",
                record);
        Map<ByteString, ByteString> rows = new LinkedHashMap<>();
        rows.put(task.getTaskRow(), record.toByteString());
        rows.put(createKey(RowKeys.BODY, record), task.getBody());
        rows.put(
                createKey(RowKeys.getStateTable(TaskState.LEASED), record),
                TaskPointer.newBuilder().setTaskRow(task.getTaskRow()).build().toByteString());
        if (!record.getKeyRow().isEmpty()) {
            var keyRecord =
                    KeyRecord.newBuilder().setCurrentTaskRow(task.getTaskRow()).setCurrentTaskId(record.getTaskId());
            rows.put(record.getKeyRow(), keyRecord.build().toByteString());
        }
        rows.forEach((impliedKey, value) -> {
            checkIsNotImplied(shard, impliedKey);
            checkInvariant(
                    !shard.keysByRow.containsKey(impliedKey) && !shard.derivedRows.containsKey(impliedKey),
                    "a row of table %s exists beside the combined row of %s",
                    impliedKey.byteAt(0),
                    record);
            impliedKeys.add(impliedKey);
            visitor.put(impliedKey.toByteArray(), value.toByteArray(), Mutations.NEVER_EXPIRES);
        });
        impliedRowsByKey.put(ByteString.copyFrom(key), rows);
    }

    private void checkIsNotImplied(CommittedShard shard, ByteString key) {
        checkInvariant(
                !impliedKeys.contains(key),
                "shard=%s changed a row of table %s, for which a combined row stands",
                shard.id,
                key.byteAt(0));
    }

    private static ByteString createKey(byte table, TaskRecord record) {
        return ByteString.copyFrom(RowKeys.forPair(table, record.getQueueId(), record.getTaskId()));
    }
}
