package io.fenceq.client.producer;

import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.client.producer.KeyOrder.PendingEnqueue;
import io.fenceq.protocol.Changes;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic logic behind the calls of {@code FenceqClient}, which applications use instead. All methods run on
 * the environment's thread, which also completes the futures; their dependents must not call this class directly.
 */
public final class Producer {
    private final ClientEnvironment environment;
    private final ProducerSettings settings;
    private final CallFailures failures;
    private final RequestRouter router;
    private final RetryingCaller caller;
    private final KeySequencer sequencer;
    private final EnqueueResults results = new FutureResults();
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private int pendingCallCount;
    private long pendingBytes;
    private boolean isStopping;

    public Producer(ClientEnvironment environment, ProducerSettings settings, CallFailures failures) {
        this.environment = environment;
        this.settings = settings;
        this.failures = failures;
        this.router = new RequestRouter(environment, settings.connection(), this::handleClusterChange);
        this.caller = new RetryingCaller(environment, router);
        this.sequencer = new KeySequencer(environment, caller, results, failures);
    }

    /** See {@code FenceqClient.enqueueTaskAsync}. */
    public void enqueueTask(EnqueueTaskRequest task, CompletableFuture<EnqueueTaskResponse> result) {
        Problem refusal = reserveBuffer(task.getSerializedSize());
        var enqueue = new PendingEnqueue(task, computeDeadlineMillis(), result);
        if (task.hasOrderingKey()) {
            sequencer.addCall(enqueue, refusal);
        } else if (refusal != null) {
            results.fail(enqueue, failures.createFailure(refusal, false));
        } else {
            caller.call(Request.newBuilder().setEnqueueTask(task), enqueue.deadlineMillis, (response, mayBeApplied) -> {
                if (response.hasProblem()) {
                    results.fail(enqueue, failures.createFailure(response.getProblem(), mayBeApplied));
                } else {
                    results.succeed(enqueue, response.getEnqueueTask());
                }
            });
        }
    }

    /** See {@code FenceqClient.enqueueTasksAsync}. {@code taskResults} has one future per task. */
    public void enqueueTasks(List<EnqueueTaskRequest> tasks, List<CompletableFuture<EnqueueTaskResponse>> taskResults) {
        Map<String, List<PendingEnqueue>> batchesByKey = new LinkedHashMap<>();
        long deadlineMillis = computeDeadlineMillis();
        for (int index = 0; index < tasks.size(); index++) {
            EnqueueTaskRequest task = tasks.get(index);
            if (task.hasOrderingKey()) {
                var enqueue = new PendingEnqueue(task, deadlineMillis, taskResults.get(index));
                enqueue.atomicBatch = batchesByKey.computeIfAbsent(task.getOrderingKey(), key -> new ArrayList<>());
                enqueue.atomicBatch.add(enqueue);
            } else {
                enqueueTask(task, taskResults.get(index));
            }
        }
        for (List<PendingEnqueue> batch : batchesByKey.values()) {
            // The buffer only fills up meanwhile, so the last task's refusal stands for all.
            Problem refusal = null;
            for (PendingEnqueue enqueue : batch) refusal = reserveBuffer(enqueue.task.getSerializedSize());
            sequencer.addAtomicBatch(batch, refusal);
        }
    }

    /** See {@code FenceqClient.callAsync}. */
    public void call(Request request, CompletableFuture<Response> result) {
        int requestBytes = request.getSerializedSize();
        RetryingCaller.Callback callback = (response, mayBeApplied) -> {
            if (response.hasCreateQueue()) sequencer.groups.recordQueue(response.getCreateQueue());
            if (response.hasGetQueue()) sequencer.groups.recordQueue(response.getGetQueue());
            if (response.hasProblem()) {
                result.completeExceptionally(
                        failures.createFailure(response.getProblem(), mayBeApplied && !isReadOnly(request)));
            } else {
                result.complete(response);
            }
            releaseBuffer(requestBytes);
        };
        Problem refusal = reserveBuffer(requestBytes);
        if (refusal == null) {
            caller.callAndWait(addRequestId(request), computeDeadlineMillis(), callback);
        } else {
            callback.onResult(Response.newBuilder().setProblem(refusal).build(), false);
        }
    }

    /** See {@code FenceqClient.resumeOrderingKey}. */
    public void resumeOrderingKey(String queue, String orderingKey) {
        sequencer.suspensions.resumeKey(queue, orderingKey);
    }

    /** See {@code FenceqClient.resumeAllOrderingKeys}. */
    public void resumeAllOrderingKeys() {
        sequencer.suspensions.resumeAllKeys();
    }

    /** Closes the connections once every call has its result. No call may follow. */
    public void shutdown() {
        isStopping = true;
        terminateIfIdle();
    }

    /** Completes when a shutdown has ended. Any thread may call this method. */
    public CompletableFuture<Void> whenTerminated() {
        return termination;
    }

    /** Returns {@code request} with a request ID, if the broker needs one to recognize its retries. */
    private Request.Builder addRequestId(Request request) {
        RandomGenerator random = environment.getRandom();
        Request.Builder builder = Changes.addRequestId(request, random).toBuilder();
        if (request.hasLeaseTasks() && request.getLeaseTasks().getRequestId().isEmpty())
            builder.getLeaseTasksBuilder().setRequestId(Changes.createRequestId(random));
        if (request.getExtendLease().getAllowShortening()
                && request.getExtendLease().getRequestId().isEmpty())
            builder.getExtendLeaseBuilder().setRequestId(Changes.createRequestId(random));
        return builder;
    }

    private void handleClusterChange() {
        sequencer.suspensions.requireResumeOfSuspendedKeys();
    }

    private static boolean isReadOnly(Request request) {
        String operation = request.getOperationCase().name();
        return operation.startsWith("GET_") || operation.startsWith("LIST_") || request.hasSearchTasks();
    }

    private long computeDeadlineMillis() {
        return environment.getTimeMillis() + settings.callTimeoutMillis();
    }

    /** Counts a call until {@link #releaseBuffer}, and returns a problem if it exceeds a limit. */
    private @Nullable Problem reserveBuffer(int byteCount) {
        pendingCallCount++;
        pendingBytes += byteCount;
        boolean isFull = pendingCallCount > settings.maxPendingCalls() || pendingBytes > settings.maxPendingBytes();
        if (!isFull || pendingCallCount == 1) return null;
        return Problems.create(
                ErrorCode.OVERLOADED,
                "the client's buffer is full: maxPendingCalls=" + settings.maxPendingCalls() + ", maxPendingBytes="
                        + settings.maxPendingBytes());
    }

    private void releaseBuffer(int byteCount) {
        pendingCallCount--;
        pendingBytes -= byteCount;
        terminateIfIdle();
    }

    private void terminateIfIdle() {
        if (!isStopping || pendingCallCount > 0) return;
        router.close();
        termination.complete(null);
    }

    private final class FutureResults implements EnqueueResults {
        @Override
        public void succeed(PendingEnqueue enqueue, EnqueueTaskResponse response) {
            enqueue.result.complete(response);
            releaseBuffer(enqueue.task.getSerializedSize());
        }

        @Override
        public void fail(PendingEnqueue enqueue, RuntimeException exception) {
            enqueue.result.completeExceptionally(exception);
            releaseBuffer(enqueue.task.getSerializedSize());
        }
    }
}
