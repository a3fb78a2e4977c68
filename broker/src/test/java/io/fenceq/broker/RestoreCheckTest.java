package io.fenceq.broker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.reflect.Reflection;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.shard.row.FormatRow;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.memory.InMemoryCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreCheckTest {
    private static final long ORIGINAL_CLUSTER_ID = 77;

    /** The row is one that an owner has rewritten since the promotion. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @SuppressWarnings("unchecked") // The arguments are those of Store.read.
    void findsTheOriginalClusterIdAlthoughTheFirstReadFails(boolean isFenced) throws Exception {
        var row = new FormatRow(true);
        row.setStoredRecord(RestoredRows.NEW_FORMAT.toBuilder()
                .setOriginalClusterId(ORIGINAL_CLUSTER_ID)
                .build());
        row.finishTimerMigration();
        var mutations = new Mutations.Builder();
        row.encodeChanges(mutations);
        var storeThread = Executors.newSingleThreadScheduledExecutor();
        try {
            Store store = new InMemoryCluster(1).connect(storeThread);
            var connection = new CompletableFuture<Store>();
            var readCount = new AtomicInteger();
            Store failingStore = Reflection.newProxy(Store.class, (proxy, method, arguments) -> {
                if (!method.getName().equals("read") || readCount.incrementAndGet() > 1)
                    return method.invoke(store, arguments);
                ((Consumer<List<ReadResult>>) arguments[2])
                        .accept(List.of(isFenced ? new ReadResult.Fenced() : new ReadResult.Unavailable()));
                return null;
            });
            List<WriteOperation> writes = List.of(
                    new WriteOperation.AcquireLease(0, 7, 0, "broker", 0),
                    new WriteOperation.Commit(0, 7, 1, 1, 0, mutations.build()));
            storeThread.execute(() -> store.write(0, writes, results -> connection.complete(failingStore)));
            var format = new CompletableFuture<FormatRecord>();

            new RestoreCheck(storeThread, format).checkStore(connection).get(60, SECONDS);

            assertEquals(ORIGINAL_CLUSTER_ID, format.get(60, SECONDS).getOriginalClusterId());
        } finally {
            storeThread.shutdownNow();
        }
    }
}
