package io.fenceq.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.client.worker.WorkerSession;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Runs a handler for the tasks of some queues, over connections of its own. It extends leases while handlers run,
 * reports their outcomes until a broker confirms them, and reconnects without a time limit. Thread-safe.
 */
public final class Worker implements AutoCloseable {
    private final ClientEnvironment environment;
    private final WorkerSession session;

    Worker(ClientEnvironment environment, WorkerSession session) {
        this.environment = environment;
        this.session = session;
    }

    /** Completes when a broker first answers, and fails if the worker stops before that. */
    public CompletableFuture<Void> whenConnected() {
        return session.whenConnected().copy();
    }

    /**
     * Takes no more tasks, releases those that have not started, and lets running handlers finish and report. After the
     * shutdown timeout it {@linkplain #abort aborts}. The future completes when the worker has stopped for any reason.
     */
    @CanIgnoreReturnValue
    public CompletableFuture<Void> shutdown() {
        if (!session.whenTerminated().isDone()) environment.execute(session::shutdown);
        return session.whenTerminated().exceptionally(refusal -> null);
    }

    /** Cancels running handlers and closes the connection. Their tasks are handed out again when the leases expire. */
    public void abort() {
        if (!session.whenTerminated().isDone()) environment.execute(session::abort);
    }

    /**
     * Waits until the worker has stopped.
     *
     * @throws FenceqException if a broker refused the subscription
     */
    public void awaitTermination() throws InterruptedException {
        BlockingCalls.checkMayBlock();
        try {
            session.whenTerminated().get();
        } catch (ExecutionException exception) {
            throw BlockingCalls.unwrapFailure(exception);
        }
    }

    /** Calls {@link #shutdown} and waits for it. */
    @Override
    public void close() {
        BlockingCalls.checkMayBlock();
        shutdown().join();
    }
}
