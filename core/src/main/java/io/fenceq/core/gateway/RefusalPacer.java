package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;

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

    // The delayed refusals, which mostly share their problems. An object for each would lengthen every young
    // collection.
    private final ArrayDeque<Problem> problems = new ArrayDeque<>(1);
    private final LongArrayFIFOQueue requestIds = new LongArrayFIFOQueue(1);
    private final LongArrayFIFOQueue dueNanos = new LongArrayFIFOQueue(1);

    private final RefusalBudget budget = new RefusalBudget();

    RefusalPacer(Sender sender) {
        this.sender = sender;
    }

    void sendResponse(Request request, Response response, long nowNanos) {
        if (!response.hasProblem()) {
            budget.recordSuccesses(1);
        } else if (RefusalBudget.isDelayable(request, response)) {
            problems.add(response.getProblem());
            requestIds.enqueue(request.getId());
            dueNanos.enqueue(nowNanos + MAX_DELAY_NANOS);
            sendDueRefusals(nowNanos);
            return;
        }
        sender.sendResponse(request.getId(), response);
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
        while (!problems.isEmpty() && (budget.tryAcquirePermit() || dueNanos.firstLong() <= nowNanos)) {
            dueNanos.dequeueLong();
            long requestId = requestIds.dequeueLong();
            sender.sendResponse(
                    requestId,
                    Response.newBuilder()
                            .setId(requestId)
                            .setProblem(problems.remove())
                            .build());
        }
    }
}
