package io.fenceq.client;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.fenceq.protocol.IdempotencyKeys;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.NextStep;
import io.fenceq.protocol.v1.Signal;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt of a task, as its handler sees it. Thread-safe. */
public final class Task {
    private static final Logger logger = LoggerFactory.getLogger(Task.class);

    private final LeasedTask task;
    private final CompletableFuture<@Nullable Void> cancellation = new CompletableFuture<>();

    private volatile @Nullable NextStep nextStep;
    private volatile @Nullable ByteString result;

    Task(LeasedTask task) {
        this.task = task;
    }

    public String queue() {
        return task.getQueue();
    }

    public String taskKey() {
        return task.getTaskKey();
    }

    public @Nullable String orderingKey() {
        return task.hasOrderingKey() ? task.getOrderingKey() : null;
    }

    public ByteString payload() {
        return task.getPayload();
    }

    public Map<String, String> headers() {
        return task.getHeadersMap();
    }

    /** The producer's W3C trace context, as "traceparent" and "tracestate"; empty if it gave no valid one. */
    public Map<String, String> traceContext() {
        return TraceHeaders.filterHeaders(headers());
    }

    public int partition() {
        return task.getPartition();
    }

    /** The pair (taskId, attempt) increases per ordering key, so downstream systems can use it as a fencing token. */
    public long taskId() {
        return task.getTaskId();
    }

    /** Starts at 1, and jumps by {@link #skippedAttemptCount} when the store is restored or recovered. */
    public int attempt() {
        return task.getAttempt();
    }

    /** Starts at 1. See {@link #continueWith}. */
    public int step() {
        return task.hasStep() ? task.getStep() : 1;
    }

    /** {@link #attempt} minus this is the number of the task's hand-outs. */
    public int skippedAttemptCount() {
        return task.getSkippedAttemptCount();
    }

    /** The signal's payload, or that it has timed out; null unless the step was started {@linkplain StepRequest#withAwaitedSignal with one}. */
    public @Nullable Signal signal() {
        return task.hasSignal() ? task.getSignal() : null;
    }

    public AttemptId attemptId() {
        return AttemptId.of(task);
    }

    /** Milliseconds since the Unix epoch. */
    public long enqueuedAt() {
        return task.getEnqueuedAt();
    }

    /** A SHA-256 digest, in 64 hexadecimal digits, of the queue, ordering key and task key: the same in every attempt of a step, until an operator corrects its payload. */
    public String idempotencyKey() {
        return IdempotencyKeys.computeKey(task);
    }

    /**
     * If the handler then returns normally, the task continues with {@code step} in {@code queue}, which is in the same
     * ordering group, before any later task of its ordering key. If the broker refuses the step, the attempt fails.
     *
     * @throws IllegalStateException if this attempt already has another next step
     */
    public synchronized void continueWith(String queue, StepRequest step) {
        NextStep requested = step.toProto(queue, traceContext());
        checkState(nextStep == null || requested.equals(nextStep), "%s already has another next step", this);
        nextStep = requested;
    }

    /**
     * If the handler then returns normally, the task is completed with {@code result}, which {@link FenceqClient#waitForTask}
     * returns. The attempt fails if the result exceeds 4 KiB, or if it also has a next step.
     */
    public void setResult(ByteString result) {
        this.result = requireNonNull(result, "result");
    }

    /** Encodes {@code result} as UTF-8. */
    public void setResult(String result) {
        setResult(ByteString.copyFromUtf8(result));
    }

    CompleteTaskRequest.Builder createCompletion() {
        var completion = CompleteTaskRequest.newBuilder();
        NextStep step = nextStep;
        if (step != null) completion.setNextStep(step);
        ByteString resultBytes = result;
        return resultBytes == null ? completion : completion.setResult(resultBytes);
    }

    /** Whether the handler should stop: the lease is lost, the attempt timed out, or the worker was aborted. */
    public boolean isCancelled() {
        return cancellation.isDone();
    }

    /** Runs {@code listener} on the event loop when the task is cancelled, or at once if it already is. */
    public void addCancellationListener(Runnable listener) {
        var unused = cancellation.thenRun(() -> {
            try {
                listener.run();
            } catch (Throwable cause) {
                logger.warn(
                        "A cancellation listener of {} threw {}",
                        this,
                        cause.getClass().getName());
            }
        });
    }

    void cancel() {
        cancellation.complete(null);
    }

    @Override
    public String toString() {
        return attemptId().toString();
    }
}
