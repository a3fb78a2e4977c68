package io.fenceq.core.shard.row;

import com.google.protobuf.ByteString;
import io.fenceq.core.environment.BrokerOptions;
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

    /** Shard time never runs ahead, so no clock error ends a window early. */
    public boolean isWindowOpen() {
        return storage.tenure.getShardTimeMillis() < record.getShardDeadlineMillis();
    }

    /** Returns the epoch in which the window was opened. */
    public long getEpoch() {
        return record.getTaskId() / BrokerOptions.MAX_ID_BLOCK_SIZE;
    }

    /**
     * Returns whether an open window may have ended while the shard had no owner, when shard time stops. It has not if the
     * wall clock is wrong.
     */
    public boolean mayHaveEnded() {
        return getEpoch() < storage.tenure.getTenureEpoch()
                && storage.context.getWallMillis() >= record.getWallDeadlineMillis();
    }

    public void openWindow(TaskRow task, long windowMillis) {
        replaceRecord(DeduplicationRecord.newBuilder()
                .setTaskId(task.record.taskId)
                .setTaskKey(task.record.taskKey)
                .setKeyRow(task.record.keyRow)
                .setShardDeadlineMillis(storage.tenure.getShardTimeMillis() + windowMillis)
                .setWallDeadlineMillis(storage.context.getWallMillis() + windowMillis));
    }

    /** Makes repeats of a discarded task key get the same answer, even if {@code window} has ended or recurred. */
    public void recordDiscard(DeduplicationRow window, long contentDigest, long retentionEndMillis) {
        replaceRecord(window.record.toBuilder()
                .clearKeyRow()
                .setContentDigest(contentDigest)
                .setShardDeadlineMillis(retentionEndMillis)
                .setWallDeadlineMillis(Long.MAX_VALUE));
    }

    /** After a restore, the wall clock can end a window before its row expires, and the store needs the row until then. */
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
