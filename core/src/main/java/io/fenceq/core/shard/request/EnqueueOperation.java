package io.fenceq.core.shard.request;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.CALL_TIMEOUT_MILLIS;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.fenceq.core.common.QueueDefaults;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.core.proto.DeduplicationRecord;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.DeduplicationRow;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.EnqueueTasksResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.OriginalTask;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Enqueues one task, or several tasks of one ordering key atomically. */
final class EnqueueOperation extends RequestOperation {
    private record Item(
            EnqueueTaskRequest request,
            QueuePartition partition,
            TaskRow task,
            long contentDigest,
            int callId,
            @Nullable DeduplicationRow deduplication,
            @Nullable DeduplicationRow discardedTaskKey) {}

    private final List<EnqueueTaskRequest> tasks;
    private final List<Item> items;
    private ByteString keyRow = ByteString.EMPTY;

    EnqueueOperation(Shard shard, ShardRequest request, Consumer<ShardResponse.Builder> responder) {
        super(shard, request, responder);
        tasks = request.getRequest().hasEnqueueTask()
                ? List.of(request.getRequest().getEnqueueTask())
                : request.getRequest().getEnqueueTasks().getTasksList();
        items = new ArrayList<>(tasks.size());
    }

    /** Starts the reads on arrival, so that they overlap with those of earlier enqueues. */
    @Override
    public void start() {
        requireRows();
        shard.operations.startInOrder(this);
    }

    private void requireRows() {
        RowKeys rowKeys = shard.resources.rowKeys;
        for (int i = 0; i < tasks.size(); i++) {
            EnqueueTaskRequest task = tasks.get(i);
            QueuePartition partition = requirePartition(request.getQueueIds(i));
            items.add(new Item(
                    task,
                    partition,
                    requireTask(rowKeys.forTask(partition.getQueueId(), task.getTaskKey())),
                    rowKeys.digestContent(task.getOrderingKey(), task.getPayload()),
                    request.getCallIds(i),
                    task.hasDeduplication()
                            ? requireDeduplication(rowKeys.forDeduplication(
                                    partition.getQueueId(),
                                    task.getDeduplication().getId()))
                            : null,
                    task.hasDeduplication()
                            ? requireDeduplication(
                                    rowKeys.forDiscardedTaskKey(partition.getQueueId(), task.getTaskKey()))
                            : null));
        }
        if (tasks.get(0).hasOrderingKey()) {

            keyRow = requireKey(rowKeys.forOrderingKey(
                            request.getGroupId(), tasks.get(0).getOrderingKey()))
                    .key;
        }
    }

    @Override
    public void run() {
        if (!checkPartitions() || !checkTransitTime() || !checkTaskKeys()) return;
        if (request.getRequest().hasEnqueueTask()) {
            replyAfterCommit(Response.newBuilder().setEnqueueTask(enqueue(items.get(0))));
        } else {
            var results = EnqueueTasksResponse.newBuilder();
            for (Item item : items)
                results.addResults(EnqueueResult.newBuilder().setTask(enqueue(item)));
            replyAfterCommit(Response.newBuilder().setEnqueueTasks(results));
        }
    }

    /** A later copy of a delayed request may have created a task whose key has expired by now. */
    private boolean checkTransitTime() {
        for (Item item : items) {
            long retentionMillis = item.partition.getSettings().getTaskKeyRetentionMillis();
            if (retentionMillis != QueueDefaults.RETAIN_FOREVER
                    && request.getTransitMillis()
                            > Math.max(CALL_TIMEOUT_MILLIS, retentionMillis - CALL_TIMEOUT_MILLIS)) {
                failNow(
                        ErrorCode.UNAVAILABLE,
                        "the request may have been delayed by " + request.getTransitMillis()
                                + " ms, which is too long for taskKeyRetentionMillis=" + retentionMillis);
                return false;
            }
        }
        return true;
    }

    private boolean checkPartitions() {
        for (Item item : items) {
            if (!openPartition(item.partition)) {
                reject(ShardResponse.Rejection.PARTITION_OUTDATED);
                return false;
            }
            long groupId = item.partition.getDescriptor().getGroup().getGroupId();
            checkState(
                    groupId == request.getGroupId(),
                    "an enqueue into groupId=%s names %s",
                    groupId,
                    request.getGroupId());
        }
        return true;
    }

    private boolean checkTaskKeys() {
        Map<ByteString, Long> newDigests = items.size() == 1 ? Map.of() : new HashMap<>();
        boolean hasNewTask = false;
        for (Item item : items) {
            long expectedDigest = item.contentDigest;
            if (item.task.exists()) {
                expectedDigest = item.task.record.contentDigest;
            } else {
                hasNewTask = true;
                if (items.size() > 1) {
                    expectedDigest =
                            requireNonNull(newDigests.computeIfAbsent(item.task.key, key -> item.contentDigest));
                }
            }
            if (expectedDigest != item.contentDigest) {
                failAfterCommit(
                        ErrorCode.TASK_KEY_CONFLICT,
                        "taskKey=" + item.request.getTaskKey() + " is in use in partition=" + item.partition.getIndex()
                                + " of queue=" + item.request.getQueue() + " with another payload or orderingKey");
                return false;
            }
        }
        if (hasNewTask && shard.resources.pipelines.isSpaceLow(shard.getId())) {
            shard.context.metrics.increment(Counter.OVERLOADED_REQUESTS);
            failNow(ErrorCode.OVERLOADED, "the store's disk is nearly full; workers can still drain the queues");
            return false;
        }
        return true;
    }

    /** Returns the task that stands for {@code item}, whose task key has no task of its own, or null if none does. */
    private @Nullable DeduplicationRecord discardIfDuplicate(Item item) {
        if (item.deduplication == null || item.discardedTaskKey == null) return null;
        if (!item.discardedTaskKey.isWindowOpen()) {
            if (!item.deduplication.isWindowOpen()) return null;
            item.discardedTaskKey.recordDiscard(
                    item.deduplication, shard.lifecycle.getRetentionEndMillis(item.partition));
        }
        return item.discardedTaskKey.record;
    }

    private EnqueueTaskResponse enqueue(Item item) {
        DeduplicationRow deduplication = item.deduplication;
        boolean isApplied = item.task.exists() && isOwnEffect(item.task.record.enqueueCallId, item.callId);
        DeduplicationRecord original = item.task.exists() ? null : discardIfDuplicate(item);
        if (original != null) {
            shard.context.metrics.increment(Counter.DUPLICATE_ENQUEUES);
            return EnqueueTaskResponse.newBuilder()
                    .setTaskId(original.getTaskId())
                    .setPartition(item.partition.getIndex())
                    .setDuplicate(true)
                    .setOriginal(OriginalTask.newBuilder().setTaskKey(original.getTaskKey()))
                    .build();
        }
        boolean isDuplicate = item.task.exists() && !isApplied;
        if (isDuplicate) {
            shard.context.metrics.increment(Counter.DUPLICATE_ENQUEUES);
        } else if (!isApplied) {
            shard.lifecycle.createTask(
                    item.task, item.partition, item.request, item.contentDigest, keyRow, item.callId);
            if (deduplication != null) {
                deduplication.openWindow(
                        item.task, item.request.getDeduplication().getWindowMillis());
            }
        }
        return EnqueueTaskResponse.newBuilder()
                .setTaskId(item.task.record.getFirstTaskId())
                .setPartition(item.partition.getIndex())
                .setDuplicate(isDuplicate)
                .setState(item.task.getState())
                .build();
    }
}
