package io.fenceq.core.lease;

import io.fenceq.core.common.Context;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Reads any shard without its lease. Each read first asks the store for the shard's last sequence, so it sees every commit
 * that was confirmed before the call. It is retried until it succeeds, or until {@code isCancelled} holds.
 */
public final class ForeignShardReader {
    private static final int MAX_SCAN_BYTES = 1 << 20;
    private static final int EXPECTED_OPERATION_BYTES = 4 << 10;
    private static final long LAYOUT_POLL_INTERVAL_NANOS = 20 * Context.MILLISECOND;

    /** No stored tenureEpoch is higher, so only a seal fences a read. */
    private static final long TENURE_EPOCH = Long.MAX_VALUE;

    private final StorePipelines pipelines;
    private final BooleanSupplier isCancelled;

    public ForeignShardReader(StorePipelines pipelines, BooleanSupplier isCancelled) {
        this.pipelines = pipelines;
        this.isCancelled = isCancelled;
    }

    public void readRows(int shard, List<byte[]> keys, Consumer<ReadResult.Values> callback) {
        readShard(
                shard,
                (slot, sequence) -> new ReadOperation.Get(slot, TENURE_EPOCH, sequence, keys),
                result -> callback.accept((ReadResult.Values) result));
    }

    public void scanRows(int shard, byte[] fromKey, byte[] toKey, int maxRows, Consumer<ReadResult.Rows> callback) {
        readShard(
                shard,
                (slot, sequence) ->
                        new ReadOperation.Scan(slot, TENURE_EPOCH, sequence, fromKey, toKey, maxRows, MAX_SCAN_BYTES),
                result -> callback.accept((ReadResult.Rows) result));
    }

    private void readShard(int shard, ReadFactory readFactory, Consumer<ReadResult> callback) {
        new ShardRead(new ShardLocator(pipelines.context, shard), readFactory, callback).start();
    }

    private interface ReadFactory {
        ReadOperation createRead(int slot, long minSequence);
    }

    /** Starts again whenever it finds that the shard has moved. */
    private final class ShardRead {
        final ShardLocator locator;
        private final ReadFactory readFactory;
        private final Consumer<ReadResult> callback;
        ShardLocation location;

        ShardRead(ShardLocator locator, ReadFactory readFactory, Consumer<ReadResult> callback) {
            this.locator = locator;
            this.readFactory = readFactory;
            this.callback = callback;
            location = locator.getLocation();
        }

        void start() {
            location = locator.getLocation();
            WriteOperation probe = WriteOperation.createLeaseProbe(location.slot());
            new StoreCall<>(this, pipelines.getWritePipeline(location.group()), probe, this::handleLease)
                    .scheduleRequest();
        }

        private void handleLease(WriteResult result) {
            LeaseRecord lease = ((WriteResult.Fenced) result).lease();
            if (locator.checkLease(location, lease)) {
                ReadOperation read = readFactory.createRead(location.slot(), lease.lastSequence());
                new StoreCall<>(this, pipelines.getReadPipeline(location.group()), read, this::handleRows)
                        .scheduleRequest();
            } else if (locator.getLocation().isAfter(location)) {
                start();
            } else {
                pipelines.context.timers.create(this::start).scheduleWithin(LAYOUT_POLL_INTERVAL_NANOS);
            }
        }

        private void handleRows(ReadResult result) {
            if (result instanceof ReadResult.Fenced) start();
            else callback.accept(result);
        }
    }

    private final class StoreCall<O, R> extends RequestPipeline.Source<O, R>
            implements RequestPipeline.ResultHandler<R> {
        private final ShardRead read;
        private final RequestPipeline<O, R> pipeline;
        private final O operation;
        private final Consumer<R> callback;
        private boolean isAnswered;

        StoreCall(ShardRead read, RequestPipeline<O, R> pipeline, O operation, Consumer<R> callback) {
            this.read = read;
            this.pipeline = pipeline;
            this.operation = operation;
            this.callback = callback;
        }

        void scheduleRequest() {
            if (isPending()) pipeline.schedule(this);
        }

        @Override
        boolean collectOperations(RequestPipeline.Request<O, R> request) {
            if (!isPending()) return false;
            if (read.locator.getLocation().equals(read.location)) {
                request.add(operation, EXPECTED_OPERATION_BYTES, this);
            } else {
                // The new group's pipeline may have been flushed already.
                isAnswered = true;
                pipelines.context.timers.create(read::start).scheduleWithin(0);
            }
            return false;
        }

        @Override
        public void onResult(R result) {
            if (!isPending()) return;
            isAnswered = true;
            callback.accept(result);
        }

        @Override
        public void onOverdue() {
            scheduleRequest();
        }

        private boolean isPending() {
            return !isAnswered && !isCancelled.getAsBoolean();
        }
    }
}
