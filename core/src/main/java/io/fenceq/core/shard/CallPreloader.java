package io.fenceq.core.shard;

import io.fenceq.core.call.NewTask;
import io.fenceq.core.call.ShardCall;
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
    /** With this many calls per shard or partition, those are in the cache. */
    private static final int MIN_CALLS_PER_CACHED_OBJECT = 4;

    private CallPreloader() {}

    /** Call before each element of a loop over {@code calls}, whose keys have their digests. */
    public static void preloadChunk(List<ShardCall> calls, int startIndex, IntFunction<@Nullable Shard> findShard) {
        if (startIndex % Preloader.CHUNK_SIZE != 0) return;
        int count = Math.min(Preloader.CHUNK_SIZE, calls.size() - startIndex);
        @Nullable Shard[] shards = new Shard[count];
        @Nullable TaskRow[] tasks = new TaskRow[count];
        int sum = 0;
        long shardBits = 0;
        // Each step has its own loop, because a long or dependent one keeps the cache misses from overlapping.
        for (int index = 0; index < count; index++) {
            int shardId = calls.get(startIndex + index).shard;
            shardBits |= 1L << shardId;
            shards[index] = findShard.apply(shardId);
        }
        for (int index = 0; index < count; index++) sum += preloadSlots(shards[index], calls.get(startIndex + index));
        boolean areShardsCold = hasManyValues(shardBits, count);
        if (areShardsCold) for (Shard shard : shards) sum += shard == null ? 0 : shard.preloadMemory();
        for (int index = 0; index < count; index++)
            tasks[index] = findTask(shards[index], calls.get(startIndex + index));
        for (TaskRow task : tasks) sum += task == null ? 0 : task.preloadWithKey();
        sum += preloadPartitions(calls.subList(startIndex, startIndex + count), shards, tasks, areShardsCold);
        if (areShardsCold)
            for (int index = 0; index < count; index++) sum += preloadCompletion(shards[index], tasks[index]);
        Preloader.keepReads(sum);
    }

    /** {@code bits} has the bit of each of {@code callCount} values, modulo 64. */
    private static boolean hasManyValues(long bits, int callCount) {
        return MIN_CALLS_PER_CACHED_OBJECT * Long.bitCount(bits) > callCount;
    }

    private static int preloadPartitions(
            List<ShardCall> calls, @Nullable Shard[] shards, @Nullable TaskRow[] tasks, boolean areShardsCold) {
        long[] queueIds = new long[calls.size()];
        long queueBits = 0;
        for (int index = 0; index < queueIds.length; index++) {
            TaskRow task = tasks[index];
            if (task != null) queueIds[index] = task.record.queueId;
            else if (calls.get(index).isEnqueue())
                queueIds[index] = calls.get(index).getFirstQueueId();
            queueBits |= 1L << HashCommon.mix(queueIds[index]);
        }
        if (!areShardsCold && !hasManyValues(queueBits, queueIds.length)) return 0;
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
    private static int preloadSlots(@Nullable Shard shard, ShardCall call) {
        if (shard == null) return 0;
        int sum = call.receipt == null ? 0 : preloadTaskSlots(shard, call.receipt.taskRow());
        for (int index = 0; index < call.tasks.size(); index++) {
            NewTask task = call.tasks.get(index);
            RowDigest keyRow = task.getKeyRow();
            sum += preloadTaskSlots(shard, task.getTaskRow());
            if (keyRow != null) sum += shard.storage.rows.preloadSlot(RowKeys.KEY, keyRow);
        }
        return sum;
    }

    private static int preloadTaskSlots(Shard shard, RowDigest taskRow) {
        return shard.storage.filters.preloadTask(taskRow) + shard.storage.rows.preloadSlot(RowKeys.TASK, taskRow);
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
