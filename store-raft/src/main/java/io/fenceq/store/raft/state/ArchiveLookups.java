package io.fenceq.store.raft.state;

import io.fenceq.store.Store;
import io.fenceq.store.raft.state.archive.ArchiveView;
import io.fenceq.store.raft.state.archive.ParallelReads;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The keys of one Get that the archive may hold. */
final class ArchiveLookups {

    @SuppressWarnings("ArrayRecordComponent") // Look-ups are never compared.
    private record Lookup(int resultIndex, byte[] storedKey) {}

    private final ArchiveView archive;
    private final long shardTimeMillis;
    private final List<Lookup> lookups = new ArrayList<>();
    private final AtomicLong valueBytes = new AtomicLong();

    ArchiveLookups(ArchiveView archive, long shardTimeMillis) {
        this.archive = archive;
        this.shardTimeMillis = shardTimeMillis;
    }

    void addKey(int resultIndex, byte[] storedKey) {
        lookups.add(new Lookup(resultIndex, storedKey));
    }

    boolean isEmpty() {
        return lookups.isEmpty();
    }

    /** Sets the elements of {@code values}, and returns their size. It stops above {@link Store#MAX_REQUEST_BYTES}. */
    long readValues(List<byte @Nullable []> values, ExecutorService threads) throws IOException {
        ParallelReads.readAll(lookups, threads, lookup -> {
            if (valueBytes.get() > Store.MAX_REQUEST_BYTES) return;
            byte[] value = archive.getValue(lookup.storedKey, shardTimeMillis);
            if (value != null) valueBytes.addAndGet(value.length);
            values.set(lookup.resultIndex, value);
        });
        return valueBytes.get();
    }
}
