package io.fenceq.broker.sqs;

import static io.fenceq.broker.sqs.SqsException.requireParameter;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fenceq.broker.sqs.SqsModel.BatchInput;
import io.fenceq.broker.sqs.SqsModel.DeleteEntry;
import io.fenceq.broker.sqs.SqsModel.EntryResult;
import io.fenceq.broker.sqs.SqsModel.VisibilityEntry;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.ExtendLeaseRequest;
import io.fenceq.protocol.v1.FailTaskRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.ReleaseTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** DeleteMessage, ChangeMessageVisibility and their batch forms. A receipt handle is a queue name and a receipt. */
final class ReceiptActions {
    private static final char HANDLE_SEPARATOR = ':';

    private ReceiptActions() {}

    static String formatHandle(LeasedTask task) {
        return task.getQueue() + HANDLE_SEPARATOR + task.getReceipt();
    }

    static int checkVisibilityTimeout(int seconds) {
        return SqsException.checkRange("VisibilityTimeout", seconds, 0, QueueAttributes.MAX_VISIBILITY_SECONDS);
    }

    static CompletableFuture<?> deleteMessage(SqsCall call, DeleteEntry input) {
        return deleteEntry(call, SqsNames.parseQueueUrl(input.queueUrl()), input);
    }

    static CompletableFuture<?> deleteBatch(SqsCall call, BatchInput<DeleteEntry> input) {
        String queue = SqsNames.parseQueueUrl(input.queueUrl());
        return Batches.runEntries(Batches.checkEntries(input), entry -> deleteEntry(call, queue, entry));
    }

    static CompletableFuture<?> changeVisibility(SqsCall call, VisibilityEntry input) {
        return changeEntry(call, SqsNames.parseQueueUrl(input.queueUrl()), input);
    }

    static CompletableFuture<?> changeVisibilityBatch(SqsCall call, BatchInput<VisibilityEntry> input) {
        String queue = SqsNames.parseQueueUrl(input.queueUrl());
        return Batches.runEntries(Batches.checkEntries(input), entry -> changeEntry(call, queue, entry));
    }

    static CompletableFuture<Response> reportMove(SqsCall call, String receipt, String targetQueue) {
        return endAttempt(
                call,
                receipt,
                current -> Request.newBuilder()
                        .setFailTask(
                                FailTaskRequest.newBuilder().setReceipt(current).setMovedToQueue(targetQueue)));
    }

    private static CompletableFuture<Response> completeTask(SqsCall call, String receipt) {
        return endAttempt(
                call,
                receipt,
                current -> Request.newBuilder()
                        .setCompleteTask(CompleteTaskRequest.newBuilder().setReceipt(current)));
    }

    private static CompletableFuture<EntryResult> deleteEntry(SqsCall call, String queue, DeleteEntry entry) {
        return completeTask(call, parseHandle(queue, entry.receiptHandle())).thenApply(response -> {
            // Only a finished task can be unknown, and SQS lets a message be deleted again.
            if (response.getProblem().getCode() != ErrorCode.TASK_NOT_FOUND) checkResponse(response);
            return new EntryResult(entry.id());
        });
    }

    private static CompletableFuture<EntryResult> changeEntry(SqsCall call, String queue, VisibilityEntry entry) {
        String receipt = parseHandle(queue, entry.receiptHandle());
        int seconds = checkVisibilityTimeout(requireParameter("VisibilityTimeout", entry.visibilityTimeout()));
        CompletableFuture<Response> change = seconds == 0
                ? endAttempt(
                        call,
                        receipt,
                        current -> Request.newBuilder()
                                .setReleaseTask(ReleaseTaskRequest.newBuilder()
                                        .setReceipt(current)
                                        .setKeepReceipt(true)
                                        .setRequestId(call.getInvocationId())))
                : call.submitRequest(Request.newBuilder()
                        .setExtendLease(ExtendLeaseRequest.newBuilder()
                                .setReceipt(receipt)
                                .setLeaseMillis(seconds * 1000L)
                                .setAllowShortening(true)
                                .setRequestId(call.getInvocationId())));
        return change.thenApply(response -> {
            checkResponse(response);
            return new EntryResult(entry.id());
        });
    }

    /** An SQS client keeps its handle after a takeover, so this exchanges it. That fails unless its attempt is the latest. */
    private static CompletableFuture<Response> endAttempt(
            SqsCall call, String receipt, Function<String, Request.Builder> createRequest) {
        return call.submitRequest(createRequest.apply(receipt)).thenCompose(response -> {
            if (response.getProblem().getCode() != ErrorCode.STALE_EPOCH) return completedFuture(response);
            // Without confirm_only, this would restore a lease that a concurrent copy of a release has ended.
            return call.submitRequest(Request.newBuilder()
                            .setExtendLease(ExtendLeaseRequest.newBuilder()
                                    .setReceipt(receipt)
                                    .setConfirmOnly(true)))
                    .thenCompose(exchange -> {
                        if (exchange.getProblem().getRetryable()) return completedFuture(exchange);
                        // If a concurrent repeat has ended the attempt, the old receipt now gets that outcome.
                        String current = exchange.hasProblem()
                                ? receipt
                                : exchange.getExtendLease().getReceipt();
                        return call.submitRequest(createRequest.apply(current));
                    })
                    .thenApply(repeat -> repeat.getProblem().getCode() == ErrorCode.STALE_EPOCH
                            ? Problems.createResponse(ErrorCode.UNAVAILABLE, "the queue's owner has changed again")
                            : repeat);
        });
    }

    private static String parseHandle(String queue, @Nullable String receiptHandle) {
        String handle = requireParameter("ReceiptHandle", receiptHandle);
        if (!handle.startsWith(queue + HANDLE_SEPARATOR)) {
            throw new SqsException(SqsError.RECEIPT_HANDLE_IS_INVALID, "ReceiptHandle is not one of queue " + queue);
        }
        return handle.substring(queue.length() + 1);
    }

    private static void checkResponse(Response response) {
        String detail = response.getProblem().getDetail();
        switch (response.getProblem().getCode()) {
            case INVALID_ARGUMENT -> throw new SqsException(SqsError.RECEIPT_HANDLE_IS_INVALID, detail);
            // Programs and libraries match this sentence.
            case STALE_ATTEMPT, TASK_NOT_FOUND ->
                throw SqsException.createInvalidParameter("The receipt handle has expired. " + detail);
            default -> SqsCall.checkResponse(response);
        }
    }
}
