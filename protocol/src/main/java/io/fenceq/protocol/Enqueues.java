package io.fenceq.protocol;

import io.fenceq.protocol.v1.CallOrder;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTasksRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.RequestOrBuilder;
import io.fenceq.protocol.v1.Response;
import java.util.concurrent.TimeUnit;

/** What the throttles of clients, gateways and owners need to know about a request. */
public final class Enqueues {
    /** See {@link #isSampled}. */
    public static final int SAMPLE_INTERVAL = 64;

    public static final int MAX_BATCH_TASKS = 1_000;
    public static final int MAX_BATCH_BYTES = 4 << 20;

    private Enqueues() {}

    /** Returns the age that the client states for the oldest task of the request. */
    public static long getOldestAgeMillis(CallOrder order) {
        return Math.max(order.getAgeMillis(), order.getRetryAgeMillis());
    }

    /** Returns whether {@code batch} exceeds its size limit. The ages do not count, because a retry adds them. */
    public static boolean isTooLarge(EnqueueTasksRequest batch) {
        if (batch.getSerializedSize() <= MAX_BATCH_BYTES) return false;
        EnqueueTasksRequest.Builder firstTry = batch.toBuilder();
        firstTry.getTasksBuilderList().forEach(EnqueueTaskRequest.Builder::clearAgeMillis);
        return firstTry.build().getSerializedSize() > MAX_BATCH_BYTES;
    }

    /** Returns 0 if {@code request} is no enqueue. */
    public static int countTasks(RequestOrBuilder request) {
        return request.hasEnqueueTask() ? 1 : request.getEnqueueTasks().getTasksCount();
    }

    /** Returns how many tasks of {@code request} have the result OVERLOADED in {@code response}. */
    public static int countRefusedTasks(RequestOrBuilder request, Response response) {
        if (response.getProblem().getCode() == ErrorCode.OVERLOADED) return countTasks(request);
        if (!response.hasEnqueueTasks()) return 0;
        return (int) response.getEnqueueTasks().getResultsList().stream()
                .filter(result -> result.getProblem().getCode() == ErrorCode.OVERLOADED)
                .count();
    }

    public static EnqueueTaskRequest getFirstTask(RequestOrBuilder enqueue) {
        return enqueue.hasEnqueueTask()
                ? enqueue.getEnqueueTask()
                : enqueue.getEnqueueTasks().getTasks(0);
    }

    /** Returns how long the caller waits for the response. */
    public static long getTimeoutNanos(RequestOrBuilder request) {
        return getTimeoutNanos(request.getTimeoutMillis());
    }

    public static long getTimeoutNanos(int timeoutMillis) {
        return timeoutMillis == 0
                ? Long.MAX_VALUE
                : TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(timeoutMillis));
    }

    /**
     * Selects one in {@link #SAMPLE_INTERVAL} enqueues by task key, and so every retry of those. Throttles let them pass, so
     * that the owner can estimate the demand.
     */
    public static boolean isSampled(RequestOrBuilder enqueue) {
        return isSampled(getFirstTask(enqueue).getTaskKey());
    }

    public static boolean isSampled(String firstTaskKey) {
        int hash = firstTaskKey.hashCode() * 0x9e3779b9;
        return (hash >>> 16) % SAMPLE_INTERVAL == 0;
    }

    /** Returns the queue of the predecessor of {@code task}, which is the task's own unless it names another. */
    public static String getPredecessorQueue(EnqueueTaskRequest task) {
        String queue = task.getAfter().getQueue();
        return queue.isEmpty() ? task.getQueue() : queue;
    }

    public static boolean hasPredecessorInOtherQueue(EnqueueTaskRequest task) {
        return task.hasAfter() && !getPredecessorQueue(task).equals(task.getQueue());
    }
}
