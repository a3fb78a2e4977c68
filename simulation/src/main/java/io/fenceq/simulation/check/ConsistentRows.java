package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RecordCopies;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.KeyRecord;
import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.core.proto.PartitionTotals;
import io.fenceq.core.proto.TaskBody;
import io.fenceq.core.proto.TaskPointer;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.TaskState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** After every commit, a shard's body, index, ordering key and partition rows are exactly what its task rows imply. */
final class ConsistentRows implements Invariant {
    @Override
    public void checkCommit(AppliedCommit commit) {
        CommittedShard shard = commit.shard();
        int derivedRowCount = 0;
        Map<ByteString, List<CommittedTask>> tasksByKeyRow = new LinkedHashMap<>();
        for (CommittedTask task : shard.liveTasks) {
            derivedRowCount += checkDerivedRows(task);
            if (task.key != null && task.isUnfinished()) {
                tasksByKeyRow
                        .computeIfAbsent(task.record.getKeyRow(), row -> new ArrayList<>())
                        .add(task);
            }
        }
        checkInvariant(
                derivedRowCount == shard.derivedRows.size(),
                "shard=%s has %s body and index rows, expected %s",
                shard.id,
                shard.derivedRows.size(),
                derivedRowCount);
        tasksByKeyRow.forEach((row, tasks) -> checkKeyRow(shard.keysByRow.get(row), tasks));
        shard.keysByRow.forEach((row, key) -> checkInvariant(
                tasksByKeyRow.containsKey(row)
                        || (!key.equals(KeyRecord.getDefaultInstance())
                                && key.toBuilder()
                                        .clearIsPaused()
                                        .setPausedGroupId(key.getIsPaused() ? 0 : key.getPausedGroupId())
                                        .clearReservationCount()
                                        .build()
                                        .equals(KeyRecord.getDefaultInstance())),
                "shard=%s has the row of an ordering key without tasks: %s",
                shard.id,
                key));
        shard.partitionsByQueueId.forEach((queueId, partition) -> checkCounts(shard, queueId, partition.record()));
        // Without the row of the totals, the next owner rebuilds the index.
        if (shard.totalsByQueueId.containsKey(0L)) checkResidentIndex(shard);
    }

    private static void checkResidentIndex(CommittedShard shard) {
        for (CommittedTask task : shard.liveTasks) {
            checkInvariant(
                    shard.totalsByQueueId.containsKey(task.queue.getQueueId())
                            && shard.totalsByQueueId.containsKey(task.record.getQueueId()),
                    "a partition of %s is not resident",
                    task);
        }
        long partitionCount = 0;
        long completedCount = 0;
        for (var entry : shard.partitionsByQueueId.entrySet()) {
            PartitionTotals counted = shard.totalsByQueueId.get(entry.getKey());
            partitionCount += counted == null ? 1 : counted.getPartitionCount();
            completedCount += counted == null
                    ? entry.getValue().record().getTaskCounts(TaskState.COMPLETED_VALUE)
                    : counted.getCompletedCount();
        }
        PartitionTotals totals = shard.totalsByQueueId.getOrDefault(0L, PartitionTotals.getDefaultInstance());
        checkInvariant(
                totals.getPartitionCount() == partitionCount && totals.getCompletedCount() == completedCount,
                "shard=%s has the totals %s, expected partitionCount=%s and completedCount=%s",
                shard.id,
                totals,
                partitionCount,
                completedCount);
    }

    /** Returns the number of rows that {@code task} needs. */
    private static int checkDerivedRows(CommittedTask task) {
        List<ByteString> indexKeys =
                listIndexKeys(task.record, task.getCurrentQueue().getQueueId());
        for (ByteString key : indexKeys) {
            ByteString value = task.shard.derivedRows.get(key);
            checkInvariant(value != null, "%s has no row in table %s", task, key.byteAt(0));
            checkRecordCopy(
                    task,
                    CommittedState.parse(
                            TaskPointer.parser(), requireNonNull(value).toByteArray()));
        }
        return checkBodyRows(task) + indexKeys.size();
    }

    /** Returns the keys of the index rows of a task whose current step is in {@code queueId}. */
    static List<ByteString> listIndexKeys(TaskRecord record, long queueId) {
        boolean isScheduled = record.getState() == TaskState.SCHEDULED;
        long indexId = isScheduled ? record.getBodyId() : record.getTaskId();
        List<ByteString> indexKeys = new ArrayList<>(2);
        indexKeys.add(createKey(RowKeys.STATE_INDEX + record.getStateValue(), queueId, indexId));
        if (record.getFairnessRound() != 0)
            indexKeys.add(createRankKey(RowKeys.FAIR_READY, record, record.getFairnessRound()));
        if (record.getInheritedPriority() != 0)
            indexKeys.add(createRankKey(RowKeys.INHERITING_READY, record, InheritedPriorities.getRank(record)));
        if (isScheduled) indexKeys.add(createKey(RowKeys.WALL_TIMER, record.getDeadlineMillis(), indexId));
        if (record.getState() == TaskState.DELAYED) {
            indexKeys.add(
                    record.getDeadlineMillis() == 0
                            ? createKey(RowKeys.WALL_TIMER, record.getRunAt(), record.getTaskId())
                            : createKey(RowKeys.TIMER, record.getDeadlineMillis(), record.getTaskId()));
        }
        if (record.getIsSuccessor()) {
            ByteBuffer key = ByteBuffer.allocate(9 + record.getKeyRow().size()).put(RowKeys.SUCCESSOR);
            record.getKeyRow().copyTo(key);
            indexKeys.add(ByteString.copyFrom(key.putLong(record.getTaskId()).array()));
        }
        return indexKeys;
    }

