package io.fenceq.store.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls a {@link Store} from a test thread, checks its callback contract, and retries until a result is definite. */
public final class BlockingStore implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

    private final Store store;
    private final Executor storeThread;
    private boolean isClosed;

    public BlockingStore(Store store, Executor storeThread) {
        this.store = store;
        this.storeThread = storeThread;
    }

    /** Calls {@code action} until its result satisfies {@code condition}, and fails after a timeout. */
    public static <T> T retryUntil(Supplier<T> action, Predicate<T> condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            T result = action.get();
            if (condition.test(result)) return result;
            if (System.nanoTime() - deadlineNanos > 0) throw new AssertionError("timeout; last result: " + result);
            LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
        }
    }

    public <T> T callOnStoreThread(Function<Store, T> action) {
        return awaitResult(CompletableFuture.supplyAsync(() -> action.apply(store), storeThread));
    }

    public int getGroup(int shard) {
        return callOnStoreThread(Store::getLayout).getGroup(shard);
    }

    public WriteResult write(WriteOperation operation) {
        return write(List.of(operation)).get(0);
    }

    public List<WriteResult> write(List<WriteOperation> operations) {
        int group = getGroup(operations.get(0).shard());
        List<WriteResult> results = retryUntil(
                () -> this.<List<WriteResult>>awaitCallback(callback -> store.write(group, operations, callback)),
                candidate -> !candidate.contains(WriteResult.UNKNOWN));
        assertEquals(operations.size(), results.size());
        return results;
    }

    public ReadResult read(ReadOperation operation) {
        return read(List.of(operation)).get(0);
    }

    public List<ReadResult> read(List<ReadOperation> operations) {
        List<ReadResult> results =
                retryUntil(() -> readOnce(operations), candidate -> !candidate.contains(ReadResult.UNAVAILABLE));
        assertEquals(operations.size(), results.size());
        return results;
    }

    public List<ReadResult> readOnce(List<ReadOperation> operations) {
        int group = getGroup(operations.get(0).shard());
        return awaitCallback(callback -> store.read(group, operations, callback));
    }

    /** Sends heartbeats for {@code member} until one returns a view that satisfies {@code condition}. */
    public MembershipView sendHeartbeatsUntil(Member member, Predicate<MembershipView> condition) {
        // A heartbeat may never be answered, so every attempt shares one future.
        CompletableFuture<MembershipView> result = new CompletableFuture<>();
        Consumer<MembershipView> callback = view -> {
            if (condition.test(view)) result.complete(view);
        };
        retryUntil(
                () -> {
                    if (!result.isDone()) storeThread.execute(() -> store.sendHeartbeat(member, callback));
                    return result.isDone();
                },
                isDone -> isDone);
        return result.join();
    }

    public void setViewListener(Consumer<MembershipView> listener) {
        awaitResult(CompletableFuture.runAsync(() -> store.setViewListener(listener), storeThread));
    }

    @Override
    public void close() {
        if (isClosed) return;
        isClosed = true;
        awaitResult(CompletableFuture.runAsync(store::close, storeThread));
    }

    private <T> T awaitCallback(Consumer<Consumer<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Runnable task = () -> {
            Thread callingThread = Thread.currentThread();
            AtomicBoolean hasReturned = new AtomicBoolean();
            call.accept(value -> {
                if (hasReturned.get() && Thread.currentThread().equals(callingThread)) {
                    result.complete(value);
                } else {
                    result.completeExceptionally(
                            new AssertionError("callback ran inside the call or on another thread"));
                }
            });
            hasReturned.set(true);
        };
        awaitResult(CompletableFuture.runAsync(task, storeThread));
        return awaitResult(result);
    }

    private static <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future) {
        return future.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }
}
