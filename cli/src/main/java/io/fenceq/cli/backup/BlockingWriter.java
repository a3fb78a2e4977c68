package io.fenceq.cli.backup;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.RetryingSlotStore;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.SlotStore;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Calls a {@link Store} from a command's own thread, and repeats each request until its result is definite. Operations name shards, which must not move meanwhile. */
public final class BlockingWriter implements AutoCloseable {
    private final EventLoop eventLoop = EventLoops.createEventLoop("fenceq-restore");
    private final Store store;
    private final SlotStore slots;

    public BlockingWriter(Function<EventLoop, CompletableFuture<Store>> connector)
            throws IOException, InterruptedException {
        try {
            store = RetryingSlotStore.awaitResult(connector.apply(eventLoop));
            slots = new RetryingSlotStore(store, eventLoop);
        } catch (IOException | InterruptedException | RuntimeException e) {
            EventLoops.stopEventLoop(eventLoop);
            throw e;
        }
    }

    public SlotStore getSlotStore() {
        return slots;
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
        return sendOperations(operations, WriteOperation::shard, WriteOperation::withSlot, slots::write);
    }

    /** Returns one definite result per operation. */
    List<ReadResult> readOperations(List<ReadOperation> operations) throws IOException, InterruptedException {
        return sendOperations(operations, ReadOperation::shard, ReadOperation::withSlot, slots::read);
    }

    private interface StoreMethod<O, R> {
        List<R> sendRequest(int group, List<O> operations) throws IOException, InterruptedException;
    }

    private <O, R> List<R> sendOperations(
            List<O> operations, ToIntFunction<O> getShard, BiFunction<O, Integer, O> withSlot, StoreMethod<O, R> method)
            throws IOException, InterruptedException {
        List<ShardLocation> locations = operations.stream()
                .map(operation -> getLayout().getLocation(getShard.applyAsInt(operation)))
                .toList();
        Map<Integer, List<Integer>> indexesByGroup = IntStream.range(0, operations.size())
                .boxed()
                .collect(Collectors.groupingBy(index -> locations.get(index).group()));
        SortedMap<Integer, R> resultsByIndex = new TreeMap<>();
        for (Map.Entry<Integer, List<Integer>> group : indexesByGroup.entrySet()) {
            List<Integer> indexes = group.getValue();
            List<O> request = indexes.stream()
                    .map(index -> withSlot.apply(
                            operations.get(index), locations.get(index).slot()))
                    .toList();
            List<R> results = method.sendRequest(group.getKey(), request);
            for (int i = 0; i < indexes.size(); i++) resultsByIndex.put(indexes.get(i), results.get(i));
        }
        return List.copyOf(resultsByIndex.values());
    }
}
