package io.fenceq.cli.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Calls a {@link Store} from a command's own thread, and repeats each request until its result is definite. */
public final class BlockingWriter implements AutoCloseable {
    private static final long TIMEOUT_SECONDS = 60;
    private static final long RETRY_INTERVAL_MILLIS = 100;

    private final EventLoop eventLoop = EventLoops.createEventLoop("fenceq-restore");
    private final Store store;

    public BlockingWriter(Function<EventLoop, CompletableFuture<Store>> connector)
            throws IOException, InterruptedException {
        try {
            store = awaitResult(connector.apply(eventLoop));
        } catch (IOException | InterruptedException | RuntimeException e) {
            EventLoops.stopEventLoop(eventLoop);
            throw e;
        }
    }

    public StoreLayout getLayout() {
        return store.getLayout();
    }

    @Override
    public void close() {
        eventLoop.submit(store::close).awaitUninterruptibly();
        EventLoops.stopEventLoop(eventLoop);
    }

    public LeaseRecord readLease(int shard) throws IOException, InterruptedException {
        return writeOperation(WriteOperation.createLeaseProbe(shard), WriteResult.Fenced.class)
                .lease();
    }

    /** Throws {@link IOException} unless the result is of {@code expectedClass}. */
    public <T extends WriteResult> T writeOperation(WriteOperation operation, Class<T> expectedClass)
            throws IOException, InterruptedException {
        WriteResult result = writeOperations(List.of(operation)).get(0);
        if (!expectedClass.isInstance(result))
            throw new IOException("another process has written to shard " + operation.shard() + ": " + result);
        return expectedClass.cast(result);
    }

    /** Returns one definite result per operation. Repeating an operation is safe. */
    List<WriteResult> writeOperations(List<WriteOperation> operations) throws IOException, InterruptedException {
        return sendOperations(operations, WriteOperation::shard, store::write, WriteResult.UNKNOWN);
    }

    /** Returns one definite result per operation. */
    List<ReadResult> readOperations(List<ReadOperation> operations) throws IOException, InterruptedException {
        return sendOperations(operations, ReadOperation::shard, store::read, ReadResult.UNAVAILABLE);
    }

    private interface StoreMethod<O, R> {
        void sendRequest(int group, List<O> operations, Consumer<List<R>> callback);
    }

    private <O, R> List<R> sendOperations(
            List<O> operations, ToIntFunction<O> getShard, StoreMethod<O, R> method, R indefiniteResult)
            throws IOException, InterruptedException {
        Map<Integer, List<Integer>> indexesByGroup = IntStream.range(0, operations.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> getLayout().getGroup(getShard.applyAsInt(operations.get(index)))));
        List<R> results = new ArrayList<>(Collections.nCopies(operations.size(), indefiniteResult));
        for (Map.Entry<Integer, List<Integer>> group : indexesByGroup.entrySet()) {
            List<Integer> indexes = group.getValue();
            List<O> request = indexes.stream().map(operations::get).toList();
            long deadlineNanos = System.nanoTime() + SECONDS.toNanos(TIMEOUT_SECONDS);
            while (true) {
                CompletableFuture<List<R>> attempt = new CompletableFuture<>();
                eventLoop.execute(() -> method.sendRequest(group.getKey(), request, attempt::complete));
                List<R> groupResults = awaitResult(attempt);
                if (!groupResults.contains(indefiniteResult)) {
                    for (int i = 0; i < indexes.size(); i++) results.set(indexes.get(i), groupResults.get(i));
                    break;
                }
                if (System.nanoTime() - deadlineNanos > 0) throw createTimeoutError();
                Thread.sleep(RETRY_INTERVAL_MILLIS);
            }
        }
        return results;
    }

    private static <T> T awaitResult(CompletableFuture<T> future) throws IOException, InterruptedException {
        try {
            return future.get(TIMEOUT_SECONDS, SECONDS);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) throw cause;
            throw new IOException(Throwables.getRootCause(e).getMessage(), e);
        } catch (TimeoutException e) {
            future.cancel(false);
            throw createTimeoutError();
        }
    }

    private static IOException createTimeoutError() {
        return new IOException("the store did not answer within " + TIMEOUT_SECONDS + " s");
    }
}
