package io.fenceq.client;

import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;

/** Observes what a worker really sends and receives. Methods run on the worker's event loop, and must not block. */
public interface WorkerListener {
    /** A task was pushed, or was claimed after its push was lost. The handler may never get it. */
    default void onHandOut(LeasedTask task, boolean isClaimed) {}

    /** A completion, extension, failure or release is about to be written. Request IDs are unique per worker. */
    default void onTrySent(AttemptId id, Request request) {}

    /**
     * A try was answered. If its stream ended or it timed out, {@code response} is an OUTCOME_UNKNOWN problem. Tries in
     * flight when the worker terminates are not reported.
     *
     * @param sentNanos {@link System#nanoTime} before the request was written
     */
    default void onTryEnded(AttemptId id, Request request, Response response, long sentNanos) {}
}
