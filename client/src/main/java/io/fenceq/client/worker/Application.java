package io.fenceq.client.worker;

import io.fenceq.protocol.v1.LeaseNotice;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** The handler and the listener of a worker, in the terms of the protocol. All methods run on the environment's thread. */
public interface Application {
    /** One call of the handler. */
    interface HandlerCall {
        /** May throw whatever the handler throws. */
        CompletionStage<?> start();

        void cancel();

        boolean isCancelled();

        /** Returns the request that reports the handler's end. {@code failure} is null if it has returned normally. */
        Request.Builder createOutcome(@Nullable Throwable failure, String receipt);
    }

    /** Returns a value that is equal for all hand-outs and notices of one attempt, and names it in log records. */
    Object identifyAttempt(LeasedTask task);

    Object identifyAttempt(LeaseNotice notice);

    HandlerCall createHandlerCall(LeasedTask task);

    /** Returns the exception with which a worker ends whose subscription was refused. */
    RuntimeException createFailure(Problem refusal);

    void onHandOut(LeasedTask task, boolean isClaimed);

    void onTrySent(Object attemptId, Request request);

    void onTryEnded(Object attemptId, Request request, Response response, long sentNanos);
}
