package io.fenceq.broker.grpc;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.grpc.Status;

/** The gRPC status of each problem, and the problems of messages that cannot be read. */
final class GrpcProblems {
    static final Problem MESSAGE_TOO_LARGE = Problems.create(
            ErrorCode.PAYLOAD_TOO_LARGE, "the message exceeds " + ClientLimits.MAX_MESSAGE_BYTES + " bytes");

    private GrpcProblems() {}

    static Problem describeMalformedMessage(InvalidProtocolBufferException cause) {
        return Problems.create(ErrorCode.INVALID_ARGUMENT, "the message is not valid protobuf: " + cause.getMessage());
    }

    static Status convertProblem(Problem problem) {
        Status status = switch (problem.getCode()) {
            case INVALID_ARGUMENT, PAYLOAD_TOO_LARGE -> Status.INVALID_ARGUMENT;
            case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
            case PERMISSION_DENIED -> Status.PERMISSION_DENIED;
            case QUEUE_NOT_FOUND, GROUP_NOT_FOUND, TASK_NOT_FOUND, RATE_LIMIT_NOT_FOUND -> Status.NOT_FOUND;
            case TASK_KEY_CONFLICT, QUEUE_CONFLICT -> Status.ALREADY_EXISTS;
            case PREDECESSOR_MISSING, RATE_LIMIT_IN_USE, STALE_ATTEMPT, STALE_EPOCH, TASK_STATE_CONFLICT ->
                Status.FAILED_PRECONDITION;
            case FEED_DISABLED -> Status.FAILED_PRECONDITION;
            case CURSOR_EXPIRED, HISTORY_CHANGED -> Status.OUT_OF_RANGE;
            case OVERLOADED -> Status.RESOURCE_EXHAUSTED;
            case UNAVAILABLE, OUTCOME_UNKNOWN -> Status.UNAVAILABLE;
            case ERROR_CODE_UNSPECIFIED, UNRECOGNIZED -> Status.INTERNAL;
        };
        return status.withDescription(problem.getCode() + ": " + problem.getDetail());
    }
}
