package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.CombinedTask;
import io.fenceq.core.proto.KeyRecord;
import io.fenceq.core.proto.PriorityCount;
import io.fenceq.core.proto.TaskPointer;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.Mutations;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Presents the combined rows of one shard as the ordinary rows that they stand for, so that the other checks apply to them. */
final class CombinedRows {
    private final Map<ByteString, CombinedTask> tasksByCombinedKey = new HashMap<>();
    private final SetMultimap<ByteString, CombinedTask> tasksByKeyRow = LinkedHashMultimap.create();

    /** The rows of tasks, bodies and indexes for which a combined row stands. */
    private final Set<ByteString> impliedKeys = new HashSet<>();

    private final Set<ByteString> storedKeyRows = new HashSet<>();

    void expandCommit(CommittedShard shard, Mutations mutations, Mutations.Visitor visitor) {
        Set<ByteString> missingTaskRows = new HashSet<>();
        Set<ByteString> changedKeyRows = new LinkedHashSet<>();
        mutations.forEach(new Mutations.Visitor() {
            @Override
            public void put(byte[] key, byte[] value, long expiresAtMillis) {
                if (key[0] == RowKeys.COMBINED_TASK && tasksByCombinedKey.containsKey(ByteString.copyFrom(key)))
                    delete(key);
            }

            @Override
            public void delete(byte[] key) {
                if (key[0] != RowKeys.COMBINED_TASK) return;
                CombinedTask task = tasksByCombinedKey.remove(ByteString.copyFrom(key));
                checkInvariant(task != null, "shard=%s deleted an absent combined row", shard.id);
                for (ByteString impliedKey : expandTask(requireNonNull(task)).keySet()) {
                    impliedKeys.remove(impliedKey);
                    if (impliedKey.byteAt(0) == RowKeys.TASK) missingTaskRows.add(impliedKey);
                    else visitor.delete(impliedKey.toByteArray());
                }
                ByteString keyRow = task.getRecord().getKeyRow();
                if (tasksByKeyRow.remove(keyRow, task)) changedKeyRows.add(keyRow);
            }
        });
        mutations.forEach(new Mutations.Visitor() {
            @Override
            public void put(byte[] key, byte[] value, long expiresAtMillis) {
                ByteString rowKey = ByteString.copyFrom(key);
                if (key[0] == RowKeys.COMBINED_TASK) {
                    checkInvariant(expiresAtMillis == Mutations.NEVER_EXPIRES, "a combined row expires");
                    CombinedTask task = CommittedState.parse(CombinedTask.parser(), value);
                    addCombinedRow(shard, rowKey, task, visitor);
                    missingTaskRows.remove(task.getTaskRow());
                    ByteString keyRow = task.getRecord().getKeyRow();
                    if (!keyRow.isEmpty() && tasksByKeyRow.put(keyRow, task)) changedKeyRows.add(keyRow);
                    return;
                }
                checkIsNotImplied(shard, rowKey);
                missingTaskRows.remove(rowKey);
                if (key[0] == RowKeys.KEY) storedKeyRows.add(rowKey);
                visitor.put(key, value, expiresAtMillis);
            }

            @Override
            public void delete(byte[] key) {
                if (key[0] == RowKeys.COMBINED_TASK) return;
                ByteString rowKey = ByteString.copyFrom(key);
                checkIsNotImplied(shard, rowKey);
                if (key[0] == RowKeys.KEY) {
                    storedKeyRows.remove(rowKey);
                    changedKeyRows.add(rowKey);
                } else {
                    visitor.delete(key);
                }
            }
        });
        checkInvariant(missingTaskRows.isEmpty(), "shard=%s deleted a combined row without its task's row", shard.id);
        changedKeyRows.removeAll(storedKeyRows);
        for (ByteString keyRow : changedKeyRows) {
            Set<CombinedTask> tasks = tasksByKeyRow.get(keyRow);
            if (tasks.isEmpty()) visitor.delete(keyRow.toByteArray());
            else visitor.put(keyRow.toByteArray(), deriveKey(tasks).toByteArray(), Mutations.NEVER_EXPIRES);
        }
    }

    private void addCombinedRow(CommittedShard shard, ByteString key, CombinedTask task, Mutations.Visitor visitor) {
        TaskRecord record = task.getRecord();
        checkInvariant(
                key.equals(createKey(RowKeys.COMBINED_TASK, record)), "a combined row has the record %s", record);
        expandTask(task).forEach((impliedKey, value) -> {
            checkIsNotImplied(shard, impliedKey);
            checkInvariant(
                    !shard.derivedRows.containsKey(impliedKey),
                    "a row of table %s exists beside the combined row of %s",
                    impliedKey.byteAt(0),
                    record);
            impliedKeys.add(impliedKey);
            visitor.put(impliedKey.toByteArray(), value.toByteArray(), Mutations.NEVER_EXPIRES);
        });
        tasksByCombinedKey.put(key, task);
    }

    private static Map<ByteString, ByteString> expandTask(CombinedTask task) {
        TaskRecord record = task.getRecord();
        checkInvariant(
                record.getState() == TaskState.LEASED
                        || record.getState() == TaskState.READY
                        || (record.getState() == TaskState.DELAYED && record.getRunAt() == 0)
                        || record.getIsSuccessor(),
                "a combined row has the record %s",
                record);
        ByteString pointer =
                TaskPointer.newBuilder().setTaskRow(task.getTaskRow()).build().toByteString();
        Map<ByteString, ByteString> rows = new LinkedHashMap<>();
        rows.put(task.getTaskRow(), record.toByteString());
        if (!task.getBody().isEmpty() || record.getBodyBytes() == 0)
            rows.put(createKey(RowKeys.BODY, record), task.getBody());
        for (ByteString indexKey : ConsistentRows.listIndexKeys(record, record.getQueueId()))
            rows.put(indexKey, pointer);
        return rows;
    }

    /** Returns the record of an ordering key that has no row, and therefore no task but {@code tasks}. */
    private static KeyRecord deriveKey(Set<CombinedTask> tasks) {
        CombinedTask first = Collections.min(
                tasks, Comparator.comparingLong(task -> task.getRecord().getTaskId()));
        Map<Integer, Long> countsByPriority = new TreeMap<>();
        for (CombinedTask task : tasks) countsByPriority.merge(task.getRecord().getSuccessorPriority(), 1L, Long::sum);
        countsByPriority.remove(0);
        var key = KeyRecord.newBuilder();
        countsByPriority.forEach((priority, count) -> key.addSuccessorPriorities(
                PriorityCount.newBuilder().setPriority(priority).setTaskCount(count)));
        return key.setCurrentTaskRow(first.getTaskRow())
                .setCurrentTaskId(first.getRecord().getTaskId())
                .setSuccessorCount(tasks.size() - 1)
                .build();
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
