package io.fenceq.protocol;

import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.RequestOrBuilder;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** The requests that create, update or delete a queue, group or rate limit, or pause an ordering key. Each applies once per request ID. */
public final class Changes {
    private Changes() {}

    public static boolean isChange(RequestOrBuilder request) {
        return switch (request.getOperationCase()) {
            case CREATE_QUEUE,
                    UPDATE_QUEUE,
                    DELETE_QUEUE,
                    UPDATE_GROUP,
                    UPDATE_ORDERING_KEY,
                    SET_RATE_LIMIT,
                    DELETE_RATE_LIMIT -> true;
            default -> false;
        };
    }

    /** Returns the empty string if {@code request} has no request ID or is no change. */
    public static String getRequestId(RequestOrBuilder request) {
        return switch (request.getOperationCase()) {
            case CREATE_QUEUE -> request.getCreateQueue().getRequestId();
            case UPDATE_QUEUE -> request.getUpdateQueue().getRequestId();
            case DELETE_QUEUE -> request.getDeleteQueue().getRequestId();
            case UPDATE_ORDERING_KEY -> request.getUpdateOrderingKey().getRequestId();
            case UPDATE_GROUP -> request.getUpdateGroup().getRequestId();
            case SET_RATE_LIMIT -> request.getSetRateLimit().getRequestId();
            case DELETE_RATE_LIMIT -> request.getDeleteRateLimit().getRequestId();
            default -> "";
        };
    }

    public static String createRequestId(RandomGenerator random) {
        return new UUID(random.nextLong(), random.nextLong()).toString();
    }

    /** Returns {@code request} with a random request ID if it is a change that has none, and otherwise unchanged. */
    public static Request addRequestId(Request request, RandomGenerator random) {
        if (!isChange(request) || !getRequestId(request).isEmpty()) return request;
        String requestId = createRequestId(random);
        Request.Builder builder = request.toBuilder();
        switch (request.getOperationCase()) {
            case CREATE_QUEUE -> builder.getCreateQueueBuilder().setRequestId(requestId);
            case UPDATE_QUEUE -> builder.getUpdateQueueBuilder().setRequestId(requestId);
            case DELETE_QUEUE -> builder.getDeleteQueueBuilder().setRequestId(requestId);
            case UPDATE_GROUP -> builder.getUpdateGroupBuilder().setRequestId(requestId);
            case SET_RATE_LIMIT -> builder.getSetRateLimitBuilder().setRequestId(requestId);
            case DELETE_RATE_LIMIT -> builder.getDeleteRateLimitBuilder().setRequestId(requestId);
            default -> builder.getUpdateOrderingKeyBuilder().setRequestId(requestId);
        }
        return builder.build();
    }
}
