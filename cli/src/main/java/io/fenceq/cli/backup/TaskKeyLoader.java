package io.fenceq.cli.backup;

import com.google.common.util.concurrent.Futures;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.core.shard.RestoredRows;
import io.fenceq.core.shard.RowKeys;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.Store;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * For benchmarks: writes rows of completed tasks directly to a store that no broker uses. The rows have random digests,
 * and so belong to no queue. They have no history, which makes them smaller than those that brokers write.
 */
public final class TaskKeyLoader {
    private static final String OWNER_NAME = "task-key-loader";
    private static final long RETENTION_MILLIS = Duration.ofDays(7).toMillis();

    /** Each pass covers all keys in order, so the passes overlap like the levels of an LSM tree that grew by itself. */
    private static final List<Integer> PERCENT_BY_PASS = List.of(90, 9, 1);

    /** Keeps the log and the state machine busy while the next commit is encoded. */
    private static final int THREAD_COUNT = 4;

    private final BlockingWriter writer;
    private final int shard;
    private final SplittableRandom random = new SplittableRandom();
    private final LeaseRecord lease;
    private long lastSequence;

    private TaskKeyLoader(BlockingWriter writer, int shard) throws IOException, InterruptedException {
        this.writer = writer;
        this.shard = shard;
        long epoch = writer.readLease(shard).epoch();
        var acquisition =
                new WriteOperation.AcquireLease(shard, random.nextLong(1, Long.MAX_VALUE), epoch, OWNER_NAME, 0);
        lease = writer.writeOperation(acquisition, WriteResult.Acquired.class).lease();
        lastSequence = lease.lastSequence();
        // A broker stores the format version only with a shard's first commit.
        if (lastSequence == 0) commitRows(RestoredRows.createEndMarker());
    }

    /** Returns the number of rows, which is {@code keyCount} rounded up to fill every shard equally. */
    public static long loadTaskKeys(long keyCount, Function<EventLoop, CompletableFuture<Store>> connector)
            throws IOException, InterruptedException {
        ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
        try (var writer = new BlockingWriter(connector)) {
            int shardCount = writer.getLayout().getShardCount();
            List<TaskKeyLoader> loaders =
                    runForEachShard(threads, shardCount, shard -> () -> new TaskKeyLoader(writer, shard));
            long loadedCount = 0;
            for (int percent : PERCENT_BY_PASS) {
                long rowCount = keyCount * percent / 100 / shardCount + 1;
                for (long count : runForEachShard(
                        threads, shardCount, shard -> () -> loaders.get(shard).loadRows(rowCount))) {
                    loadedCount += count;
                }
            }
            return loadedCount;
        } finally {
            threads.shutdownNow();
        }
    }

    private static <T> List<T> runForEachShard(
            ExecutorService threads, int shardCount, IntFunction<Callable<T>> createTask) throws IOException {
        List<T> results = new ArrayList<>();
        for (Future<T> future : IntStream.range(0, shardCount)
                .mapToObj(createTask)
                .map(threads::submit)
                .toList()) {
            results.add(Futures.getChecked(future, IOException.class));
        }
        return results;
    }

    /** Returns {@code rowCount}. */
    private long loadRows(long rowCount) throws IOException, InterruptedException {
        Mutations.Builder rows = new Mutations.Builder();
        long expiresAtMillis = lease.shardTimeMillis() + RETENTION_MILLIS;
        TaskRecord.Builder record = TaskRecord.newBuilder()
                .setState(TaskState.COMPLETED)
                .setOutcome(TaskRecord.Outcome.COMPLETED)
                .setAttempt(1)
                .setDeadlineMillis(expiresAtMillis);
        long digestStep = Long.MAX_VALUE / rowCount;
        for (long index = 0; index < rowCount; index++) {
            byte[] key = ByteBuffer.allocate(1 + 2 * Long.BYTES)
                    .put(RowKeys.TASK)
                    .putLong(2 * (index * digestStep + random.nextLong(digestStep)))
                    .putLong(random.nextLong())
                    .array();
            record.setTaskId(index + 1).setContentDigest(random.nextLong());
            rows.put(key, record.build().toByteArray(), expiresAtMillis);
            if (rows.getByteCount() >= StoreExporter.CHUNK_BYTES || index == rowCount - 1) {
                commitRows(rows.build());
            }
        }
        return rowCount;
    }

    private void commitRows(Mutations mutations) throws IOException, InterruptedException {
        writer.writeOperation(
                new WriteOperation.Commit(shard, lease.owner(), lease.epoch(), ++lastSequence, 0, mutations),
                WriteResult.Committed.class);
    }
}
