package io.fenceq.cli.broker;

import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Stops a broker before it joins a store whose restore has not finished, a standby, or a store that a switchover has ended. If the store gives no answer, the broker starts,
 * so that it can report that outage; it checks each shard again when it loads it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks handle both outcomes.
final class RestoreCheck {
    /** A restore marks this shard first, and finishes it last. */
    private static final int SHARD = 0;

    private RestoreCheck() {}

    /** Cancelling the result cancels {@code connection}, or closes its store. */
    static CompletableFuture<Store> checkStore(CompletableFuture<Store> connection, Executor storeThread) {
        var result = new CompletableFuture<Store>();
        result.whenComplete((store, failure) -> {
            if (failure != null && !connection.cancel(false)) connection.thenAcceptAsync(Store::close, storeThread);
        });
        connection.whenCompleteAsync(
                (store, failure) -> {
                    if (failure == null) readMarker(store, result);
                    else result.completeExceptionally(failure);
                },
                storeThread);
        return result;
    }

    private static void readMarker(Store store, CompletableFuture<Store> result) {
        int group = store.getLayout().getGroup(SHARD);
        store.write(group, List.of(WriteOperation.createLeaseProbe(SHARD)), probes -> {
            if (!(probes.get(0) instanceof WriteResult.Fenced probe)) {
                result.complete(store);
                return;
            }
            var read = new ReadOperation.Get(
                    SHARD,
                    probe.lease().tenureEpoch(),
                    probe.lease().lastSequence(),
                    List.of(RestoredRows.createMarkerKey()));
            store.read(group, List.of(read), rows -> {
                byte[] value = rows.get(0) instanceof ReadResult.Values row
                        ? row.values().get(0)
                        : null;
                String refusal = value == null
                        ? null
                        : RestoredRows.findRefusal(RowValues.parseValue(FormatRecord.parser(), value));
                if (refusal == null) result.complete(store);
                else result.completeExceptionally(new IOException(refusal));
            });
        });
    }
}
