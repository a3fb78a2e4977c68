package io.fenceq.core.lease;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.environment.Preloader;
import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a tenure's shard. A read sees at least every commit that was confirmed when it was issued, and is retried until
 * it succeeds. Its callback runs once, or never if it is cancelled, the tenure fenced or the reader closed.
 */
public final class ShardReader extends RequestPipeline.Source<ReadOperation, ReadResult> {
    private static final int MAX_BYTES_PER_SCAN = 1 << 20;
    private static final int MAX_BYTES_PER_KEY_READ = 8 << 10;
    private static final int LARGE_ROW_BYTES = 128 << 10;

    /** A short row costs the store as much time as a row of this size. */
    private static final int MIN_ROW_BYTES = 128;

    public interface ValueCallback extends Preloadable {
        void onValue(byte @Nullable [] value);
    }

    private final StorePipelines pipelines;
    private final Tenure tenure;
    private final RequestPipeline<ReadOperation, ReadResult> pipeline;
    private final @Nullable ShardReader archiveReader;
    private final @Nullable ShardReader largeRowReader;
    private final ArrayDeque<Read> unsent = new ArrayDeque<>();
    private @Nullable KeyRead openKeyRead;
    private boolean isClosed;

    public ShardReader(StorePipelines pipelines, Tenure tenure) {
        this(
                pipelines,
                pipelines.getReadPipeline(tenure.getLocation().group()),
                tenure,
                new ShardReader(
                        pipelines,
                        pipelines.getArchiveScanPipeline(tenure.getLocation().group()),
                        tenure,
                        null,
                        null),
                new ShardReader(
                        pipelines,
                        pipelines.getLargeRowPipeline(tenure.getLocation().group()),
                        tenure,
                        null,
                        null));
    }

    private ShardReader(
            StorePipelines pipelines,
            RequestPipeline<ReadOperation, ReadResult> pipeline,
            Tenure tenure,
            @Nullable ShardReader archiveReader,
            @Nullable ShardReader largeRowReader) {
        this.pipelines = pipelines;
        this.tenure = tenure;
        this.pipeline = pipeline;
        this.archiveReader = archiveReader;
        this.largeRowReader = largeRowReader;
    }

    /**
     * Reads one row. Small rows that are requested before the next store request share one operation.
     *
     * @return the action that cancels the read
     */
    @CanIgnoreReturnValue
    public Runnable readRow(byte[] key, int expectedBytes, ValueCallback callback) {
        if (largeRowReader != null && expectedBytes >= LARGE_ROW_BYTES)
            return largeRowReader.readRow(key, expectedBytes, callback);
        KeyRead read = openKeyRead;
        if (read == null || read.expectedBytes >= MAX_BYTES_PER_KEY_READ) {
            read = new KeyRead();
            openKeyRead = read;
            enqueue(read);
        }
        var row = new RowRead(key, callback);
        read.rows.add(row);
        read.expectedBytes += Math.max(MIN_ROW_BYTES, expectedBytes);
        return row;
    }

    /**
     * Call instead of reading a row that is known to be absent. A few such rows are read anyway, without a wait. Admission
     * control tells a distant store from an overloaded one by the latency of reads, which do not queue behind writes.
     */
    public void skipRead(byte[] key) {
        pipelines.reportSkippedRead(tenure, key);
        if (pipeline.pollLatencySampleDue()) readRow(key, 0, value -> {});
    }

    public void scanRows(byte[] fromKey, byte[] toKey, int maxRows, Consumer<ReadResult.Rows> callback) {
        scanRows(fromKey, toKey, maxRows, 0, callback);
    }

    /** {@code valueBytes} is the size that the values may have beyond that of index rows. */
    public void scanRows(
            byte[] fromKey, byte[] toKey, int maxRows, int valueBytes, Consumer<ReadResult.Rows> callback) {
        if (archiveReader != null && fromKey[0] == ArchivedKeys.SCANNED_TABLE) {
            archiveReader.scanRows(fromKey, toKey, maxRows, valueBytes, callback);
            return;
        }
        long expectedBytes = Math.min(MAX_BYTES_PER_SCAN, (long) MIN_ROW_BYTES * maxRows + valueBytes);
        enqueueScan(fromKey, toKey, maxRows, MAX_BYTES_PER_SCAN, expectedBytes, callback);
    }

