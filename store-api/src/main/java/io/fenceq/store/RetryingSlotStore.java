package io.fenceq.store;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Calls {@code store} on {@code storeThread} for other threads. Repeating an operation is safe. */
public record RetryingSlotStore(Store store, Executor storeThread) implements SlotStore {
    private static final long TIMEOUT_SECONDS = 60;
    private static final long TIMEOUT_MILLIS = 1_000 * TIMEOUT_SECONDS;
    private static final long RETRY_INTERVAL_MILLIS = 100;

    // A small write without a result is sent again long before the store's timeout, because a shard may be frozen
    // meanwhile.
    private static final long FIRST_RESEND_MILLIS = 50;
    private static final int MAX_RESENT_BYTES = 64 << 10;
    private static final int OPERATION_BYTES = 64;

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
        long byteCount = operations.stream()
                .mapToLong(operation -> OPERATION_BYTES
                        + (operation instanceof WriteOperation.Commit commit
                                ? commit.mutations().getByteCount()
                                : 0))
                .sum();
        return repeatRequest(
                callback -> store.write(group, operations, callback),
                WriteResult.UNKNOWN,
                byteCount <= MAX_RESENT_BYTES ? FIRST_RESEND_MILLIS : TIMEOUT_MILLIS);
    }

    @Override
    public List<ReadResult> read(int group, List<ReadOperation> operations) throws IOException, InterruptedException {
        return repeatRequest(
                callback -> store.read(group, operations, callback), ReadResult.UNAVAILABLE, TIMEOUT_MILLIS);
    }

    @Override
    public boolean isSpaceLow(int group) throws IOException, InterruptedException {
        return awaitResult(CompletableFuture.supplyAsync(() -> store.isSpaceLow(group), storeThread));
    }

    /** Returns the first definite results. The wait for them doubles with each copy of the request. */
    private <R> List<R> repeatRequest(Consumer<Consumer<List<R>>> sendRequest, R indefiniteResult, long firstWaitMillis)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
        BlockingQueue<List<R>> responses = new LinkedBlockingQueue<>();
        for (long waitMillis = firstWaitMillis; System.nanoTime() - deadlineNanos < 0; ) {
            storeThread.execute(() -> sendRequest.accept(responses::add));
            List<R> results = responses.poll(waitMillis, TimeUnit.MILLISECONDS);
            if (results == null) waitMillis *= 2;
            else if (results.contains(indefiniteResult)) Thread.sleep(RETRY_INTERVAL_MILLIS);
            else return results;
        }
        throw createTimeoutError();
    }

    private static IOException createTimeoutError() {
        return new IOException("the store did not answer within " + TIMEOUT_SECONDS + " s");
    }
}
