package io.fenceq.core.shard.row;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.TaskKeyGrace;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.DeduplicationRecord;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.Mutations;
import org.jspecify.annotations.Nullable;

/**
 * Names the task that an enqueue duplicates. The row of a deduplication ID expires with its window, and that of a
 * discarded enqueue's task key with the queue's task key retention, both independently of the task.
 */
public final class DeduplicationRow extends Row {
    private static final int OVERHEAD_BYTES = 400;

    /** Clocks that differ by at most this much cause no refusal after a change of owner, until a window's end. */
    private static final long MAX_CLOCK_SKEW_MILLIS = 5_000;

    public DeduplicationRecord record = DeduplicationRecord.getDefaultInstance();

    /** The digest by which the partitions of a later split learn of the record; null if they need not. See {@code AncestorFilter}. */
    private @Nullable RowDigest loggedDigest;

    public DeduplicationRow(ShardStorage storage, ByteString key) {
        super(storage, key);
    }

    /** Shard time never runs ahead, so no clock error ends a window early. */
    public boolean isWindowOpen() {
        return isOpenSince(storage.tenure.getShardTimeMillis());
    }

    /** See {@link TaskRow#existsSince}. {@code shardMillis} is not negative. */
    public boolean isOpenSince(long shardMillis) {
        return shardMillis < record.getShardDeadlineMillis();
    }

    /** Returns the epoch in which the window was opened. */
    public long getEpoch() {
        return record.getTaskId() / BrokerOptions.MAX_ID_BLOCK_SIZE;
    }

    /**
     * Returns whether an open window may have ended while the shard had no owner, when shard time stops. The
     * brokers' and the store's wall clocks each measure the window's age, and the higher result counts. If that is below the
     * age in shard time, both are wrong, and nothing bounds the outage.
     */
    public boolean mayHaveEnded() {
        if (getEpoch() >= storage.tenure.getTenureEpoch()) return false;
        long remainingMillis = record.getWallDeadlineMillis() - storage.context.getWallMillis();
        long storeMillis = storage.tenure.getStoreWallMillis();
        if (storeMillis != 0) {
            long deadlineMillis = record.getStoreDeadlineMillis() != 0
                    ? record.getStoreDeadlineMillis()
                    : record.getWallDeadlineMillis();
            remainingMillis = Math.min(remainingMillis, deadlineMillis - storeMillis);
        }
        return remainingMillis <= 0 || remainingMillis > getRemainingShardMillis() + MAX_CLOCK_SKEW_MILLIS;
    }

    public boolean isPastWallDeadline() {
        return storage.context.getWallMillis() >= record.getWallDeadlineMillis();
    }

    public long getRemainingShardMillis() {
        return record.getShardDeadlineMillis() - storage.tenure.getShardTimeMillis();
    }

    public void openWindow(TaskRow task, long windowMillis) {
        if (getKey().byteAt(0) == RowKeys.DEDUPLICATION) loggedDigest = RowDigest.fromRowKey(getKey());
        long storeMillis = storage.tenure.getStoreWallMillis();
        replaceRecord(DeduplicationRecord.newBuilder()
                .setTaskId(task.record.taskId)
                .setTaskKey(task.record.getTaskKey())
                .setKeyRow(task.record.getKeyRow())
                .setShardDeadlineMillis(storage.tenure.getShardTimeMillis() + windowMillis)
                .setStoreDeadlineMillis(storeMillis == 0 ? 0 : storeMillis + windowMillis)
                .setWallDeadlineMillis(storage.context.getWallMillis() + windowMillis));
    }

    /** Returns whether other ordering keys than this row's can have open windows of its ID. */
    public boolean hasKeyWindows() {
        return storage.tenure.getShardTimeMillis() < record.getKeyWindowsDeadlineMillis();
    }

    /** Keeps this row, and its entry in the filters of later partitions, until {@code keyWindow} has ended. */
    public void recordKeyWindow(DeduplicationRow keyWindow) {
        loggedDigest = RowDigest.fromRowKey(getKey());
        replaceRecord(record.toBuilder()
                .setKeyWindowsDeadlineMillis(
                        Math.max(record.getKeyWindowsDeadlineMillis(), keyWindow.record.getShardDeadlineMillis())));
    }

    /** Makes repeats of a discarded task key get the same answer, even if {@code window} has ended or recurred. */
    public void recordDiscard(
            TaskRow discarded,
            ByteString keyRow,
            DeduplicationRecord window,
            long contentDigest,
            long retentionEndMillis,
            long extraGraceMinutes) {
        loggedDigest = discarded.digest;
        replaceRecord(window.toBuilder()
                .setKeyRow(keyRow)
                .clearStoreDeadlineMillis()
                .clearKeyWindowsDeadlineMillis()
                .setContentDigest(contentDigest)
                .setShardDeadlineMillis(retentionEndMillis)
                .setWallDeadlineMillis(LongMath.saturatedAdd(
                        storage.context.getWallMillis(), retentionEndMillis - storage.tenure.getShardTimeMillis())));
        record = record.toBuilder()
                .setMinExpiryMillis(Math.max(
                        record.getMinExpiryMillis(), TaskKeyGrace.getEndMillis(retentionEndMillis, extraGraceMinutes)))
                .build();
    }

    /** Keeps the {@code snapshotId} of a purge for as long as an earlier window can be open. */
    public void recordPurge(long snapshotId) {
        replacePurgeRecord(record.toBuilder().setTaskId(snapshotId));
    }

    /** Records, in the purge row of its first queue, that the purge of another queue cancels {@code task}. */
    public void recordPurgedStep(TaskRow task) {
        replacePurgeRecord(record.toBuilder()
                .setPurgedStepIdLimit(Math.max(record.getPurgedStepIdLimit(), task.record.getFirstTaskId() + 1)));
    }

    private void replacePurgeRecord(DeduplicationRecord.Builder next) {
        replaceRecord(next.setShardDeadlineMillis(storage.tenure.getShardTimeMillis() + Context.MAX_DELAY_MILLIS));
    }

    /** After a restore, the wall clock can end a window before its row expires, and the store needs the row until then. */
    private void replaceRecord(DeduplicationRecord.Builder next) {
        long expiryMillis = getExpiryMillis();
        record = next.setMinExpiryMillis(expiryMillis > next.getShardDeadlineMillis() ? expiryMillis : 0)
                .build();
        markChanged();
    }

    private long getExpiryMillis() {
        return Longs.max(
                record.getShardDeadlineMillis(), record.getMinExpiryMillis(), record.getKeyWindowsDeadlineMillis());
    }

    @Override
    public void decode(byte[] value) {
        record = RowValues.parseValue(DeduplicationRecord.parser(), value);
    }

    @Override
    public void encodeChanges(Mutations.Builder mutations) {
        long expiresAtMillis = ArchivedKeys.toFinalExpiry(getExpiryMillis());
        mutations.put(encodeKey(), record.toByteArray(), expiresAtMillis);
        if (loggedDigest != null) storage.filters.recordRetiredTask(loggedDigest, expiresAtMillis);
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