    /** Returns the number of body rows that {@code task} needs. */
    private static int checkBodyRows(CommittedTask task) {
        TaskRecord record = task.record;
        long queueId = task.queue.getQueueId();
        byte bodyTable = record.getState() == TaskState.DEAD_LETTERED ? RowKeys.DEAD_LETTER_BODY : RowKeys.BODY;
        List<ByteString> keys = new ArrayList<>(2);
        if (record.getBodyId() != 0) keys.add(createKey(RowKeys.DETACHED_BODY, queueId, record.getBodyId()));
        if (record.getTaskId() != 0) keys.add(createKey(bodyTable, queueId, record.getTaskId()));
        ByteString value = task.shard.derivedRows.get(keys.get(0));
        checkInvariant(value != null, "%s has no body row", task);
        if (task.body == null)
            task.body = CommittedState.parse(
                    TaskBody.parser(), requireNonNull(value).toByteArray());
        checkInvariant(task.getBody(Integer.MAX_VALUE).toByteString().equals(value), "the body of %s changed", task);
        checkInvariant(
                keys.size() == 1 || ByteString.EMPTY.equals(task.shard.derivedRows.get(keys.get(1))),
                "%s has no empty row beside its detached body",
                task);
        return keys.size();
    }

    private static void checkRecordCopy(CommittedTask task, TaskPointer pointer) {
        if (pointer.getRecord().isEmpty()) return;
        TaskRecord copy = task.record.getIsSuccessor()
                ? RecordCopies.restoreSuccessorRecord(
                        IndexEntry.fromPointer(pointer), task.record.getOrderingKey(), task.record.getKeyRow())
                : RecordCopies.restoreReadyRecord(IndexEntry.fromPointer(pointer));
        checkInvariant(copy.equals(task.record), "an index has an outdated record of %s: %s", task, copy);
    }

    private static void checkKeyRow(@Nullable KeyRecord key, List<CommittedTask> tasks) {
        tasks.sort(Comparator.comparingLong(task -> task.record.getTaskId()));
        CommittedTask first = tasks.get(0);
        checkInvariant(
                key != null
                        && key.getCurrentTaskId() == first.record.getTaskId()
                        && key.getCurrentTaskRow().equals(first.row)
                        && key.getSuccessorCount() == tasks.size() - 1,
                "the key of %s has the row %s",
                tasks,
                key);
        TaskState excludedState = requireNonNull(key).getIsPaused() ? TaskState.READY : TaskState.WAITING;
        checkInvariant(
                first.record.getState() != excludedState, "%s is current with isPaused=%s", first, key.getIsPaused());
        for (CommittedTask task : tasks) {
            checkInvariant(task.record.getIsSuccessor() != task.equals(first), "%s has a wrong isSuccessor", task);
        }
        for (int i = 0; i < key.getFirstSuccessorsCount(); i++) {
            TaskPointer pointer = key.getFirstSuccessors(i);
            CommittedTask successor = tasks.get(i + 1);
            checkInvariant(pointer.getTaskId() == successor.record.getTaskId(), "the key's row skips %s", successor);
            checkRecordCopy(successor, pointer);
        }
    }

    private static void checkCounts(CommittedShard shard, long queueId, PartitionRecord partition) {
        long expectedContinuedCount = 0;
        long[] expectedCounts = new long[partition.getTaskCountsCount()];
        for (CommittedTask task : shard.tasks) {
            for (int step = 0; step < task.laterSteps.size(); step++) {
                long finishedQueueId =
                        (step == 0 ? task.queue : task.laterSteps.get(step - 1).queue()).getQueueId();
                if (finishedQueueId == queueId) expectedCounts[TaskState.COMPLETED_VALUE]++;
            }
            if (task.getCurrentQueue().getQueueId() != queueId) {
                if (task.queue.getQueueId() == queueId && !CommittedTask.isRetired(task.record))
                    expectedContinuedCount++;
                continue;
            }
            expectedCounts[task.record.getStateValue()]++;
            checkInvariant(
                    task.record.getState() != TaskState.READY
                            || task.record.getTaskId() >= partition.getMinReadyTaskId(),
                    "%s is below minReadyTaskId=%s",
                    task,
                    partition.getMinReadyTaskId());
        }
        checkInvariant(
                expectedContinuedCount == partition.getContinuedCount(),
                "queueId=%s in shard=%s has continuedCount=%s, expected %s",
                queueId,
                shard.id,
                partition.getContinuedCount(),
                expectedContinuedCount);
        for (int state = 0; state < expectedCounts.length; state++) {
            checkInvariant(
                    expectedCounts[state] == partition.getTaskCounts(state),
                    "queueId=%s in shard=%s counts %s tasks in state %s, expected %s",
                    queueId,
                    shard.id,
                    partition.getTaskCounts(state),
                    TaskState.forNumber(state),
                    expectedCounts[state]);
        }
    }

    private static ByteString createRankKey(int table, TaskRecord record, long rank) {
        return createKey(table, record.getQueueId(), rank)
                .concat(ByteString.copyFrom(Longs.toByteArray(record.getTaskId())));
    }

    private static ByteString createKey(int table, long first, long second) {
        return ByteString.copyFrom(ByteBuffer.allocate(17)
                .put((byte) table)
                .putLong(first)
                .putLong(second)
                .array());
    }
}
