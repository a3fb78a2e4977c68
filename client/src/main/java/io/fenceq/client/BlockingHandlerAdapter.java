package io.fenceq.client;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link TaskHandler} on a thread pool, and interrupts it when its task is cancelled. */
final class BlockingHandlerAdapter implements AsyncTaskHandler {
    /** The task was cancelled before a thread called its handler. */
    static final class NotStartedException extends CancellationException {
        private static final long serialVersionUID = 1;
    }

    private static final Logger logger = LoggerFactory.getLogger(BlockingHandlerAdapter.class);
    private static final Duration NO_THREAD_DELAY = Duration.ofSeconds(1);
    private static final ThreadLocal<Object> CURRENT_CLIENT = new ThreadLocal<>();

    /** Identifies the client that has started the worker. */
    private final Object client;

    private final TaskHandler handler;
    private final Executor executor;

    BlockingHandlerAdapter(Object client, TaskHandler handler, Executor executor) {
        this.client = client;
        this.handler = handler;
        this.executor = executor;
    }

    static boolean isInHandler(Object client) {
        return client.equals(CURRENT_CLIENT.get());
    }

    @Override
    public CompletionStage<?> handleTask(Task task) {
        // FutureTask confines the interrupt to the handler call, but discards the result after it.
        var isStarted = new AtomicBoolean();
        var failure = new AtomicReference<@Nullable Throwable>();
        var call = new FutureTask<@Nullable Void>(
                () -> {
                    isStarted.set(true);
                    failure.set(callHandler(task));
                },
                null);
        task.addCancellationListener(() -> call.cancel(true));
        var result = new CompletableFuture<@Nullable Void>();
        Runnable runCall = () -> {
            call.run();
            Throwable cause = isStarted.get() ? failure.get() : new NotStartedException();
            if (cause == null) {
                result.complete(null);
            } else {
                result.completeExceptionally(cause);
            }
        };
        try {
            executor.execute(runCall);
        } catch (RejectedExecutionException | OutOfMemoryError noThread) {
            // The task has not failed.
            logger.warn(
                    "Releasing {}, because no thread can run its handler: {}", task.attemptId(), noThread.toString());
            throw TaskReleasedException.withDelay(NO_THREAD_DELAY);
        }
        return result;
    }

    private @Nullable Throwable callHandler(Task task) {
        CURRENT_CLIENT.set(client);
        try {
            handler.handleTask(task);
            return null;
        } catch (Throwable cause) {
            return cause;
        } finally {
            CURRENT_CLIENT.remove();
        }
    }
}
