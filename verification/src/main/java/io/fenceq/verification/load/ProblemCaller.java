package io.fenceq.verification.load;

import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.protocol.Changes;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;

/** Calls the API with the SDK's retries, and returns a failure as a response with a problem. Thread-safe. */
final class ProblemCaller {
    private static final long RETRY_DELAY_MILLIS = 100;

    private final FenceqClient client;
    private boolean isStopped;

    ProblemCaller(FenceqClient client) {
        this.client = client;
    }

    /** After {@link #stopCalls}, the result never completes. */
    synchronized CompletableFuture<Response> sendRequest(Request request) {
        if (isStopped) {
            return new CompletableFuture<>();
        }
        return client.callAsync(request).exceptionally(error -> {
            Throwable cause = RunContext.unwrapError(error);
            ErrorCode code = cause instanceof FenceqException failure ? failure.getCode() : ErrorCode.OUTCOME_UNKNOWN;
            return Problems.createResponse(code, String.valueOf(cause.getMessage()));
        });
    }

    Response callAndWait(Request request) throws InterruptedException {
        return waitForResponse(sendRequest(request));
    }

    /** {@code response} is from {@link #sendRequest}. */
    static Response waitForResponse(CompletableFuture<Response> response) throws InterruptedException {
        try {
            return response.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException("sendRequest turns every failure into a response", e);
        }
    }

    /** Repeats {@code request}, a change always under the same request ID, until its answer is not retryable. */
    Response callUntilDefinite(Request request) throws InterruptedException {
        Request identified = Changes.addRequestId(request, ThreadLocalRandom.current());
        while (true) {
            Response response = callAndWait(identified);
            if (!response.getProblem().getRetryable()) return response;
            Thread.sleep(RETRY_DELAY_MILLIS);
        }
    }

    /** Call this before the client is closed. */
    synchronized void stopCalls() {
        isStopped = true;
    }
}
