package io.fenceq.core.shard;

import com.google.protobuf.ByteString;
import io.fenceq.core.proto.DeduplicationRecord;
import io.fenceq.store.Mutations;

/** The row of one deduplication ID. It expires with its window, independently of its task. */
final class DeduplicationRow extends Row {
    private static final int OVERHEAD_BYTES = 400;

    DeduplicationRecord record = DeduplicationRecord.getDefaultInstance();

    DeduplicationRow(Shard shard, ByteString key) {
        super(shard, key);
    }

    /**
     * A window that is too long discards a new task, so either clock ends it: shard time stops while the shard has no
     * owner, and the wall clock can be set back.
     */
    boolean isWindowOpen() {
        return shard.tenure.getShardTimeMillis() < record.getShardDeadlineMillis()
                && shard.context.getWallMillis() < record.getWallDeadlineMillis();
    }

    void openWindow(TaskRow task, long windowMillis) {
        record = DeduplicationRecord.newBuilder()
                .setTaskId(task.record.taskId)
                .setTaskKey(task.record.taskKey)
                .setShardDeadlineMillis(shard.tenure.getShardTimeMillis() + windowMillis)
                .setWallDeadlineMillis(shard.context.getWallMillis() + windowMillis)
                .build();
        markChanged();
    }

    @Override
    void decode(byte[] value) {
        record = parseValue(DeduplicationRecord.parser(), value);
    }

    @Override
    void encodeChanges(Mutations.Builder mutations) {
        mutations.put(key.toByteArray(), record.toByteArray(), record.getShardDeadlineMillis());
    }

    @Override
    int estimateBytes() {
        return OVERHEAD_BYTES + record.getSerializedSize();
    }

    @Override
    boolean isWorthCaching() {
        return false;
    }
}
