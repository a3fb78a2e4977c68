package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Delays the refusals of a stream that has far more of them than successes. A client that retries at once would otherwise
 * keep its gateway's thread busy with refusals. This does not delay the stream's other requests.
 * A refusal takes a few bytes here for at most a second, so the thread's speed bounds the memory.
 */
final class RefusalPacer {
    private static final long MAX_DELAY_NANOS = SECOND;

    interface Sender {
        void sendResponse(long requestId, Response response);
    }

    private final Sender sender;

    /** While it is true, each refusal waits for the longest delay. */
    private final BooleanSupplier isSuspended;

    // The delayed refusals, which mostly share their problems. An object for each would lengthen every young
    // collection.
    private final ArrayDeque<Problem> problems = new ArrayDeque<>(1);
    // 0 for a refusal of the whole request. A batch whose results differ would not fit, and is answered at once.
    private final IntArrayFIFOQueue resultCounts = new IntArrayFIFOQueue(1);
    private final LongArrayFIFOQueue requestIds = new LongArrayFIFOQueue(1);
    private final LongArrayFIFOQueue dueNanos = new LongArrayFIFOQueue(1);

    private final RefusalBudget budget = new RefusalBudget();

    RefusalPacer(Sender sender, BooleanSupplier isSuspended) {
        this.isSuspended = isSuspended;
        this.sender = sender;
    }

    void sendResponse(Request request, Response response, long nowNanos) {
        List<EnqueueResult> results = response.getEnqueueTasks().getResultsList();
        if (RefusalBudget.isSuccess(response)) {
            budget.recordSuccesses(1);
        } else if (RefusalBudget.isDelayable(request, response)
                && results.stream().allMatch(result -> result.equals(results.get(0)))) {
            Problem problem =
                    results.isEmpty() ? response.getProblem() : results.get(0).getProblem();
            addRefusal(request.getId(), problem, results.size(), nowNanos);
            return;
        }
        sender.sendResponse(request.getId(), response);
        sendDueRefusals(nowNanos);
    }

    /** {@code resultCount} is 0 for a refusal of the whole request. */
    void addRefusal(long requestId, Problem problem, int resultCount, long nowNanos) {
        problems.add(problem);
        resultCounts.enqueue(resultCount);
        requestIds.enqueue(requestId);
        dueNanos.enqueue(nowNanos + MAX_DELAY_NANOS);
        sendDueRefusals(nowNanos);
    }

    /** For a response that the stream has sent itself. */
    void recordSuccess(long nowNanos) {
        budget.recordSuccesses(1);
        sendDueRefusals(nowNanos);
    }

    /** Call it every 100 ms. */
    void runCheck(long nowNanos) {
        budget.refillPermits();
        sendDueRefusals(nowNanos);
    }

    void sendAllRefusals() {
        sendDueRefusals(Long.MAX_VALUE);
    }

    private void sendDueRefusals(long nowNanos) {
        while (!problems.isEmpty()
                && ((!isSuspended.getAsBoolean() && budget.tryAcquirePermit()) || dueNanos.firstLong() <= nowNanos)) {
            dueNanos.dequeueLong();
            long requestId = requestIds.dequeueLong();
            sender.sendResponse(requestId, createRefusal(requestId, problems.remove(), resultCounts.dequeueInt()));
        }
    }

    private static Response createRefusal(long requestId, Problem problem, int resultCount) {
        Response.Builder response = Response.newBuilder().setId(requestId);
        if (resultCount == 0) return response.setProblem(problem).build();
        EnqueueResult result = EnqueueResult.newBuilder().setProblem(problem).build();
        response.getEnqueueTasksBuilder().addAllResults(Collections.nCopies(resultCount, result));
        return response.build();
    }
}
