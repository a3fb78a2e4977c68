package io.fenceq.core.lease;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.core.metrics.CoreMetrics.Latency;
import io.fenceq.protocol.wire.FieldWriter;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** One write pipeline and three read pipelines per store group. */
public final class StorePipelines {
    private static final long MIN_WRITE_DEADLINE_NANOS = 2 * MILLISECOND;
    // Read latency has two modes, cache and disk, so twice the median would often be premature.
    private static final long MIN_READ_DEADLINE_NANOS = 25 * MILLISECOND;

    // One store thread serves a request, at up to 20 us per row. Small requests use several threads for a backlog, and
    // keep its reads from delaying those of other shards.
    private static final int MAX_READ_REQUEST_BYTES = 64 << 10;

    /** The buffer in which every shard encodes its commits. */
    final Mutations.Builder mutations = new Mutations.Builder();

    /** See {@link Tenure#beginOutput}. It is empty between two messages. */
    final FieldWriter output = new FieldWriter();

    /** Since the last {@link #flush}. A batch may have been sealed meanwhile. */
    final List<Tenure> tenuresWithLargeBatch = new ArrayList<>();

    final Context context;
    private final Store store;
    private final int ownerThreadCount;
    private final List<RequestPipeline<WriteOperation, WriteResult>> writes = new ArrayList<>();
    private final List<RequestPipeline<ReadOperation, ReadResult>> reads = new ArrayList<>();

    /** A scan of archived keys can read hundreds of files, for which the look-ups of enqueues must not wait. */
    private final List<RequestPipeline<ReadOperation, ReadResult>> archiveScans = new ArrayList<>();

    /** On a slow link, large rows are read one at a time, and other reads must not wait for all of them. */
    private final List<RequestPipeline<ReadOperation, ReadResult>> largeRowReads = new ArrayList<>();

    private final List<ShardLoadQueue> shardLoads = new ArrayList<>();

    public StorePipelines(Context context, Store store, int ownerThreadCount) {
        this.ownerThreadCount = ownerThreadCount;
        this.context = context;
        this.store = store;
        addPipelines();
    }

    /** Call it on the store's thread after each change of {@link Context#layout}, before any use of a new group. */
    public void applyLayout() {
        store.adoptLayout(context.layout);
        addPipelines();
    }

    private void addPipelines() {
        for (int index = writes.size(); index < context.layout.groupCount(); index++) {
            int group = index;
            writes.add(new RequestPipeline<>(
                    context,
                    (operations, callback) -> store.write(group, operations, callback),
                    new RequestPipeline.Kind(
                            WriteResult.Unknown.class,
                            MIN_WRITE_DEADLINE_NANOS,
                            /* isWrite= */ true,
                            /* hasLargeResults= */ false,
                            Integer.MAX_VALUE,
                            Counter.STORE_WRITES,
                            Counter.STORE_WRITE_TIMEOUTS,
                            Latency.STORE_WRITE)));
            reads.add(createReadPipeline(context, group, /* hasLargeResults= */ false));
            shardLoads.add(new ShardLoadQueue(reads.get(group)));
            archiveScans.add(createReadPipeline(context, group, /* hasLargeResults= */ false));
            largeRowReads.add(createReadPipeline(context, group, /* hasLargeResults= */ true));
        }
    }

    private RequestPipeline<ReadOperation, ReadResult> createReadPipeline(
            Context context, int group, boolean hasLargeResults) {
        return new RequestPipeline<>(
                context,
                (operations, callback) -> store.read(group, operations, callback),
                new RequestPipeline.Kind(
                        ReadResult.Unavailable.class,
                        MIN_READ_DEADLINE_NANOS,
                        /* isWrite= */ false,
                        hasLargeResults,
                        MAX_READ_REQUEST_BYTES,
                        Counter.STORE_READS,
                        Counter.STORE_READ_TIMEOUTS,
                        Latency.STORE_READ));
    }

    /** Runs {@code start}, which may only schedule reads, once they fit into a request. The highest {@code urgency} at that time goes first. */
    public void scheduleShardLoad(int group, IntSupplier urgency, Runnable start) {
        shardLoads.get(group).addLoad(urgency, start);
    }

    /** Encodes the large open batches now, instead of when their request leaves. The caller is between two atomic changes. */
    public void sealLargeBatches() {
        tenuresWithLargeBatch.forEach(Tenure::sealBatchIfLarge);
        tenuresWithLargeBatch.clear();
    }

    /** A write leaves when a read is answered, so an enqueue waits for the pacing of only one of its two requests. */
    public void flush() {
        tenuresWithLargeBatch.clear();
        for (int group = 0; group < writes.size(); group++) {
            RequestPipeline<ReadOperation, ReadResult> read = reads.get(group);
            RequestPipeline<WriteOperation, WriteResult> write = writes.get(group);
            long intervalNanos = write.computeIntervalNanos(ownerThreadCount);
            write.setIntervalNanos(intervalNanos);
            read.setIntervalNanos(intervalNanos);
            if (read.pollNewResults()) write.flushWithoutPacing();
            else write.flush(read.isIdle() ? 0 : intervalNanos);
            read.flush(0);
            archiveScans.get(group).flushWithoutPacing();
            largeRowReads.get(group).flushWithoutPacing();
        }
    }

    /** Returns the lowest latency of the reads and writes of at least the last second with results. */
    public long getMinLatencyNanos(int group) {
        return Math.min(reads.get(group).getRoundTripNanos(), writes.get(group).getRoundTripNanos());
    }

    /** See {@link Store#isWriterBehind}. */
    public boolean isWriterBehind(int group) {
        return store.isWriterBehind(group);
    }

    boolean isSpaceLow(int group) {
        return store.isSpaceLow(group);
    }

    boolean isSpaceCritical(int group) {
        return store.isSpaceCritical(group);
    }

    void reportSkippedRead(Tenure tenure, byte[] key) {
        store.onReadSkipped(tenure.getLocation().slot(), tenure.getTenureEpoch(), key);
    }

    long getStoreWallMillis(int group) {
        return store.getWallMillis(group);
    }

    RequestPipeline<WriteOperation, WriteResult> getWritePipeline(int group) {
        return writes.get(group);
    }

    RequestPipeline<ReadOperation, ReadResult> getArchiveScanPipeline(int group) {
        return archiveScans.get(group);
    }

    RequestPipeline<ReadOperation, ReadResult> getLargeRowPipeline(int group) {
        return largeRowReads.get(group);
    }

    RequestPipeline<ReadOperation, ReadResult> getReadPipeline(int group) {
        return reads.get(group);
    }
}
