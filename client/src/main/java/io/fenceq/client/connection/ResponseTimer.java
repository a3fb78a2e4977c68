package io.fenceq.client.connection;

import io.fenceq.protocol.Waits;
import io.fenceq.protocol.v1.Request;
import java.util.Map;

/**
 * Times the unanswered requests of one stream. Time counts only while the link shows no progress toward a response, so a
 * request that waits behind others on a slow link is neither sent again nor taken for a lost one.
 */
final class ResponseTimer {
    /** Slightly above the 5 s after which a broker answers with a timeout. */
    private static final long UNANSWERED_TIMEOUT_MILLIS = 5_250;

    private static final long RESPONSE_TIMEOUT_MILLIS = 15_000;

    /** A frame gets the time to reach the broker at this rate, which is 256 kbit/s. */
    private static final int MIN_BYTES_PER_MILLI = 32;

    /** Request IDs increase on a stream, so the broker has received all requests up to this one. */
    private long highestAnsweredId;

    private long highestAnsweredIdAtLastTick;

    static void startTiming(Exchange exchange, Request sentRequest) {
        exchange.waitedMillis = 0;
        exchange.requestedWaitMillis =
                Math.max(0, sentRequest.getLeaseTasks().getWaitMillis() + Waits.getWaitMillis(sentRequest));
        exchange.unansweredTimeoutMillis = getUnansweredTimeoutMillis(sentRequest);
    }

    void recordResponse(long requestId) {
        highestAnsweredId = Math.max(highestAnsweredId, requestId);
    }

    /**
     * Sets the deadline of each timed-out exchange to {@code nowMillis}. Returns whether the stream seems to lose its
     * requests: one is overdue, and no later one was answered.
     *
     * @param exchangesById in the order of their IDs
     * @param waitedMillis the tick's duration, or 0 while data is arriving, behind which responses may wait
     */
    boolean countTick(Map<Long, Exchange> exchangesById, long waitedMillis, long nowMillis) {
        boolean hasProgress = highestAnsweredId > highestAnsweredIdAtLastTick;
        boolean isLosingRequests = false;
        int maxFrameBytes = 0;
        for (Map.Entry<Long, Exchange> entry : exchangesById.entrySet()) {
            Exchange exchange = entry.getValue();
            if (hasProgress && entry.getKey() > highestAnsweredIdAtLastTick) exchange.waitedMillis = 0;
            else exchange.waitedMillis += waitedMillis;
            maxFrameBytes = Math.max(maxFrameBytes, exchange.frameBytes);
            long lateMillis =
                    exchange.waitedMillis - maxFrameBytes / MIN_BYTES_PER_MILLI - exchange.requestedWaitMillis;
            if (lateMillis >= RESPONSE_TIMEOUT_MILLIS) exchange.deadlineMillis = nowMillis;
            isLosingRequests |= entry.getKey() > highestAnsweredId && lateMillis >= exchange.unansweredTimeoutMillis;
        }
        highestAnsweredIdAtLastTick = highestAnsweredId;
        return isLosingRequests;
    }

    /** Other operations than those on one task can take several steps of 5 s at the broker. */
    private static long getUnansweredTimeoutMillis(Request request) {
        return switch (request.getOperationCase()) {
            case ENQUEUE_TASK, ENQUEUE_TASKS, GET_TASK, EXTEND_LEASE, COMPLETE_TASK, FAIL_TASK, RELEASE_TASK ->
                UNANSWERED_TIMEOUT_MILLIS;
            default -> RESPONSE_TIMEOUT_MILLIS;
        };
    }
}