    /** Like {@link #scanRows}, but the page ends with the row that reaches {@code maxBytes}. */
    public void scanBytes(byte[] fromKey, byte[] toKey, int maxRows, int maxBytes, Consumer<ReadResult.Rows> callback) {
        scanBytes(fromKey, toKey, maxRows, maxBytes, 0, callback);
    }

    /** {@code lastRowBytes} is the size by which that row may exceed {@code maxBytes}. */
    public void scanBytes(
            byte[] fromKey,
            byte[] toKey,
            int maxRows,
            int maxBytes,
            int lastRowBytes,
            Consumer<ReadResult.Rows> callback) {
        enqueueScan(fromKey, toKey, maxRows, maxBytes, (long) maxBytes + lastRowBytes, callback);
    }

    private void enqueueScan(
            byte[] fromKey,
            byte[] toKey,
            int maxRows,
            int maxBytes,
            long expectedBytes,
            Consumer<ReadResult.Rows> callback) {
        var read = new Read() {
            @Override
            ReadOperation createOperation(int shard, long tenureEpoch, long minSequence) {
                return new ReadOperation.Scan(shard, tenureEpoch, minSequence, fromKey, toKey, maxRows, maxBytes);
            }

            @Override
            void deliverResult(ReadResult result) {
                callback.accept((ReadResult.Rows) result);
            }
        };
        read.expectedBytes = expectedBytes;
        enqueue(read);
    }

    /** Returns a reader for whose reads no enqueue waits. It closes with this one. */
    public ShardReader getBackgroundReader() {
        return requireNonNull(archiveReader);
    }

    public boolean isClosed() {
        return isClosed;
    }

    public void close() {
        isClosed = true;
        unsent.clear();
        if (archiveReader != null) archiveReader.close();
        if (largeRowReader != null) largeRowReader.close();
    }

    @Override
    boolean collectOperations(RequestPipeline.Request<ReadOperation, ReadResult> request) {
        openKeyRead = null;
        while (!isClosed && !unsent.isEmpty()) {
            Read read = unsent.remove();
            if (read.isAnswered || read.isCancelled()) continue;
            request.add(
                    read.createOperation(
                            tenure.getLocation().slot(), tenure.getTenureEpoch(), tenure.getConfirmedSequence()),
                    read.expectedBytes,
                    read);
            // One read per turn, so that shards share a request equally.
            return !unsent.isEmpty();
        }
        return false;
    }

    private void enqueue(Read read) {
        unsent.add(read);
        pipeline.schedule(this);
    }

    private abstract class Read implements RequestPipeline.ResultHandler<ReadResult> {
        long expectedBytes;
        boolean isAnswered;

        abstract ReadOperation createOperation(int shard, long tenureEpoch, long minSequence);

        abstract void deliverResult(ReadResult result);

        boolean isCancelled() {
            return false;
        }

        @Override
        public void onResult(ReadResult result) {
            if (result instanceof ReadResult.Fenced) {
                tenure.fence();
            } else if (!isAnswered && !isClosed) {
                isAnswered = true;
                deliverResult(result);
            }
        }

        @Override
        public void onOverdue() {
            if (!isAnswered && !isClosed) enqueue(this);
        }
    }

    /** Running it cancels the read. */
    private static final class RowRead implements Runnable, Preloadable {
        final byte[] key;

        /** Null once the read is cancelled. */
        @Nullable
        ValueCallback callback;

        RowRead(byte[] key, ValueCallback callback) {
            this.key = key;
            this.callback = callback;
        }

        @Override
        public void run() {
            callback = null;
        }

        @Override
        public int preloadMemory() {
            return callback == null ? 0 : callback.preloadMemory();
        }
    }

    private final class KeyRead extends Read {
        final List<RowRead> rows = new ArrayList<>();

        @Override
        boolean isCancelled() {
            return Iterables.all(rows, row -> row.callback == null);
        }

        @Override
        ReadOperation createOperation(int shard, long tenureEpoch, long minSequence) {
            List<byte[]> keys = new ArrayList<>(rows.size());
            for (RowRead row : rows) keys.add(row.key);
            return new ReadOperation.Get(shard, tenureEpoch, minSequence, keys);
        }

        @Override
        void deliverResult(ReadResult result) {
            var values = ((ReadResult.Values) result).values();
            for (int i = 0; i < rows.size() && !isClosed; i++) {
                Preloader.preloadChunk(rows, i);
                ValueCallback callback = rows.get(i).callback;
                if (callback != null) callback.onValue(values.get(i));
            }
        }
    }
}
