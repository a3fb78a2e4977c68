package io.fenceq.verification.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.ExtendLeaseRequest;
import io.fenceq.protocol.v1.LeaseTasksRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.verification.history.AttemptHistory;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A worker as a user of plain gRPC or HTTP writes it: one long poll at a time for its free slots, an extension after half
 * of each lease, and one call per completion.
 */
final class UnaryWorker implements AutoCloseable {
    private static final int MAX_TASKS_PER_POLL = 100;
    private static final long POLL_WAIT_MILLIS = 5_000;

    private final RunContext context;
    private final ReceiptRecorder receipts;
    private final UnaryClient client;
    private final String subscription;
    private final int workerIndex;
    private final String requestIdPrefix = UUID.randomUUID() + "-";
    private long pollCount;
    private int freeSlotCount;
    private boolean isPolling;

    UnaryWorker(RunContext context, UnaryClient client, String subscription, int workerIndex) {
        this.context = context;
        this.client = client;
        this.subscription = subscription;
        this.workerIndex = workerIndex;
        receipts = new ReceiptRecorder(context);
        freeSlotCount = context.workload().workers().slotCount();
    }

    void start() {
        client.execute(this::pollTasks);
    }

    private void pollTasks() {
        if (isPolling || freeSlotCount == 0) return;
        isPolling = true;
        var poll = LeaseTasksRequest.newBuilder()
                .addQueues(subscription)
                .setMaxTasks(Math.min(freeSlotCount, MAX_TASKS_PER_POLL))
                .setWaitMillis(POLL_WAIT_MILLIS)
                .setWorkerId("worker-" + workerIndex)
                .setRequestId(requestIdPrefix + pollCount++);
        client.startCall(() -> Request.newBuilder().setLeaseTasks(poll).build(), (response, sentNanos) -> {
            if (response.hasProblem()) {
                context.checkRetryable(response.getProblem(), "LeaseTasks");
                return;
            }
            for (LeasedTask task : response.getLeaseTasks().getTasksList()) {
                AttemptHistory history = context.recordHandOut(task, workerIndex, false, sentNanos);
                freeSlotCount--;
                new Attempt(history, task.getReceipt()).continueHandler();
            }
            isPolling = false;
            pollTasks();
        });
    }

    /** Abandons its tasks, as in a crash. */
    @Override
    public void close() {
        client.close();
    }

    private final class Attempt {
        /** Null if the checker does not follow the task. */
        private final @Nullable AttemptHistory history;

        private final long handlerEndNanos = System.nanoTime() + context.drawHandlerNanos();
        private String receipt;

        Attempt(@Nullable AttemptHistory history, String receipt) {
            this.history = history;
            this.receipt = receipt;
        }

        void continueHandler() {
            long remainingNanos = handlerEndNanos - System.nanoTime();
            long intervalNanos =
                    MILLISECONDS.toNanos(context.workload().queues().leaseMillis()) / 2;
            if (remainingNanos <= 0) {
                completeTask();
            } else if (remainingNanos <= intervalNanos) {
                var unused = client.scheduleAction(remainingNanos, this::completeTask);
            } else {
                var unused = client.scheduleAction(intervalNanos, this::extendLease);
            }
        }

        private void extendLease() {
            var extension = ExtendLeaseRequest.newBuilder().setReceipt(receipt);
            sendRequest(Request.newBuilder().setExtendLease(extension).build(), response -> {
                if (response.hasProblem()) {
                    freeSlot();
                } else {
                    receipt = response.getExtendLease().getReceipt();
                    continueHandler();
                }
            });
        }

        private void completeTask() {
            var completion = CompleteTaskRequest.newBuilder().setReceipt(receipt);
            sendRequest(Request.newBuilder().setCompleteTask(completion).build(), response -> {
                if (response.getProblem().getCode() == ErrorCode.STALE_EPOCH) extendLease();
                else freeSlot();
            });
        }

        private void sendRequest(Request request, Consumer<Response> callback) {
            if (history != null) receipts.recordRequest(history, request);
            client.startCall(() -> request, (response, sentNanos) -> {
                if (history != null) receipts.recordResponse(history, request, response, sentNanos);
                callback.accept(response);
            });
        }

        private void freeSlot() {
            freeSlotCount++;
            pollTasks();
        }
    }
}
