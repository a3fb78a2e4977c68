package io.fenceq.core.shard.partition;

import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts a partition's WAITING tasks whose shared delay has not ended. No timer fires for them, so this is a histogram of
 * the start times of their delays. A task counts at most 1/{@link #BUCKETS_PER_DELAY} of the delay too long. It may not
 * count if its delay had ended before an increase. All times are shard times.
 */
final class DelayedWaitingTasks {
    /** Bounds what the histogram adds to each write of the partition's record. */
    private static final int BUCKETS_PER_DELAY = 16;

    private static final class Bucket {
        long lastStartMillis;
        long taskCount;
    }

    /** Invariant: the ranges from a key to its lastStartMillis are disjoint, and every taskCount is positive. */
    private final TreeMap<Long, Bucket> bucketsByFirstStartMillis = new TreeMap<>();

    void addTask(long startMillis, long delayMillis, long nowMillis) {
        if (startMillis + delayMillis <= nowMillis) return;
        Map.Entry<Long, Bucket> floor = bucketsByFirstStartMillis.floorEntry(startMillis);
        Bucket bucket;
        if (floor != null
                && startMillis
                        <= Math.max(
                                floor.getValue().lastStartMillis, floor.getKey() + delayMillis / BUCKETS_PER_DELAY)) {
            bucket = floor.getValue();
        } else {
            bucketsByFirstStartMillis.values().removeIf(ended -> ended.lastStartMillis + delayMillis <= nowMillis);
            bucket = new Bucket();
            bucketsByFirstStartMillis.put(startMillis, bucket);
        }
        bucket.lastStartMillis = Math.max(bucket.lastStartMillis, startMillis);
        bucket.taskCount++;
    }

    void removeTask(long startMillis) {
        Map.Entry<Long, Bucket> floor = bucketsByFirstStartMillis.floorEntry(startMillis);
        if (floor == null || startMillis > floor.getValue().lastStartMillis) return;
        if (--floor.getValue().taskCount == 0) bucketsByFirstStartMillis.remove(floor.getKey());
    }

    long countTasks(long delayMillis, long nowMillis) {
        return bucketsByFirstStartMillis.values().stream()
                .filter(bucket -> delayMillis > 0 && bucket.lastStartMillis + delayMillis > nowMillis)
                .mapToLong(bucket -> bucket.taskCount)
                .sum();
    }

    void decode(PartitionRecord record) {
        for (PartitionRecord.DelayBucket stored : record.getDelayBucketsList()) {
            var bucket = new Bucket();
            bucket.lastStartMillis = stored.getFirstStartMillis() + stored.getWidthMillis();
            bucket.taskCount = stored.getTaskCount();
            bucketsByFirstStartMillis.put(stored.getFirstStartMillis(), bucket);
        }
    }

    void writeTo(FieldWriter record) {
        bucketsByFirstStartMillis.forEach((firstStartMillis, bucket) -> record.writeMessage(
                PartitionRecord.DELAY_BUCKETS_FIELD_NUMBER,
                PartitionRecord.DelayBucket.newBuilder()
                        .setFirstStartMillis(firstStartMillis)
                        .setWidthMillis(bucket.lastStartMillis - firstStartMillis)
                        .setTaskCount(bucket.taskCount)
                        .build()));
    }
}
