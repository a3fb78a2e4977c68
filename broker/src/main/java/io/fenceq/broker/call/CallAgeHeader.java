package io.fenceq.broker.call;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.protocol.v1.CallOrder;
import io.fenceq.protocol.v1.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The headers in which an enqueue over HTTP or unary gRPC carries its {@link CallOrder}. */
public final class CallAgeHeader {
    public static final String NAME = "fenceq-call-age-millis";
    public static final String RETRY_NAME = "fenceq-retry-age-millis";
    public static final String HISTORY_NAME = "fenceq-known-history-ids";

    /** Spares nearly all requests a copy. */
    private static final long MIN_ELAPSED_MILLIS = 10;

    private CallAgeHeader() {}

    public static boolean appliesTo(int operationFieldNumber) {
        return operationFieldNumber == Request.ENQUEUE_TASK_FIELD_NUMBER
                || operationFieldNumber == Request.ENQUEUE_TASKS_FIELD_NUMBER;
    }

    /** Throws {@link ApiException} if a header is invalid. */
    public static Request addCallOrder(Exchange exchange, Request request) {
        if (!appliesTo(request.getOperationCase().getNumber())) return request;
        long ageMillis = parseAge(exchange, NAME);
        long retryAgeMillis = parseAge(exchange, RETRY_NAME);
        List<Long> historyIds = parseHistoryIds(exchange.findHeader(HISTORY_NAME));
        if (ageMillis == 0 && retryAgeMillis == 0 && historyIds.isEmpty()) return request;
        return request.toBuilder()
                .setCallOrder(CallOrder.newBuilder()
                        .setAgeMillis(ageMillis)
                        .setRetryAgeMillis(retryAgeMillis)
                        .addAllKnownHistoryIds(historyIds))
                .build();
    }

    /** A client states an age in the headers, which can precede the end of the body or the broker's start by a long time. */
    static Request addElapsedTime(Exchange exchange, Request request) {
        if (!appliesTo(request.getOperationCase().getNumber())) return request;
        long elapsedMillis = exchange.getElapsedMillis();
        if (elapsedMillis < MIN_ELAPSED_MILLIS) return request;
        Request.Builder result = request.toBuilder();
        result.getCallOrderBuilder().setUploadMillis(elapsedMillis);
        return result.build();
    }

    private static List<Long> parseHistoryIds(@Nullable String header) {
        if (header == null) return List.of();
        try {
            return Splitter.on(',')
                    .trimResults()
                    .splitToStream(header)
                    .map(Long::parseUnsignedLong)
                    .toList();
        } catch (NumberFormatException e) {
            throw ApiException.createInvalidArgument(
                    HISTORY_NAME + " must be unsigned numbers with commas, but is " + ApiException.quoteText(header));
        }
    }

    private static long parseAge(Exchange exchange, String name) {
        String header = exchange.findHeader(name);
        if (header == null) return 0;
        Long ageMillis = Longs.tryParse(header);
        if (ageMillis == null || ageMillis < 0) {
            throw ApiException.createInvalidArgument(
                    name + " must be a number of at least 0, but is " + ApiException.quoteText(header));
        }
        // An age of 0 still asks for the check against a loss of data.
        return Math.max(1, ageMillis);
    }
}
