package io.fenceq.client;

import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the exceptions of an application's listener, which would otherwise interrupt a state change and leak a slot. */
record GuardedListener(WorkerListener delegate) implements WorkerListener {
    private static final Logger logger = LoggerFactory.getLogger(GuardedListener.class);

    @Override
    public void onHandOut(LeasedTask task, boolean isClaimed) {
        runCallback(() -> delegate.onHandOut(task, isClaimed));
    }

    @Override
    public void onTrySent(AttemptId id, Request request) {
        runCallback(() -> delegate.onTrySent(id, request));
    }

    @Override
    public void onTryEnded(AttemptId id, Request request, Response response, long sentNanos) {
        runCallback(() -> delegate.onTryEnded(id, request, response, sentNanos));
    }

    private static void runCallback(Runnable callback) {
        try {
            callback.run();
        } catch (Throwable cause) {
            logger.warn("The worker's listener threw {}", cause.getClass().getName());
        }
    }
}
