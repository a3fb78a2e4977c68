package io.fenceq.cli.backup;

import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.shard.RestoredRows;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What a backup file holds.
 *
 * @param createdAt every commit that was confirmed before this time is in the backup
 * @param runningQueues the queues that were not paused
 */
public record BackupSummary(
        Instant createdAt, int shardCount, long rowCount, long queueCount, List<String> runningQueues) {
    /** Reads the whole file, and throws unless it is undamaged and this release can restore it now. */
    public static BackupSummary verifyFile(Path file) throws IOException, InterruptedException {
        BackupReader.verifyChecksum(file);
        var restoredRows = new RestoredRows(System.currentTimeMillis());
        var rowCount = new AtomicLong();
        var queueCount = new AtomicLong();
        List<String> runningQueues = new ArrayList<>();
        BackupReader.Header header = BackupReader.readFile(file, new BackupReader.Visitor() {
            @Override
            public void visitRow(int shard, byte[] key, byte[] value, long expiresAtMillis) {
                rowCount.incrementAndGet();
                restoredRows.convertValue(key, value);
                QueueDescriptor queue = RestoredRows.findQueue(key, value);
                if (queue == null) return;
                queueCount.incrementAndGet();
                if (!queue.getSettings().getPaused()) runningQueues.add(queue.getName());
            }

            @Override
            public void finishShard(int shard, long epoch, long shardTimeMillis) {
                restoredRows.raiseEpoch(epoch);
            }
        });
        return new BackupSummary(
                header.createdAt(), header.shardCount(), rowCount.get(), queueCount.get(), runningQueues);
    }

    public String formatContent() {
        return queueCount + " queues and " + rowCount + " rows in " + shardCount + " shards, as of " + createdAt;
    }
}
