package io.fenceq.cli.backup;

import io.fenceq.core.shard.takeover.CatalogMerge;
import io.fenceq.core.shard.takeover.CatalogMerge.QueueCopy;
import io.fenceq.core.shard.takeover.RestoredRows;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What a backup file holds.
 *
 * @param createdAt every commit that was confirmed before this time is in the backup
 * @param maxEpoch the highest epoch of any shard
 * @param runningQueues the queues that were not paused
 */
public record BackupSummary(
        Instant createdAt,
        int shardCount,
        long maxEpoch,
        long rowCount,
        long queueCount,
        List<QueueCopy> runningQueues,
        List<QueueCopy> pausedQueues) {
    /** Reads the whole file, and throws unless it is undamaged and this release can restore it. */
    public static BackupSummary verifyFile(Path file) throws IOException, InterruptedException {
        BackupReader.verifyChecksum(file);
        var catalog = new CatalogMerge();
        var rowCount = new AtomicLong();
        var endOfHistoryMillis = new AtomicLong(Long.MAX_VALUE);
        var maxEpoch = new AtomicLong();
        BackupReader.Header header = BackupReader.readFile(file, new BackupReader.Visitor() {
            @Override
            public void visitRow(int shard, byte[] key, byte[] value, long expiresAtMillis) {
                rowCount.incrementAndGet();
                RestoredRows.convertValue(key, value);
                endOfHistoryMillis.accumulateAndGet(
                        SourceFormats.getEndOfHistoryMillis(SourceFormats.parseRow(key, value)), Math::min);
                catalog.addRow(shard, key, value);
            }

            @Override
            public void finishShard(int shard, long epoch, long shardTimeMillis) {
                maxEpoch.accumulateAndGet(epoch, Math::max);
            }
        });
        List<QueueCopy> queues = catalog.listQueues();
        return new BackupSummary(
                Instant.ofEpochMilli(Math.min(header.createdAt().toEpochMilli(), endOfHistoryMillis.get())),
                header.shardCount(),
                maxEpoch.get(),
                rowCount.get(),
                queues.size(),
                selectQueues(queues, false),
                selectQueues(queues, true));
    }

    private static List<QueueCopy> selectQueues(List<QueueCopy> queues, boolean isPaused) {
        return queues.stream().filter(queue -> queue.isPaused() == isPaused).toList();
    }

    public String formatContent() {
        return queueCount + " queues and " + rowCount + " rows in " + shardCount + " shards, as of " + createdAt;
    }
}
