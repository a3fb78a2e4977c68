package io.fenceq.tools.bench;

import com.google.common.util.concurrent.Futures;
import com.google.protobuf.ByteString;
import io.fenceq.cli.backup.BlockingWriter;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.HistoryRows;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.TaskRecords;
import io.fenceq.core.proto.HistoryRecord;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.core.shard.filter.RetiredKeyLog;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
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
 * and so belong to no queue. Each task has one attempt, a UUID as its task key, and an entry in an ordering key's history.
 */
public final class TaskKeyLoader {
    private static final String OWNER_NAME = "task-key-loader";
    private static final long RETENTION_MILLIS = Duration.ofDays(7).toMillis();

    /** The shards take turns, so that the store's files mix them as they do under real load. */
    private static final int TASKS_PER_COMMIT = 4_000;

    private static final int SEGMENT_HASH_COUNT = BrokerOptions.getDefaults().maxPageRows();

    private static final int ACCOUNT_COUNT = 5_000_000;
    private static final int WORKER_COUNT = 6_000;
    private static final int QUEUE_COUNT = 40_000;
    private static final int MAX_HANDLER_MILLIS = 300;

    /** Keeps the log and the state machine busy while the next commit is encoded. */
    private static final int THREAD_COUNT = 12;

    private final BlockingWriter writer;
    private final int shard;
    private final SplittableRandom random = new SplittableRandom();
    private final LeaseRecord lease;
    private final RetiredKeyLog keyLog;
    private long lastSequence;

    private TaskKeyLoader(BlockingWriter writer, int shard) throws IOException, InterruptedException {
        this.writer = writer;
        this.shard = shard;
        long epoch = writer.readLease(shard).epoch();
        var acquisition =
                new WriteOperation.AcquireLease(shard, random.nextLong(1, Long.MAX_VALUE), epoch, OWNER_NAME, 0);
        lease = writer.writeOperation(acquisition, WriteResult.Acquired.class).lease();
        lastSequence = lease.lastSequence();
        keyLog = new RetiredKeyLog(lease.tenureEpoch(), SEGMENT_HASH_COUNT);
        // A broker stores the format version only with a shard's first commit.
        if (lastSequence == 0) commitRows(RestoredRows.createFinishedFormatRow());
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
            while (loadedCount < keyCount) {
                long rowCount = Math.min(TASKS_PER_COMMIT, (keyCount - loadedCount - 1) / shardCount + 1);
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
        for (long index = 0; index < rowCount; index++) {
            TaskRecord record = createRecord((lastSequence << 20) + index, expiresAtMillis);
            byte[] taskRow = createDigestKey(RowKeys.TASK, random);
            rows.put(taskRow, TaskRecords.encodeRecord(record), expiresAtMillis);
            keyLog.addHash(
                    RetiredKeyLog.computeHash(RowDigest.fromRowKey(taskRow, 0)),
                    expiresAtMillis,
                    lease.shardTimeMillis());
            if (index % SEGMENT_HASH_COUNT == SEGMENT_HASH_COUNT - 1)
                keyLog.encodeChanges(rows, lease.shardTimeMillis());

            int account = random.nextInt(ACCOUNT_COUNT / writer.getLayout().getShardCount());
            ByteString keyRow = ByteString.copyFrom(createDigestKey(RowKeys.KEY, new SplittableRandom(account)));
            HistoryRecord entry = HistoryRecord.newBuilder()
                    .setQueueId(random.nextInt(QUEUE_COUNT))
                    .setTaskKey(new UUID(random.nextLong(), random.nextLong()).toString())
                    .setAttempt(1)
                    .setAgeMillis(random.nextInt(MAX_HANDLER_MILLIS))
                    .build();
            byte[] historyKey = HistoryRows.createKey(
                    keyRow, record.getHistory(1).getTime(), record.getTaskId(), TaskState.COMPLETED_VALUE);
            rows.put(historyKey, entry.toByteArray(), expiresAtMillis);
        }
        keyLog.encodeChanges(rows, lease.shardTimeMillis());
        commitRows(rows.build());
        return rowCount;
    }

    private TaskRecord createRecord(long taskId, long expiresAtMillis) {
        long nowMillis = System.currentTimeMillis();
        return TaskRecord.newBuilder()
                .setTaskId(taskId)
                .setState(TaskState.COMPLETED)
                .setOutcome(TaskRecord.Outcome.COMPLETED)
                .setAttempt(1)
                .setDeadlineMillis(expiresAtMillis)
                .setContentDigest(random.nextLong())
                .setEnqueueCallId(random.nextInt())
                .setEnqueueCallIdPrefix(random.nextInt())
                .setCompletionCallId(random.nextInt())
                .addHistory(TaskEvent.newBuilder()
                        .setType(TaskEvent.Type.LEASED)
                        .setAttempt(1)
                        .setTime(nowMillis - random.nextInt(MAX_HANDLER_MILLIS))
                        .setActor("worker-" + random.nextInt(WORKER_COUNT)))
                .addHistory(TaskEvent.newBuilder()
                        .setType(TaskEvent.Type.COMPLETED)
                        .setAttempt(1)
                        .setTime(nowMillis))
                .build();
    }

    private static byte[] createDigestKey(byte table, SplittableRandom digests) {
        return ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put(table)
                .putLong(digests.nextLong())
                .putLong(digests.nextLong())
                .array();
    }

    private void commitRows(Mutations mutations) throws IOException, InterruptedException {
        writer.writeOperation(
                new WriteOperation.Commit(shard, lease.owner(), lease.epoch(), ++lastSequence, 0, mutations),
                WriteResult.Committed.class);
    }
}
