package io.fenceq.verification.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceq.client.FenceqClient;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.ExtendLeaseRequest;
import io.fenceq.protocol.v1.FailTaskRequest;
import io.fenceq.protocol.v1.LeaseTasksRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.ReleaseTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.verification.history.AttemptHistory;
import io.fenceq.verification.report.Counter;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A polling worker without the SDK's protections. It abandons tasks, answers after its lease has expired, and sends
 * requests that contradict each other, of which the cluster must reject the stale ones. It passes some
 * tasks to the operator.
 */
@SuppressWarnings("FutureReturnValueIgnored") // sendRequest turns every failure into a response.
final class UnreliableWorker {
    private static final int MAX_TASKS_PER_POLL = 4;
    private static final long POLL_WAIT_MILLIS = 500;
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final long MAX_RETRY_DELAY_MILLIS = 500;

    private static final double REPAIRED_FRACTION = 0.25;
    private static final double PAUSED_FRACTION = 0.05;

    private enum Behavior {
        COMPLETE_TWICE,
        EXTEND_THEN_COMPLETE,
        ABANDON,
        COMPLETE_LATE,
        EXTEND_LATE,
        FAIL_LATE,
        FAIL_THEN_COMPLETE,
        RELEASE_THEN_EXTEND,
        COMPLETE_AND_FAIL_AT_ONCE
    }

    private final RunContext context;
    private final ReceiptRecorder receipts;
    private final ProblemCaller caller;
    private final Operator operator;
    private final String subscription;
    private final int workerIndex;
    private volatile boolean isPolling = true;

    UnreliableWorker(RunContext context, FenceqClient client, Operator operator, String subscription, int workerIndex) {
        this.context = context;
        this.receipts = new ReceiptRecorder(context);
        this.caller = new ProblemCaller(client);
        this.operator = operator;
        this.subscription = subscription;
        this.workerIndex = workerIndex;
    }

    /** Takes no more tasks, and still sends the late requests for those that it holds. */
    void stopPolling() {
        isPolling = false;
    }

    /** Sends nothing more. */
    void close() {
        isPolling = false;
        caller.stopCalls();
    }

    void pollTasks() {
        if (!isPolling) {
            return;
        }
        var request = LeaseTasksRequest.newBuilder()
                .addQueues(subscription)
                .setMaxTasks(MAX_TASKS_PER_POLL)
                .setWaitMillis(POLL_WAIT_MILLIS)
                .setWorkerId("unreliable-" + workerIndex)
                .setRequestId(UUID.randomUUID().toString());
        long sentNanos = System.nanoTime();
        caller.sendRequest(Request.newBuilder().setLeaseTasks(request).build()).thenAccept(response -> {
            if (response.hasProblem()) {
                context.checkRetryable(response.getProblem(), "LeaseTasks");
            }
            for (LeasedTask task : response.getLeaseTasks().getTasksList()) {
                AttemptHistory attempt = context.recordHandOut(task, workerIndex, false, sentNanos);
                if (attempt != null) {
                    context.statistics().incrementCounter(Counter.UNRELIABLE_HAND_OUT);
                    handleTask(attempt, task);
                }
            }
            context.scheduleAction(MILLISECONDS.toNanos(POLL_INTERVAL_MILLIS), this::pollTasks);
        });
    }

    private void handleTask(AttemptHistory attempt, LeasedTask task) {
        double choice = ThreadLocalRandom.current().nextDouble();
        if (choice < REPAIRED_FRACTION && operator.startRepair(attempt, task)) {
            return;
        }
        if (choice > 1 - PAUSED_FRACTION) {
            operator.startPause(attempt.getTask().getDescription());
        }
        String receipt = task.getReceipt();
        Behavior[] behaviors = Behavior.values();
        switch (behaviors[ThreadLocalRandom.current().nextInt(behaviors.length)]) {
            case COMPLETE_TWICE -> completeTask(attempt, receipt).thenRun(() -> completeTask(attempt, receipt));
            case EXTEND_THEN_COMPLETE -> extendThenComplete(attempt, receipt);
            case ABANDON -> {}
            case COMPLETE_LATE -> runLate(() -> completeTask(attempt, receipt));
            case EXTEND_LATE -> runLate(() -> extendThenComplete(attempt, receipt));
            case FAIL_LATE -> runLate(() -> failTask(attempt, receipt));
            case FAIL_THEN_COMPLETE -> failTask(attempt, receipt).thenRun(() -> completeTask(attempt, receipt));
            case RELEASE_THEN_EXTEND ->
                releaseTask(attempt, receipt).thenRun(() -> extendThenComplete(attempt, receipt));
            case COMPLETE_AND_FAIL_AT_ONCE -> {
                completeTask(attempt, receipt);
                failTask(attempt, receipt);
            }
        }
    }

    /** Runs {@code action} shortly before the lease expires, or up to two lease durations after. */
    private void runLate(Runnable action) {
        long leaseNanos = MILLISECONDS.toNanos(context.workload().queues().leaseMillis());
        double uniform = ThreadLocalRandom.current().nextDouble();
        context.scheduleAction((long) (leaseNanos * (0.95 + 2 * Math.pow(uniform, 3))), action);
    }

    private void extendThenComplete(AttemptHistory attempt, String receipt) {
        var request = Request.newBuilder()
                .setExtendLease(ExtendLeaseRequest.newBuilder().setReceipt(receipt));
        sendWithReceipt(attempt, request)
                .thenAccept(response -> completeTask(
                        attempt,
                        response.hasExtendLease() ? response.getExtendLease().getReceipt() : receipt));
    }

    private CompletableFuture<Response> completeTask(AttemptHistory attempt, String receipt) {
        return sendWithReceipt(
                attempt,
                Request.newBuilder()
                        .setCompleteTask(CompleteTaskRequest.newBuilder().setReceipt(receipt)));
    }

    private CompletableFuture<Response> failTask(AttemptHistory attempt, String receipt) {
        var request = FailTaskRequest.newBuilder()
                .setReceipt(receipt)
                .setError("an injected failure")
                .setRetryDelayMillis(ThreadLocalRandom.current().nextLong(MAX_RETRY_DELAY_MILLIS));
        return sendWithReceipt(attempt, Request.newBuilder().setFailTask(request));
    }

    private CompletableFuture<Response> releaseTask(AttemptHistory attempt, String receipt) {
        var request = ReleaseTaskRequest.newBuilder()
                .setReceipt(receipt)
                .setDelayMillis(ThreadLocalRandom.current().nextLong(MAX_RETRY_DELAY_MILLIS));
        return sendWithReceipt(attempt, Request.newBuilder().setReleaseTask(request));
    }

    private CompletableFuture<Response> sendWithReceipt(AttemptHistory attempt, Request.Builder builder) {
        Request request = builder.build();
        receipts.recordRequest(attempt, request);
        long sentNanos = System.nanoTime();
        return caller.sendRequest(request).thenApply(response -> {
            receipts.recordResponse(attempt, request, response, sentNanos);
            return response;
        });
    }
}
