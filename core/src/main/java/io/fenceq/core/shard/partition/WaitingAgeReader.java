package io.fenceq.core.shard.partition;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.TaskRecords;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.core.shard.row.CombinedTasks;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads from the store how long each partition's first waiting task has waited, so that no transition of a task needs to
 * track that. A pass over the partitions runs only after a survey, and has a bounded rate. See journal/held-task-age.md.
 */
public final class WaitingAgeReader {
    private static final int MAX_BATCH_PARTITIONS = 64;
    private static final long BATCH_INTERVAL_NANOS = 250 * MILLISECOND;

    /** A scan begins at the previous result, past the tombstones. The pause of a key can make a lower ID wait. */
    private static final long FULL_SCAN_INTERVAL_NANOS = 60 * SECOND;

    private record PartitionKey(ShardStorage storage, long queueId) {}

    private final Context context;
    private final Timers.Timer batchTimer;
    private final ArrayDeque<Entry> unreadEntries = new ArrayDeque<>();
    private final List<Entry> pendingEntries = new ArrayList<>();
    private Map<PartitionKey, Entry> entries = new LinkedHashMap<>();
    private Map<PartitionKey, Entry> usedEntries = new LinkedHashMap<>();
    private @Nullable Runnable onBatchEnded;

    public WaitingAgeReader(Context context) {
        this.context = context;
        batchTimer = context.timers.create(this::startBatch);
    }

    /** {@code partition} has waiting tasks. */
    public Entry getEntry(QueuePartition partition) {
        Entry entry = getEntry(partition.getStorage(), partition.getQueueId(), partition.getQueueName());
        entry.operations = partition.partitions.operations;
        return entry;
    }

    /** The evicted partition has waiting tasks. */
    public Entry getEntry(ShardStorage storage, long queueId, String queueName) {
        return usedEntries.computeIfAbsent(
                new PartitionKey(storage, queueId),
                key -> entries.containsKey(key) ? entries.get(key) : new Entry(storage, queueId, queueName));
    }

    /** Keeps the entries that {@link #getEntry} has returned since the previous call. */
    public void removeUnusedEntries() {
        entries = usedEntries;
        usedEntries = new LinkedHashMap<>();
    }

    /** Continues the running pass, if there is one. Calls {@code onEnd} when no read is pending, or never. */
    public void startPass(Runnable onEnd) {
        onBatchEnded = onEnd;
        if (!unreadEntries.isEmpty()) return;
        unreadEntries.addAll(entries.values());
        startBatch();
    }

    private void startBatch() {
        // The reads of a closed shard are never answered.
        pendingEntries.removeIf(entry -> entry.storage.reader.isClosed());
        while (pendingEntries.size() < MAX_BATCH_PARTITIONS && !unreadEntries.isEmpty()) {
            Entry entry = unreadEntries.remove();
            if (entry.storage.reader.isClosed() || pendingEntries.contains(entry)) continue;
            pendingEntries.add(entry);
            entry.readFirstPointer();
        }
        if (!unreadEntries.isEmpty()) batchTimer.scheduleWithin(BATCH_INTERVAL_NANOS);
    }

    /** The measurement of one partition in one tenure. */
    public final class Entry {
        public final String queueName;
        private final ShardStorage storage;
        private final long queueId;
        private long fromTaskId;
        private long nextFullScanNanos;
        private long ageMillis;

        /** Null while the partition has only been evicted, and so has had no combined task. */
        private @Nullable PartitionOperations operations;

        // Of the first combined task when the latest read began.
        private long combinedTaskId;
        private long combinedAgeMillis;

        private Entry(ShardStorage storage, long queueId, String queueName) {
            this.storage = storage;
            this.queueId = queueId;
            this.queueName = queueName;
            nextFullScanNanos = context.getNanos();
        }

        /** Returns the age at the latest read, or 0 before the first. The task may have run since. */
        public long getAgeMillis() {
            return ageMillis;
        }

        private void readFirstPointer() {
            if (context.getNanos() >= nextFullScanNanos) {
                fromTaskId = 0;
                nextFullScanNanos = context.getNanos() + FULL_SCAN_INTERVAL_NANOS;
            }
            TaskRow combined = operations == null ? null : operations.findFirstCombinedWaitingTask(queueId);
            combinedTaskId = combined == null ? Long.MAX_VALUE : combined.record.taskId;
            combinedAgeMillis = combined == null ? 0 : context.getWallMillis() - combined.record.enqueuedAt;
            byte table = RowKeys.getStateTable(TaskState.WAITING);
            storage.reader.scanRows(
                    RowKeys.forPair(table, queueId, fromTaskId),
                    RowKeys.forPair(table, queueId, Long.MAX_VALUE),
                    1,
                    page -> {
                        if (page.rows().isEmpty()) finishRead(0);
                        else readTask(IndexEntry.parseEntry(page.rows().get(0).value()));
                    });
        }

        private void readTask(IndexEntry pointer) {
            storage.reader.readRow(
                    pointer.taskRow().toKeyBytes(RowKeys.TASK), TaskRow.estimateBytes(pointer), value -> {
                        long waitMillis = value == null ? 0 : computeAgeMillis(TaskRecords.parseRecord(value));
                        // Until then, the commit that gives an earlier task its index row may be pending.
                        if (waitMillis > 2 * CombinedTasks.MAX_WAIT_MILLIS)
                            fromTaskId = Math.min(pointer.taskId(), combinedTaskId);
                        finishRead(waitMillis);
                    });
        }

        /** Counts from the enqueue, the latest attempt or repair, or the time at which a scheduled task became due. */
        private long computeAgeMillis(TaskRecord task) {
            if (task.getState() != TaskState.WAITING) return 0;
            long startMillis = task.getEnqueuedAt();
            for (TaskEvent event : task.getHistoryList()) startMillis = Math.max(startMillis, event.getTime());
            long waitMillis = context.getWallMillis() - startMillis;
            boolean wasScheduled =
                    task.getBodyId() != 0 && task.getHistoryCount() == 0 && task.getDeadlineMillis() != 0;
            if (wasScheduled) waitMillis = storage.tenure.getShardTimeMillis() - task.getDeadlineMillis();
            return Math.max(0, waitMillis);
        }

        private void finishRead(long newAgeMillis) {
            ageMillis = Math.max(newAgeMillis, combinedAgeMillis);
            pendingEntries.remove(this);
            Runnable onEnd = onBatchEnded;
            if (!pendingEntries.isEmpty() || onEnd == null) return;
            onBatchEnded = null;
            onEnd.run();
        }
    }
}
