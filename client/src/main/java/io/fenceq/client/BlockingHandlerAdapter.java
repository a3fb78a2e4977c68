package io.fenceq.client;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs a {@link TaskHandler} on a thread pool, and interrupts it when its task is cancelled. */
final class BlockingHandlerAdapter implements AsyncTaskHandler {
    private static final ThreadLocal<Boolean> IS_IN_HANDLER = ThreadLocal.withInitial(() -> false);

    private final TaskHandler handler;
    private final Executor executor;

    BlockingHandlerAdapter(TaskHandler handler, Executor executor) {
        this.handler = handler;
        this.executor = executor;
    }

    static boolean isInHandler() {
        return IS_IN_HANDLER.get();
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
        executor.execute(() -> {
            call.run();
            Throwable cause = isStarted.get() ? failure.get() : new CancellationException("the handler never started");
            if (cause == null) {
                result.complete(null);
            } else {
                result.completeExceptionally(cause);
            }
        });
        return result;
    }

    private @Nullable Throwable callHandler(Task task) {
        IS_IN_HANDLER.set(true);
        try {
            handler.handleTask(task);
            return null;
        } catch (Throwable cause) {
            return cause;
        } finally {
            IS_IN_HANDLER.set(false);
        }
    }
}
