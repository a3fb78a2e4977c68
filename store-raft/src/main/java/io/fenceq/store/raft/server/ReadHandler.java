package io.fenceq.store.raft.server;

import com.google.common.util.concurrent.MoreExecutors;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.raft.codec.ReadCodec;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.transport.Connection;
import io.fenceq.transport.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves reads from the local state. Most take microseconds and run on the event loop, without a hand-off. When a
 * request exceeds {@link #INLINE_BUDGET_NANOS}, its remaining operations and the requests that follow run on a thread
 * pool, so reads that wait for the disk do not delay writes and heartbeats.
 */
final class ReadHandler implements AutoCloseable {
    private static final long INLINE_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** After a slow request, the pool serves reads for this multiple of its duration. */
    private static final int OFFLOAD_DURATION_FACTOR = 10;

    private static final long MAX_OFFLOAD_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int THREAD_COUNT = 8;
    private static final int MAX_QUEUED_REQUESTS = 1024;
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 10;

    /** Operations whose results would not fit in the reply are {@link ReadResult.Unavailable}. */
    private static final int MAX_RESULT_BYTES = Frames.MAX_FRAME_BYTES - (4 << 20);

    /** Keeps a burst of large results below the limit at which the connection would be closed. */
    private static final int MAX_UNSENT_BYTES = Connection.MAX_OUTBOUND_BYTES - Frames.MAX_FRAME_BYTES;

    /** An upper bound on the encoding of one result, value or row, apart from its keys and values. */
    private static final int ELEMENT_OVERHEAD_BYTES = 16;

    private static final Logger LOG = LoggerFactory.getLogger(ReadHandler.class);

    private final ThreadPoolExecutor pool = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS),
            new DefaultThreadFactory("fenceq-store-read"));

    private volatile long offloadEndNanos = System.nanoTime();

    /** @throws IllegalArgumentException if {@code request} is invalid */
    void handleRead(Connection connection, long requestId, GroupReplica group, ByteBuf request) {
        List<ReadOperation> operations = ReadCodec.decodeRequest(request);
        for (ReadOperation operation : operations) {
            if (!group.isShardOfGroup().test(operation.shard())) {
                throw new IllegalArgumentException("shard " + operation.shard() + " is not in this store group");
            }
        }
        Read read = new Read(connection, requestId, group, operations);
        if (System.nanoTime() - offloadEndNanos >= 0 && read.runFor(INLINE_BUDGET_NANOS)) return;
        try {
            pool.execute(() -> read.runFor(Long.MAX_VALUE));
        } catch (RejectedExecutionException e) {
            read.requestRetry("too many reads are queued");
        }
    }

    @Override
    public void close() {
        pool.getQueue().clear();
        MoreExecutors.shutdownAndAwaitTermination(pool, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private static long estimateBytes(ReadResult result) {
        long bytes = ELEMENT_OVERHEAD_BYTES;
        if (result instanceof ReadResult.Values values) {
            for (byte[] value : values.values()) bytes += ELEMENT_OVERHEAD_BYTES + (value == null ? 0 : value.length);
        } else if (result instanceof ReadResult.Rows rows) {
            for (ReadResult.Row row : rows.rows())
                bytes += ELEMENT_OVERHEAD_BYTES + row.key().length + row.value().length;
        }
        return bytes;
    }

    private final class Read {
        private final Connection connection;
        private final long requestId;
        private final GroupReplica group;
        private final List<ReadOperation> operations;
        private final List<ReadResult> results;
        private long resultBytes;

        Read(Connection connection, long requestId, GroupReplica group, List<ReadOperation> operations) {
            this.connection = connection;
            this.requestId = requestId;
            this.group = group;
            this.operations = operations;
            this.results = new ArrayList<>(operations.size());
        }

        /** Returns false if operations remain after {@code budgetNanos}, and true once a reply is sent. */
        boolean runFor(long budgetNanos) {
            if (!group.log().canServeReads()) return requestRetry("the replica is recovering");
            long startNanos = System.nanoTime();
            while (results.size() < operations.size()) {
                ReadResult result;
                try {
                    result = group.state().read(operations.get(results.size()));
                } catch (IllegalStateException e) {
                    LOG.debug("Read failed", e); // The state machine has reported the failure, or is closing.
                    return requestRetry("the replica has stopped");
                }
                // A leader has applied every confirmed sequence, so waiting for minSequence would not help there.
                if (result == null && !group.log().isLeader()) return requestRetry("minSequence is not applied");
                addResult(result == null ? ReadResult.UNAVAILABLE : result);
                long nowNanos = System.nanoTime();
                long elapsedNanos = nowNanos - startNanos;
                if (elapsedNanos > INLINE_BUDGET_NANOS) {
                    offloadEndNanos = nowNanos + Math.min(MAX_OFFLOAD_NANOS, OFFLOAD_DURATION_FACTOR * elapsedNanos);
                }
                if (elapsedNanos > budgetNanos && results.size() < operations.size()) return false;
            }
            if (connection.getEventLoop().inEventLoop()) {
                sendResults();
            } else {
                connection.getEventLoop().execute(this::sendResults);
            }
            return true;
        }

        private void sendResults() {
            if (connection.getUnsentBytes() > MAX_UNSENT_BYTES) {
                requestRetry("earlier results are still unsent");
                return;
            }
            ByteBuf frame = Messages.startFrame(Messages.RESULT, requestId, (int) resultBytes);
            ReadCodec.encodeResults(results, frame);
            connection.send(frame);
        }

        private void addResult(ReadResult result) {
            long bytes = estimateBytes(result);
            boolean fits = resultBytes + bytes <= MAX_RESULT_BYTES;
            results.add(fits ? result : ReadResult.UNAVAILABLE);
            if (fits) resultBytes += bytes;
        }

        boolean requestRetry(String reason) {
            connection.send(Messages.encodeRetry(requestId, reason));
            return true;
        }
    }
}
