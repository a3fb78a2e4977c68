package io.fenceq.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.Predecessor;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A task to enqueue. Immutable. */
public final class TaskRequest {
    private final String taskKey;
    private final @Nullable ByteString payload;
    private final @Nullable String orderingKey;

    /** The other fields, and those above that are null. Most tasks have none, so their message is never copied. */
    private final EnqueueTaskRequest options;

    private TaskRequest(
            String taskKey, @Nullable ByteString payload, @Nullable String orderingKey, EnqueueTaskRequest options) {
        this.taskKey = taskKey;
        this.payload = payload;
        this.orderingKey = orderingKey;
        this.options = options;
    }

    private TaskRequest withOptions(EnqueueTaskRequest.Builder newOptions) {
        return new TaskRequest(taskKey, payload, orderingKey, newOptions.build());
    }

    /** Enqueueing the same queue, ordering key and {@code taskKey} again creates no second task. */
    public static TaskRequest of(String taskKey, ByteString payload) {
        return new TaskRequest(
                checkUnicode("taskKey", taskKey),
                requireNonNull(payload, "payload"),
                null,
                EnqueueTaskRequest.getDefaultInstance());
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
        return new TaskRequest(taskKey, payload, checkUnicode("orderingKey", orderingKey), options);
    }

    /** The ready tasks of a queue take turns by {@code fairnessKey}, so a batch under one key does not delay the others. */
    public TaskRequest withFairnessKey(String fairnessKey) {
        return withOptions(options.toBuilder().setFairnessKey(checkUnicode("fairnessKey", fairnessKey)));
    }

    public TaskRequest withHeader(String name, String value) {
        return withOptions(options.toBuilder().putHeaders(name, value));
    }

    /**
     * Passes the W3C trace context in {@code carrier}, its entries "traceparent" and "tracestate", to {@link
     * Task#traceContext}. Other entries and invalid values are ignored.
     */
    public TaskRequest withTraceContext(Map<String, String> carrier) {
        return withOptions(options.toBuilder().putAllHeaders(TraceHeaders.filterHeaders(carrier)));
    }

    /** The task is not handed out before {@code delay} has passed, and holds its ordering key meanwhile. */
    public TaskRequest withDelay(Duration delay) {
        return withOptions(options.toBuilder().setDelayMillis(delay.toMillis()));
    }

    /** Instead of a delay: the task is not handed out before {@code runAt}, on the clock of its owner. */
    public TaskRequest withRunAt(Instant runAt) {
        return withOptions(options.toBuilder().setRunAt(toDueMillis(runAt)));
    }

    /**
     * Instead of a delay: the task joins its ordering key's order, and gets its task ID, only at {@code scheduleAt}. Until
     * then it delays no other task, and {@link FenceqAdmin} can reschedule, run or cancel it.
     */
    public TaskRequest withScheduleAt(Instant scheduleAt) {
        return withOptions(options.toBuilder().setScheduleAt(toDueMillis(scheduleAt)));
    }

    /**
     * The enqueue is retried until the task {@code predecessorTaskKey} of {@code queue}, which has the same ordering group and
     * ordering key, is committed. Only a task that another client enqueues needs this.
     */
    public TaskRequest withPredecessor(String queue, String predecessorTaskKey) {
        return withOptions(options.toBuilder()
                .setAfter(Predecessor.newBuilder()
                        .setQueue(queue)
                        .setTaskKey(checkUnicode("predecessorTaskKey", predecessorTaskKey))));
    }

    /** Rounds up, because a task never runs early. */
    static long toDueMillis(Instant time) {
        return time.plusNanos(999_999).toEpochMilli();
    }

    /** The inverse of {@link #toProto}. It ignores the request's queue. */
    public static TaskRequest fromProto(EnqueueTaskRequest request) {
        return new TaskRequest(request.getTaskKey(), null, null, request);
    }

    /** Returns the request of the gRPC API, for example to store it. */
    public EnqueueTaskRequest toProto(String queue) {
        EnqueueTaskRequest.Builder request = options.toBuilder().setQueue(queue).setTaskKey(taskKey);
        if (payload != null) request.setPayload(payload);
        if (orderingKey != null) request.setOrderingKey(orderingKey);
        return request.build();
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
