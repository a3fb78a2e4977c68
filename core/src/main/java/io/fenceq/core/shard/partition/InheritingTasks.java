package io.fenceq.core.shard.partition;

import io.fenceq.core.common.PriorityShare;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.Priorities;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.core.proto.ReadyIndexRecord;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The ready tasks of one partition for which a successor with a higher priority waits. Those of the highest priority are leased
 * first, and give the partition their priority meanwhile. Each lower priority and the other tasks share the remaining turns.
 * See journal/priorities.md.
 */
final class InheritingTasks {
    /** Release 0.5.0 stored no count per priority, so all tasks share this level until it is empty. */
    private static final long MIXED_RANK = 0;

    private final QueuePartition partition;
    private final PriorityShare share = new PriorityShare();

    /** Each level has a task, and reads one rank of the same table. */
    private final NavigableMap<Long, ReadyIndex> levelsByRank = new TreeMap<>();

    /** The level that had the last turn of the lower priorities, or 0 if the other tasks had it. */
    private long lastLowerRank;

    private long taskCount;

    InheritingTasks(QueuePartition partition) {
        this.partition = partition;
    }

    long countTasks() {
        return taskCount;
    }

    /** Returns the priority of the first task that is not taken, or an upper bound while that is not in memory. */
    int getPriority() {
        var level = findLevelAfter(-1);
        return level == null
                ? 0
                : Priorities.fromRank(
                        level.getValue().getEntries().getMinPosition().dueMillis());
    }

    /** Returns whether the task is near the front. */
    boolean addTask(TaskRow task) {
        taskCount++;
        return getIndex(task).addTask(task.getRankedPointer());
    }

    void removeTask(TaskRow task) {
        taskCount--;
        ReadyIndex index = getIndex(task);
        index.removeTask(IndexEntry.createPosition(task.record.getRank(), task.record.taskId));
        if (index.countTasks() > 0) return;
        index.close();
        levelsByRank.values().remove(index);
    }

    ReadyIndex getIndex(TaskRow task) {
        return getLevel(levelsByRank.containsKey(MIXED_RANK) ? MIXED_RANK : task.record.getRank());
    }

    /** Returns the index that has the next turn. {@code regularIndex} has the partition's other tasks, if any. */
    @Nullable
    ReadyIndex findNextIndex(@Nullable ReadyIndex regularIndex) {
        var highest = findLevelAfter(-1);
        if (highest == null) return regularIndex;
        if (share.isPriorityTurn()) return highest.getValue();
        var lower = findLevelAfter(Math.max(highest.getKey(), lastLowerRank));
        if (lower == null && regularIndex != null) return regularIndex;
        if (lower == null) lower = findLevelAfter(highest.getKey());
        return (lower == null ? highest : lower).getValue();
    }

    /** {@code pointer} was taken from {@code index}, which {@link #findNextIndex} returned. */
    void recordTurn(ReadyIndex index, IndexEntry pointer) {
        boolean isInheriting = levelsByRank.containsValue(index);
        boolean isHighest = isInheriting && Priorities.fromRank(pointer.dueMillis()) >= getPriority();
        share.recordTurn(isHighest);
        if (!isHighest) lastLowerRank = isInheriting ? pointer.dueMillis() : 0;
    }

    void decode(PartitionRecord record) {
        taskCount = record.getInheritingTasks().getTaskCount();
        if (record.getInheritingLevelsCount() == 0) getLevel(MIXED_RANK).decode(record.getInheritingTasks());
        for (ReadyIndexRecord level : record.getInheritingLevelsList())
            getLevel(level.getMinRank()).decode(level);
    }

    void writeTo(FieldWriter record) {
        if (taskCount == 0) return;
        record.writeMessage(
                PartitionRecord.INHERITING_TASKS_FIELD_NUMBER,
                levelsByRank
                        .firstEntry()
                        .getValue()
                        .encode()
                        .setTaskCount(taskCount)
                        .build());
        levelsByRank
                .tailMap(MIXED_RANK, false)
                .forEach((rank, index) -> record.writeMessage(
                        PartitionRecord.INHERITING_LEVELS_FIELD_NUMBER,
                        index.encode().setMinRank(rank).build()));
    }

    void close() {
        levelsByRank.values().forEach(ReadyIndex::close);
    }

    /** Returns the first level after {@code rank} that has a task that is not taken. */
    private Map.@Nullable Entry<Long, ReadyIndex> findLevelAfter(long rank) {
        var level = levelsByRank.higherEntry(rank);
        while (level != null && level.getValue().isEmpty()) level = levelsByRank.higherEntry(level.getKey());
        return level;
    }

    private ReadyIndex getLevel(long rank) {
        return levelsByRank.computeIfAbsent(
                rank,
                key -> new ReadyIndex(partition, RowKeys.INHERITING_READY, rank == MIXED_RANK ? Long.MAX_VALUE : rank));
    }
}
