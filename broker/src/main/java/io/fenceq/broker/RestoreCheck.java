package io.fenceq.broker;

import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Stops a broker before it joins a store whose restore has not finished, a standby, or a store that a switchover has ended. If the store gives no answer, the broker starts,
 * so that it can report that outage; it checks each shard again when it loads it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks handle both outcomes.
final class RestoreCheck {
    /** A restore marks this shard first, and finishes it last. */
    private static final int SHARD = 0;

    private static final long NO_TENURE = -1;
    private static final long RETRY_DELAY_MILLIS = 1_000;

    private final ScheduledExecutorService storeThread;
    private final CompletableFuture<FormatRecord> format;
    private final CompletableFuture<Store> result = new CompletableFuture<>();

    /** {@code format} receives the accepted row. The read is repeated until that future is complete or cancelled. */
    RestoreCheck(ScheduledExecutorService storeThread, CompletableFuture<FormatRecord> format) {
        this.storeThread = storeThread;
        this.format = format;
    }

    /** Cancelling the result cancels {@code connection}, or closes its store. */
    CompletableFuture<Store> checkStore(CompletableFuture<Store> connection) {
        result.whenComplete((store, failure) -> {
            if (failure != null && !connection.cancel(false)) connection.thenAcceptAsync(Store::close, storeThread);
        });
        connection.whenCompleteAsync(
                (store, failure) -> {
                    if (failure == null) readFormat(store, NO_TENURE);
                    else result.completeExceptionally(failure);
                },
                storeThread);
        return result;
    }

    /** {@code fencedTenureEpoch} is the tenure whose read has just been fenced, as when another broker starts. */
    private void readFormat(Store store, long fencedTenureEpoch) {
        if (format.isDone()) {
            result.complete(store);
            return;
        }
        ShardLocation location = store.getLayout().getLocation(SHARD);
        store.write(location.group(), List.of(WriteOperation.createLeaseProbe(location.slot())), probes -> {
            if (!(probes.get(0) instanceof WriteResult.Fenced probe)
                    || probe.lease().tenureEpoch() == fencedTenureEpoch) {
                startWithoutAnswer(store);
                return;
            }
            LeaseRecord lease = probe.lease();
            var read = new ReadOperation.Get(
                    location.slot(),
                    lease.tenureEpoch(),
                    lease.lastSequence(),
                    List.of(RestoredRows.createFormatKey()));
            store.read(location.group(), List.of(read), rows -> {
                if (rows.get(0) instanceof ReadResult.Values row) checkFormat(store, row);
                else if (rows.get(0) instanceof ReadResult.Fenced) readFormat(store, lease.tenureEpoch());
                else startWithoutAnswer(store);
            });
        });
    }

    private void startWithoutAnswer(Store store) {
        if (result.isCompletedExceptionally()) return;
        result.complete(store);
        if (!format.isDone())
            storeThread.schedule(() -> readFormat(store, NO_TENURE), RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void checkFormat(Store store, ReadResult.Values row) {
        byte[] value = row.values().get(0);
        FormatRecord record =
                value == null ? RestoredRows.NEW_FORMAT : RowValues.parseValue(FormatRecord.parser(), value);
        String refusal = RestoredRows.findRefusal(record);
        if (refusal == null) {
            format.complete(record);
            result.complete(store);
        } else {
            result.completeExceptionally(new IOException(refusal));
        }
    }
}
