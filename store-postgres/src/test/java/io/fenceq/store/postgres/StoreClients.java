package io.fenceq.store.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.Mutations;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.store.testing.BlockingStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** The clients of one test, for a cluster with one shard. */
final class StoreClients implements AutoCloseable {
    private final ScheduledExecutorService storeThread = Executors.newSingleThreadScheduledExecutor();
    private final List<BlockingStore> stores = new ArrayList<>();

    /** Acquires the shard as a new owner does, and returns the tenure's epoch. */
    static long assertTakesOverAndCommits(BlockingStore store, long expectedSequence) {
        long epoch = assertInstanceOf(WriteResult.Fenced.class, store.write(WriteOperation.createLeaseProbe(0)))
                .lease()
                .epoch();
        long owner = Long.MAX_VALUE - epoch;
        WriteResult result = store.write(new WriteOperation.AcquireLease(0, owner, epoch, "successor", 1));
        assertEquals(
                expectedSequence - 1,
                assertInstanceOf(WriteResult.Acquired.class, result).lease().lastSequence());
        assertEquals(
                new WriteResult.Committed(expectedSequence),
                store.write(new WriteOperation.Commit(0, owner, epoch + 1, expectedSequence, 0, Mutations.EMPTY)));
        return epoch + 1;
    }

    CompletableFuture<Store> startConnecting(String url, @Nullable Path stateDirectory) {
        return PostgresStore.connect(storeThread, DatabaseUrl.parse(url), 1, WriteTimeouts.NONE, stateDirectory);
    }

    BlockingStore connectClient(String url, @Nullable Path stateDirectory) throws Exception {
        stores.add(new BlockingStore(startConnecting(url, stateDirectory).get(), storeThread));
        return stores.get(stores.size() - 1);
    }

    void assertRefused(String url, @Nullable Path stateDirectory, String expectedReason) {
        var failure = assertThrows(
                ExecutionException.class, () -> connectClient(url, stateDirectory), "the database was accepted");
        assertTrue(failure.getMessage().contains(expectedReason), failure.getMessage());
    }

    @Override
    public void close() {
        stores.forEach(BlockingStore::close);
        storeThread.shutdownNow();
    }
}
