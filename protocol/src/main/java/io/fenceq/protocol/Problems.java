package io.fenceq.protocol;

import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Response;
import io.grpc.Metadata;
import io.grpc.protobuf.ProtoUtils;

/** Creates typed errors. */
public final class Problems {
    /** See {@code CallOrder}. */
    public static final Problem PRECEDES_DATA_LOSS = Problem.newBuilder()
            .setCode(ErrorCode.UNAVAILABLE)
            .setPrecedesDataLoss(true)
            .setDetail(
                    "the task's first call precedes a restore or recovery, which may have lost earlier tasks of its key")
            .build();

    /** The trailer that carries the problem of a failed unary gRPC call. */
    public static final Metadata.Key<Problem> TRAILER =
            Metadata.Key.of("fenceq-problem-bin", ProtoUtils.metadataMarshaller(Problem.getDefaultInstance()));

    private Problems() {}

    public static Problem create(ErrorCode code, String detail) {
        boolean isRetryable = code == ErrorCode.OVERLOADED
                || code == ErrorCode.UNAVAILABLE
                || code == ErrorCode.OUTCOME_UNKNOWN
                || code == ErrorCode.PREDECESSOR_MISSING;
        return Problem.newBuilder()
                .setCode(code)
                .setRetryable(isRetryable)
                .setDetail(detail)
                .build();
    }

    public static Response createResponse(ErrorCode code, String detail) {
        return Response.newBuilder().setProblem(create(code, detail)).build();
    }
}
