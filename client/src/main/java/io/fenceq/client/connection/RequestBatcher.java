package io.fenceq.client.connection;

import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;

/** Holds a connection's unsent requests, and packs them into frames, the earliest deadline first. */
final class RequestBatcher {
    /** Leaves room for the ages that a retry adds, so that only the broker refuses a batch near its limit. */
    private static final int MAX_REQUEST_BYTES = Enqueues.MAX_BATCH_BYTES + (64 << 10);

    /** A broker refuses a frame with over 262,144 fields, and a field has at least 2 bytes. */
    private static final int MAX_FRAME_BYTES = 500 << 10;

    private static final int MAX_FRAME_REQUESTS = 1_000;

    private final PriorityQueue<Exchange> exchanges =
            new PriorityQueue<>(Comparator.<Exchange>comparingLong(exchange -> exchange.deadlineMillis)
                    .thenComparingLong(exchange -> exchange.queueIndex));
    private final LongSupplier requestIds;
    private long addedCount;

    RequestBatcher(LongSupplier requestIds) {
        this.requestIds = requestIds;
    }

    void add(Exchange exchange) {
        exchange.queueIndex = addedCount++;
        exchanges.add(exchange);
    }

    boolean isEmpty() {
        return exchanges.isEmpty();
    }

    List<Exchange> removeExpired(long nowMillis) {
        List<Exchange> expired = new ArrayList<>();
        while (!exchanges.isEmpty() && exchanges.element().deadlineMillis <= nowMillis) expired.add(exchanges.remove());
        return expired;
    }

    void clear() {
        exchanges.clear();
    }

    /** Moves as many requests as fit into {@code frame}, and their exchanges to {@code stream}. */
    void addRequests(ClientFrame.Builder frame, BrokerStream stream, long nowMillis) {
        List<Exchange> added = new ArrayList<>();
        int frameBytes = 0;
        while (!exchanges.isEmpty() && frame.getRequestsCount() < MAX_FRAME_REQUESTS) {
            Exchange exchange = exchanges.element();
            if (exchange.isAbandoned()) {
                exchanges.remove();
                continue;
            }
            Problem refusal = exchange.findRefusal();
            if (refusal != null) {
                exchanges.remove();
                exchange.onResponse(Response.newBuilder().setProblem(refusal).build(), false);
                continue;
            }
            exchange.prepareRequest(stream.history, nowMillis);
            Request request = exchange.request.setId(requestIds.getAsLong()).build();
            int requestBytes = request.getSerializedSize();
            if (frameBytes > 0 && frameBytes + requestBytes > MAX_FRAME_BYTES) break;
            exchanges.remove();
            if (requestBytes > MAX_REQUEST_BYTES) {
                // The broker would close the stream, and with it the other requests.
                String detail = "the request has " + requestBytes + " bytes; the limit is " + MAX_REQUEST_BYTES;
                exchange.onResponse(Problems.createResponse(ErrorCode.PAYLOAD_TOO_LARGE, detail), false);
                continue;
            }
            ResponseTimer.startTiming(exchange, request);
            exchange.onSent(request);
            exchange.sentMillis = nowMillis;
            stream.addExchange(request.getId(), exchange);
            frame.addRequests(request);
            frameBytes += requestBytes;
            added.add(exchange);
        }
        for (Exchange exchange : added) exchange.frameBytes = frameBytes;
    }
}
