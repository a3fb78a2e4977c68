package io.fenceq.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;

/** A task to enqueue. Immutable. */
public final class TaskRequest {
    private final EnqueueTaskRequest task;

    private TaskRequest(EnqueueTaskRequest.Builder task) {
        this.task = task.build();
    }

    /** Enqueueing the same queue, ordering key and {@code taskKey} again creates no second task. */
    public static TaskRequest of(String taskKey, ByteString payload) {
        return new TaskRequest(EnqueueTaskRequest.newBuilder()
                .setTaskKey(checkUnicode("taskKey", taskKey))
                .setPayload(payload));
    }

    public static TaskRequest of(String taskKey, byte[] payload) {
        return of(taskKey, ByteString.copyFrom(payload));
    }

    /** Encodes {@code payload} as UTF-8. */
    public static TaskRequest of(String taskKey, String payload) {
        return of(taskKey, ByteString.copyFromUtf8(payload));
    }

    /** Tasks with one ordering key, in all queues of an ordering group, are handled one at a time and in order. */
    public TaskRequest withOrderingKey(String orderingKey) {
        return new TaskRequest(task.toBuilder().setOrderingKey(checkUnicode("orderingKey", orderingKey)));
    }

    public TaskRequest withHeader(String name, String value) {
        return new TaskRequest(task.toBuilder().putHeaders(name, value));
    }

    /**
     * Passes the W3C trace context in {@code carrier}, its entries "traceparent" and "tracestate", to {@link
     * Task#traceContext}. Other entries and invalid values are ignored.
     */
    public TaskRequest withTraceContext(Map<String, String> carrier) {
        return new TaskRequest(task.toBuilder().putAllHeaders(TraceHeaders.filterHeaders(carrier)));
    }

    /** The task is not handed out before {@code delay} has passed, and holds its ordering key meanwhile. */
    public TaskRequest withDelay(Duration delay) {
        return new TaskRequest(task.toBuilder().setDelayMillis(delay.toMillis()));
    }

    /** Instead of a delay: the task is not handed out before {@code runAt}, on the clock of its owner. */
    public TaskRequest withRunAt(Instant runAt) {
        return new TaskRequest(task.toBuilder().setRunAt(toDueMillis(runAt)));
    }

    /**
     * Instead of a delay: the task joins its ordering key's order, and gets its task ID, only at {@code scheduleAt}. Until
     * then it delays no other task, and {@link FenceqAdmin} can reschedule, run or cancel it.
     */
    public TaskRequest withScheduleAt(Instant scheduleAt) {
        return new TaskRequest(task.toBuilder().setScheduleAt(toDueMillis(scheduleAt)));
    }

    /** Rounds up, because a task never runs early. */
    static long toDueMillis(Instant time) {
        return time.plusNanos(999_999).toEpochMilli();
    }

    /** The inverse of {@link #toProto}. It ignores the request's queue. */
    public static TaskRequest fromProto(EnqueueTaskRequest request) {
        return new TaskRequest(request.toBuilder().clearQueue());
    }

    /** Returns the request of the gRPC API, for example to store it. */
    public EnqueueTaskRequest toProto(String queue) {
        return task.toBuilder().setQueue(queue).build();
    }

    /** Protobuf encodes an unpaired surrogate as "?", which would make distinct keys equal. */
    private static String checkUnicode(String name, String key) {
        for (int index = 0; index < key.length(); ) {
            int codePoint = key.codePointAt(index);
            checkArgument(
                    codePoint < Character.MIN_SURROGATE || codePoint > Character.MAX_SURROGATE,
                    "%s has an unpaired surrogate at index %s",
                    name,
                    index);
            index += Character.charCount(codePoint);
        }
        return key;
    }
}
