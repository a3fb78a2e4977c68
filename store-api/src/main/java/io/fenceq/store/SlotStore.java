package io.fenceq.store;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link Store} for commands. Its methods block, repeat a request until its results are definite, and are thread-safe. */
public interface SlotStore {
    StoreLayout getLayout();

    /** See {@link Store#adoptLayout}. */
    void adoptLayout(StoreLayout layout) throws IOException, InterruptedException;

    List<WriteResult> write(int group, List<WriteOperation> operations) throws IOException, InterruptedException;

    List<ReadResult> read(int group, List<ReadOperation> operations) throws IOException, InterruptedException;

    boolean isSpaceLow(int group) throws IOException, InterruptedException;

    default WriteResult writeOperation(int group, WriteOperation operation) throws IOException, InterruptedException {
        return write(group, List.of(operation)).get(0);
    }

    default LeaseRecord readLease(ShardLocation location) throws IOException, InterruptedException {
        return readLeases(location.group(), List.of(location.slot())).get(0);
    }

    default List<LeaseRecord> readLeases(int group, List<Integer> slots) throws IOException, InterruptedException {
        return write(group, slots.stream().map(WriteOperation::createLeaseProbe).toList()).stream()
                .map(result -> ((WriteResult.Fenced) result).lease())
                .toList();
    }

    /** Returns the row of {@code key} in a state that includes {@code lease}, or null. The slot must not be sealed. */
    default byte @Nullable [] readValue(ShardLocation location, LeaseRecord lease, byte[] key)
            throws IOException, InterruptedException {
        var get = new ReadOperation.Get(location.slot(), Long.MAX_VALUE, lease.lastSequence(), List.of(key));
        if (!(read(location.group(), List.of(get)).get(0) instanceof ReadResult.Values row))
            throw new IOException("another process has sealed " + location);
        return row.values().get(0);
    }
}
