package io.fenceq.broker.call;

import com.google.common.primitives.Longs;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.protocol.v1.CallOrder;
import io.fenceq.protocol.v1.Request;

/** The header in which an enqueue over HTTP or unary gRPC carries {@code CallOrder.age_millis}. */
public final class CallAgeHeader {
    public static final String NAME = "fenceq-call-age-millis";

    private CallAgeHeader() {}

    public static boolean appliesTo(int operationFieldNumber) {
        return operationFieldNumber == Request.ENQUEUE_TASK_FIELD_NUMBER
                || operationFieldNumber == Request.ENQUEUE_TASKS_FIELD_NUMBER;
    }

    /** Throws {@link ApiException} if the header is invalid. */
    public static Request addCallOrder(Exchange exchange, Request request) {
        String header = appliesTo(request.getOperationCase().getNumber()) ? exchange.findHeader(NAME) : null;
        if (header == null) return request;
        Long ageMillis = Longs.tryParse(header);
        if (ageMillis == null || ageMillis < 0) {
            throw ApiException.createInvalidArgument(
                    NAME + " must be a number of at least 0, but is " + ApiException.quoteText(header));
        }
        return request.toBuilder()
                .setCallOrder(CallOrder.newBuilder().setAgeMillis(ageMillis))
                .build();
    }
}
