package io.fenceq.core.shard.partition;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.v1.TaskState;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads what an {@link EvictedBacklog} lacks from the store, without loading the partitions. A pass visits each queue
 * that was incomplete at its start.
 */
final class EvictedBacklogReader {
    private static final int MAX_PENDING_READS = 64;

    private final EvictedQueues queues;
    private final LongLinkedOpenHashSet incompleteQueueIds = new LongLinkedOpenHashSet();
    private final List<PartitionRead> pendingReads = new ArrayList<>();
    private int remainingQueueCount;
    private @Nullable EvictedQueue currentQueue;
    private int nextPartitionIndex;
    /** Null unless a pass is running. */
    private @Nullable Runnable onPassEnded;

    EvictedBacklogReader(EvictedQueues queues) {
        this.queues = queues;
    }

    boolean isComplete() {
        return incompleteQueueIds.isEmpty();
    }

    void updateQueue(EvictedQueue queue) {
        if (queue.findUnmeasuredIndex(0) >= 0) incompleteQueueIds.add(queue.queueId);
        else incompleteQueueIds.remove(queue.queueId);
    }

    /** If a pass is running, {@code onEnd} replaces its callback. */
    void startPass(Runnable onEnd) {
        if (onPassEnded == null) remainingQueueCount = incompleteQueueIds.size();
        onPassEnded = onEnd;
        continuePass();
    }

    /** The partition is in memory again, so its rows can change. */
    void invalidateRead(int shardId, EvictedQueue queue) {
        for (PartitionRead read : pendingReads)
            read.isValid &= !(read.queue.equals(queue) && read.storage.getShardId() == shardId);
    }

    /** The reads of a closed shard are never answered. */
    void removeReads(ShardStorage storage) {
        if (pendingReads.removeIf(read -> read.storage.equals(storage))) continuePass();
    }

    private void continuePass() {
        while (pendingReads.size() < MAX_PENDING_READS) {
            EvictedQueue queue = currentQueue;
            int index = queue == null ? -1 : queue.findUnmeasuredIndex(nextPartitionIndex);
            nextPartitionIndex = index + 1;
            if (queue != null && index >= 0) {
                new PartitionRead(queue, queues.getStorage(queue.getShardId(index))).start();
            } else if (remainingQueueCount > 0 && !isComplete()) {
                remainingQueueCount--;
                long queueId = incompleteQueueIds.firstLong();
                incompleteQueueIds.addAndMoveToLast(queueId);
                currentQueue = queues.findQueue(queueId);
            } else {
                currentQueue = null;
                break;
            }
        }
        if (!pendingReads.isEmpty()) return;
        Runnable onEnd = requireNonNull(onPassEnded);
        onPassEnded = null;
        onEnd.run();
    }

    /** Reads one partition's record, and then the first row of its ready index. */
    private final class PartitionRead {
        final EvictedQueue queue;
        final ShardStorage storage;
        boolean isValid = true;

        PartitionRead(EvictedQueue queue, ShardStorage storage) {
            this.queue = queue;
            this.storage = storage;
        }

        void start() {
            pendingReads.add(this);
            byte[] key = RowKeys.forPartition(queue.queueId, RowKeys.RECORD_SUFFIX);
            storage.reader.readRow(
                    key,
                    key.length,
                    value -> readFirstTask(
                            value == null
                                    ? PartitionRecord.getDefaultInstance()
                                    : RowValues.parseValue(PartitionRecord.parser(), value)));
        }

        private void readFirstTask(PartitionRecord record) {
            if (record.getTaskCountsCount() == 0 || record.getTaskCounts(TaskState.READY_VALUE) == 0) {
                finish(record, ReadyTasks.NO_READY_TASK);
                return;
            }
            byte table = RowKeys.getStateTable(TaskState.READY);
            storage.reader.scanRows(
                    RowKeys.forPair(table, queue.queueId, record.getMinReadyTaskId()),
                    RowKeys.forPair(table, queue.queueId, Long.MAX_VALUE),
                    1,
                    page -> finish(
                            record,
                            page.rows().stream()
                                    .map(row -> IndexEntry.parseEntry(row.value()))
                                    .mapToLong(pointer -> ReadyTasks.toReadyTimeNanos(storage, pointer))
                                    .findFirst()
                                    // A takeover may have yet to split the combined rows of the ready tasks.
                                    .orElse(ReadyTasks.UNKNOWN_READY_TIME)));
        }

        private void finish(PartitionRecord record, long firstReadyNanos) {
            pendingReads.remove(this);
            if (isValid) queue.recordMeasurement(storage.getShardId(), record, firstReadyNanos);
            continuePass();
        }
    }
}
