package io.fenceq.core.shard.lifecycle;

import com.google.protobuf.ByteString;
import io.fenceq.core.common.Context;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.shard.feed.Feeds;
import io.fenceq.core.shard.partition.Partitions;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.TaskEvent;

/** Appends to the bounded list of events in a task's record, and to the change feed of its group. */
final class TaskEvents implements Preloadable {

    private static final int MAX_DETAIL_CODE_POINTS = 512;

    private final Context context;

    private final Partitions partitions;
    private final Feeds feeds;

    TaskEvents(Context context, Partitions partitions, Feeds feeds) {
        this.context = context;
        this.partitions = partitions;
        this.feeds = feeds;
    }

    @Override
    public int preloadMemory() {
        return feeds.preloadMemory();
    }

    void addLease(TaskRow task, QueuePartition partition, ByteString workerId) {
        task.record.history.addLease(context.getWallMillis(), task.record.attempt, workerId);
        feeds.recordTaskEvent(task, partition, TaskEvent.Type.LEASED, workerId, "");
    }

    void addCompletion(TaskRow task, QueuePartition partition) {
        task.record.history.addCompletion(context.getWallMillis(), task.record.attempt);
        publishEvent(task, partition, TaskEvent.Type.COMPLETED);
    }

    /** Adds an event only to the change feed. */
    void publishEvent(TaskRow task, QueuePartition partition, TaskEvent.Type type) {
        feeds.recordTaskEvent(task, partition, type, ByteString.EMPTY, "");
    }

    void publishEvent(TaskRow task, TaskEvent.Type type, String detail) {
        feeds.recordTaskEvent(task, partitions.getPartition(task), type, ByteString.EMPTY, detail);
    }

    void addEvent(TaskRow task, TaskEvent.Type type, String detail) {
        addEvent(task, createEvent(type, detail));
    }

    void addEvent(TaskRow task, TaskEvent.Builder event) {
        task.record.history.addEvent(event.setTime(context.getWallMillis())
                .setAttempt(task.record.attempt)
                .build());
        publishEvent(task, event);
    }

    void publishEvent(TaskRow task, TaskEvent.Builder event) {
        feeds.recordTaskEvent(
                task, partitions.getPartition(task), event.getType(), event.getActorBytes(), event.getDetail());
    }

    static TaskEvent.Builder createEvent(TaskEvent.Type type, String detail) {
        int codePointCount = Math.min(detail.codePointCount(0, detail.length()), MAX_DETAIL_CODE_POINTS);
        String boundedDetail = detail.substring(0, detail.offsetByCodePoints(0, codePointCount));
        return TaskEvent.newBuilder().setType(type).setDetail(boundedDetail);
    }
}
