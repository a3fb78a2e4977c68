package io.fenceq.store;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Calls {@code store} on {@code storeThread} for other threads. Repeating an operation is safe. */
public record RetryingSlotStore(Store store, Executor storeThread) implements SlotStore {
    private static final long TIMEOUT_SECONDS = 60;
    private static final long RETRY_INTERVAL_MILLIS = 100;

    /** Waits as long as for a request, and then cancels {@code future}. */
    public static <T> T awaitResult(CompletableFuture<T> future) throws IOException, InterruptedException {
        try {
            return future.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) throw cause;
            Throwable cause = e;
            while (cause.getCause() != null) cause = cause.getCause();
            throw new IOException(cause.getMessage(), e);
        } catch (TimeoutException e) {
            future.cancel(false);
            throw createTimeoutError();
        }
    }

    @Override
    public StoreLayout getLayout() {
        return store.getLayout();
    }

    @Override
    public void adoptLayout(StoreLayout layout) throws IOException, InterruptedException {
        awaitResult(CompletableFuture.runAsync(() -> store.adoptLayout(layout), storeThread));
    }

    @Override
    public List<WriteResult> write(int group, List<WriteOperation> operations)
            throws IOException, InterruptedException {
        return repeatRequest(callback -> store.write(group, operations, callback), WriteResult.UNKNOWN);
    }

    @Override
    public List<ReadResult> read(int group, List<ReadOperation> operations) throws IOException, InterruptedException {
        return repeatRequest(callback -> store.read(group, operations, callback), ReadResult.UNAVAILABLE);
    }

    @Override
    public boolean isSpaceLow(int group) throws IOException, InterruptedException {
        return awaitResult(CompletableFuture.supplyAsync(() -> store.isSpaceLow(group), storeThread));
    }

    private <R> List<R> repeatRequest(Consumer<Consumer<List<R>>> sendRequest, R indefiniteResult)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
        while (true) {
            CompletableFuture<List<R>> attempt = new CompletableFuture<>();
            storeThread.execute(() -> sendRequest.accept(attempt::complete));
            List<R> results = awaitResult(attempt);
            if (!results.contains(indefiniteResult)) return results;
            if (System.nanoTime() - deadlineNanos > 0) throw createTimeoutError();
            Thread.sleep(RETRY_INTERVAL_MILLIS);
        }
    }

    private static IOException createTimeoutError() {
        return new IOException("the store did not answer within " + TIMEOUT_SECONDS + " s");
    }
}
