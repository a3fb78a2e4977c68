package io.fenceq.core.shard.row;

import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.protocol.v1.TaskState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the combined tasks that would have an index row in a range. It rules out most others by their slots alone. */
final class CombinedTaskScan {
    /** Slots are often ordered by task ID. Interleaved passes fill the page with low IDs early, in either direction. */
    private static final int PASS_COUNT = 32;

    /** An index has only tasks whose state tables are from {@code minStateTable} through {@code maxStateTable}. */
    private record Index(Function<TaskRow, byte @Nullable []> toKey, byte minStateTable, byte maxStateTable) {
        static Index forState(Function<TaskRow, byte @Nullable []> toKey, TaskState state) {
            return new Index(toKey, RowKeys.getStateTable(state), RowKeys.getStateTable(state));
        }
    }

    private CombinedTaskScan() {}

    /** Returns the first {@code maxCount} tasks with an index key from {@code fromKey} to before {@code toKey}. */
    static NavigableMap<byte[], TaskRow> findFirstTasks(TaskSlots slots, byte[] fromKey, byte[] toKey, long maxCount) {
        NavigableMap<byte[], TaskRow> tasksByKey = new TreeMap<>(Arrays::compareUnsigned);
        byte table = fromKey[0];
        boolean hasStateRows = table >= RowKeys.STATE_INDEX && table <= RowKeys.getStateTable(TaskState.DELAYED);
        boolean hasRankRows = table == RowKeys.FAIR_READY || table == RowKeys.INHERITING_READY;
        Index index;
        if (hasStateRows) index = new Index(TaskRow::getStateKey, table, toKey[0]);
        else if (hasRankRows) index = Index.forState(TaskRow::getRankKey, TaskState.READY);
        else if (table == RowKeys.SUCCESSOR) index = Index.forState(TaskRow::getSuccessorKey, TaskState.WAITING);
        else if (table == RowKeys.TIMER) index = Index.forState(TaskRow::getTimerKey, TaskState.DELAYED);
        else return tasksByKey;

        int prefixLength = Arrays.mismatch(fromKey, toKey);
        long queueId = (hasStateRows || hasRankRows) && prefixLength > Long.BYTES
                ? ByteBuffer.wrap(fromKey).getLong(1)
                : 0;
        RowDigest orderingKey = table == RowKeys.SUCCESSOR && prefixLength > RowDigest.ROW_KEY_BYTES
                ? RowDigest.fromRowKey(fromKey, 1)
                : null;
        boolean isOrderedByTaskId = orderingKey != null || (hasStateRows && queueId != 0);
        long maxTaskId = Long.MAX_VALUE;
        for (int pass = 0; pass < PASS_COUNT; pass++) {
            for (int slot = pass; slot < slots.getSlotLimit(); slot += PASS_COUNT) {
                if (queueId == 0 ? slots.getQueueId(slot) == 0 : slots.getQueueId(slot) != queueId) continue;
                byte stateTable = slots.getStateTable(slot);
                if (stateTable != TaskSlots.UNKNOWN_TABLE
                        && (stateTable < index.minStateTable
                                || stateTable > index.maxStateTable
                                || slots.getTaskId(slot) > maxTaskId
                                || (orderingKey != null && !slots.mayHaveKey(slot, orderingKey)))) continue;
                TaskRow task = slots.getTask(slot);
                byte[] key = index.toKey.apply(task);
                if (key == null || Arrays.compareUnsigned(key, fromKey) < 0 || Arrays.compareUnsigned(key, toKey) >= 0)
                    continue;
                tasksByKey.put(key, task);
                if (tasksByKey.size() > maxCount) tasksByKey.pollLastEntry();
                if (isOrderedByTaskId && tasksByKey.size() == maxCount) {
                    byte[] lastKey = tasksByKey.lastKey();
                    maxTaskId = ByteBuffer.wrap(lastKey).getLong(lastKey.length - Long.BYTES);
                }
            }
        }
        return tasksByKey;
    }
}
