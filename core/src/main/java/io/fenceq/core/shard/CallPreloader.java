package io.fenceq.core.shard;

import io.fenceq.core.call.NewTask;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.environment.PreloadBatch;
import io.fenceq.core.environment.Preloader;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Preloads the shards, tasks and partitions of a chunk of calls. With many queues, each of them is dozens of cache misses. See
 * {@link Preloader}, and journal/cold-shards.md.
 */
public final class CallPreloader {
    private static final int CALLS_PER_SAMPLE = 256;

    /** About 44 distinct values set this many of 64 bits. Fewer shards or queues stay in the cache. */
    private static final int MAX_CACHED_BIT_COUNT = 32;

    // The current sample, with one bit for the hash of each value.
    private int sampledCallCount;
    private long shardBits;
    private long queueBits;

    // From the previous sample.
    private boolean areShardsCold;
    private boolean arePartitionsCold;

    /** Call before each element of a loop over {@code calls}, whose keys have their digests. */
    public void preloadChunk(List<ShardCall> calls, int startIndex, IntFunction<@Nullable Shard> findShard) {
        if (startIndex % Preloader.CHUNK_SIZE != 0) return;
        int count = Math.min(Preloader.CHUNK_SIZE, calls.size() - startIndex);
        @Nullable Shard[] shards = new Shard[count];
        @Nullable TaskRow[] tasks = new TaskRow[count];
        int sum = 0;
        // Each step has its own loop, because a long or dependent one keeps the cache misses from overlapping.
        for (int index = 0; index < count; index++) {
            int shardId = calls.get(startIndex + index).shard;
            shardBits |= 1L << HashCommon.murmurHash3(shardId);
            shards[index] = findShard.apply(shardId);
        }
        var batch = new PreloadBatch(count, 2 * count);
        for (int index = 0; index < count; index++)
            sum += preloadSlots(shards[index], calls.get(startIndex + index), batch);
        batch.readElements();
        if (areShardsCold) for (Shard shard : shards) sum += shard == null ? 0 : shard.preloadMemory();
        for (int index = 0; index < count; index++)
            tasks[index] = findTask(shards[index], calls.get(startIndex + index));
        for (TaskRow task : tasks) sum += task == null ? 0 : task.preloadWithKey();
        sum += preloadPartitions(calls.subList(startIndex, startIndex + count), shards, tasks);
        if (areShardsCold)
            for (int index = 0; index < count; index++) sum += preloadCompletion(shards[index], tasks[index]);
        Preloader.keepReads(sum);
        sampledCallCount += count;
        if (sampledCallCount >= CALLS_PER_SAMPLE) finishSample();
    }

    private void finishSample() {
        areShardsCold = Long.bitCount(shardBits) > MAX_CACHED_BIT_COUNT;
        arePartitionsCold = areShardsCold || Long.bitCount(queueBits) > MAX_CACHED_BIT_COUNT;
        sampledCallCount = 0;
        shardBits = 0;
        queueBits = 0;
    }

    private int preloadPartitions(List<ShardCall> calls, @Nullable Shard[] shards, @Nullable TaskRow[] tasks) {
        long[] queueIds = new long[calls.size()];
        for (int index = 0; index < queueIds.length; index++) {
            TaskRow task = tasks[index];
            if (task != null) queueIds[index] = task.record.queueId;
            else if (calls.get(index).isEnqueue())
                queueIds[index] = calls.get(index).getFirstQueueId();
            queueBits |= 1L << HashCommon.mix(queueIds[index]);
        }
        if (!arePartitionsCold) return 0;
        @Nullable QueuePartition[] partitions = new QueuePartition[queueIds.length];
        for (int index = 0; index < queueIds.length; index++) {
            Shard shard = shards[index];
            if (shard != null) partitions[index] = shard.partitions.findPartition(queueIds[index]);
        }
        int sum = 0;
        for (QueuePartition partition : partitions) sum += partition == null ? 0 : partition.preloadWithSettings();
        return sum;
    }

    /** Reads the slots of the tables and filters in which {@code call} looks up its rows. */
    private static int preloadSlots(@Nullable Shard shard, ShardCall call, PreloadBatch batch) {
        if (shard == null) return 0;
        int sum = call.receipt == null ? 0 : preloadTaskSlots(shard, call.receipt.taskRow(), batch);
        for (int index = 0; index < call.tasks.size(); index++) {
            NewTask task = call.tasks.get(index);
            RowDigest keyRow = task.getKeyRow();
            sum += preloadTaskSlots(shard, task.getTaskRow(), batch);
            if (keyRow != null) shard.storage.rows.preloadSlot(RowKeys.KEY, keyRow, batch);
        }
        return sum;
    }

    private static int preloadTaskSlots(Shard shard, RowDigest taskRow, PreloadBatch batch) {
        shard.storage.rows.preloadSlot(RowKeys.TASK, taskRow, batch);
        return shard.storage.filters.preloadTask(taskRow, batch);
    }

    private static @Nullable TaskRow findTask(@Nullable Shard shard, ShardCall call) {
        if (shard == null || call.receipt == null) return null;
        return (TaskRow) shard.storage.rows.findRow(RowKeys.TASK, call.receipt.taskRow());
    }

    private static int preloadCompletion(@Nullable Shard shard, @Nullable TaskRow task) {
        if (shard == null || task == null) return 0;
        return shard.lifecycle.deadlines.preloadLease(task) + shard.storage.filters.preloadMemory();
    }
}
