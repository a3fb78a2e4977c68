package io.fenceq.broker.sqs;

import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairResult;
import io.fenceq.protocol.v1.RepairTasksRequest;
import io.fenceq.protocol.v1.RepairTasksResponse;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.SuccessorAction;
import java.util.concurrent.CompletableFuture;

/**
 * Cancels the tasks that were in a queue when the first try of a call began, as one repair of all states. Every try has the
 * same request ID, and so the same selection.
 */
final class QueuePurge {
    /** Below the 30 s after which the AWS SDK for Java gives up on a response. */
    private static final long TIME_LIMIT_MILLIS = 20_000;

    private static final int PAGE_SIZE = 1000;

    private QueuePurge() {}

    static Request.Builder createRequest(String queue, String requestId) {
        return Request.newBuilder()
                .setRepairTasks(RepairTasksRequest.newBuilder()
                        .setQueue(queue)
                        .setRequestId(requestId)
                        .setAllStates(true)
                        .setAction(RepairAction.CANCEL)
                        .setSuccessors(SuccessorAction.RELEASE_SUCCESSORS)
                        .setReason("purged through the SQS API")
                        .setPageSize(PAGE_SIZE));
    }

    /** Runs {@code request} from its page to the last. */
    static CompletableFuture<Boolean> purgeQueue(SqsCall call, Request.Builder request) {
        if (call.getElapsedMillis() > TIME_LIMIT_MILLIS) {
            throw new SqsException(
                    SqsError.SERVICE_UNAVAILABLE,
                    "queue " + request.getRepairTasks().getQueue() + " still has messages after " + TIME_LIMIT_MILLIS
                            + " ms; repeat the request to continue deleting them");
        }
        return call.executeRequest(request).thenCompose(response -> {
            RepairTasksResponse page = response.getRepairTasks();
            for (RepairResult result : page.getResultsList()) {
                // The next page repeats a cancellation that has a retryable problem.
                if (result.hasProblem() && !result.getProblem().getRetryable())
                    throw SqsException.convertProblem(result.getProblem());
            }
            if (page.getNextPageToken().isEmpty()) return CompletableFuture.completedFuture(true);
            request.getRepairTasksBuilder().setPageToken(page.getNextPageToken());
            call.releaseResponses();
            return purgeQueue(call, request);
        });
    }
}
