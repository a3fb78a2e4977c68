package io.fenceq.core.shard.row;

import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.DeduplicationRecord;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.Mutations;

/**
 * Names the task that an enqueue duplicates. The row of a deduplication ID expires with its window, and that of a
 * discarded enqueue's task key with the queue's task key retention, both independently of the task.
 */
public final class DeduplicationRow extends Row {
    private static final int OVERHEAD_BYTES = 400;

    public DeduplicationRecord record = DeduplicationRecord.getDefaultInstance();

    public DeduplicationRow(ShardStorage storage, ByteString key) {
        super(storage, key);
    }

    /**
     * A window that is too long discards a new task, so either clock ends it: shard time stops while the shard has no
     * owner, and the wall clock can be set back.
     */
    public boolean isWindowOpen() {
        return storage.tenure.getShardTimeMillis() < record.getShardDeadlineMillis()
                && storage.context.getWallMillis() < record.getWallDeadlineMillis();
    }

    public void openWindow(TaskRow task, long windowMillis) {
        replaceRecord(DeduplicationRecord.newBuilder()
                .setTaskId(task.record.taskId)
                .setTaskKey(task.record.taskKey)
                .setShardDeadlineMillis(storage.tenure.getShardTimeMillis() + windowMillis)
                .setWallDeadlineMillis(storage.context.getWallMillis() + windowMillis));
    }

    /** Makes repeats of a discarded task key get the same answer, even if {@code window} has ended or recurred. */
    public void recordDiscard(DeduplicationRow window, long retentionEndMillis) {
        replaceRecord(window.record.toBuilder()
                .setShardDeadlineMillis(retentionEndMillis)
                .setWallDeadlineMillis(Long.MAX_VALUE));
    }

    /** The wall clock can end a window before its row expires, and the store needs the row until then. */
    private void replaceRecord(DeduplicationRecord.Builder next) {
        long expiryMillis = getExpiryMillis();
        record = next.setMinExpiryMillis(expiryMillis > next.getShardDeadlineMillis() ? expiryMillis : 0)
                .build();
        markChanged();
    }

    private long getExpiryMillis() {
        return Math.max(record.getShardDeadlineMillis(), record.getMinExpiryMillis());
    }

    @Override
    public void decode(byte[] value) {
        record = RowValues.parseValue(DeduplicationRecord.parser(), value);
    }

    @Override
    public void encodeChanges(Mutations.Builder mutations) {
        mutations.put(key.toByteArray(), record.toByteArray(), ArchivedKeys.toFinalExpiry(getExpiryMillis()));
    }

    @Override
    public int countVariableBytes() {
        return record.getSerializedSize();
    }

    @Override
    public int estimateBytes() {
        return OVERHEAD_BYTES + record.getSerializedSize();
    }

    @Override
    protected boolean isCacheable() {
        return false;
    }
}
