package io.fenceq.core.shard.row;

import static io.fenceq.store.DataLossMarker.NO_HISTORY_ID;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Receipt;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.MutableTaskRecord;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.LazyQueue;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.v1.CallOrder;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The latest restore or recovery of a shard. It tells which receipts, routes and calls are from before it (journal/history-id.md),
 * and keeps the shard's tasks from repeating the attempt numbers of lost commits.
 *
 * <p>Invariant: at any time, a task's attempt is at most {@link #getAttemptBound} of that time. The bound depends only on
 * the clock, so it also covers an earlier restore of the same backup. See journal/backup.md.
 */
public final class DataLossRow extends Row {
    /** Up to this age of a task its bound rises once per millisecond. Later it rises once per second, to fit 31 bits. */
    private static final long FAST_GROWTH_MILLIS = Duration.ofDays(7).toMillis();

    /** Only a wall clock that is decades ahead reaches it. It leaves room for further attempts. */
    private static final int MAX_ATTEMPT_BOUND = 2_100_000_000;

    private static final long SLOW_GROWTH_INTERVAL_MILLIS = 1000;

    /** The length of a row of 0.4.1: the epoch, and the wall time and shard time of the reopening. */
    private static final int UNVERSIONED_ROW_BYTES = 3 * Long.BYTES;

    /** The epoch of the latest {@link DataLossMarker}, or 0 if the shard never had one. */
    private long epoch;

    /** The shard time at which the shard first served after the loss. Null if there was none, or if 0.4.0 reconciled it. */
    private @Nullable Long reopeningMillis;

    public DataLossRow(ShardStorage storage) {
        super(storage, RowKeys.forDataLoss());
        storage.rows.pin(this);
    }

    public long getEpoch() {
        return epoch;
    }

    public long getHistoryId() {
        return storage.historyId;
    }

    /** Returns whether the commits that followed one of {@code otherEpoch} may be lost. */
    public boolean isBeforeLoss(long otherEpoch) {
        return otherEpoch < epoch;
    }

    /** Only the epoch shows a loss under a release before 0.5.0, which drew no history ID. */
    public boolean isBeforeLoss(Receipt receipt) {
        return receipt.historyId() != getHistoryId() || isBeforeLoss(receipt.tenureEpoch());
    }

    /** Returns whether {@code queue} may lack a change or deletion that this shard has lost. */
    public boolean isBeforeLoss(LazyQueue queue) {
        return getHistoryId() != NO_HISTORY_ID && !queue.getHistoryIdsList().contains(getHistoryId());
    }

    /**
     * Returns whether a producer may have ordered the tasks of {@code enqueue} without regard to the loss. If the history ID does
     * not decide that, only a call that is younger than the reopening is safe. Shard time never runs fast, so it errs toward true.
     */
    public boolean isBeforeLoss(ShardCall enqueue) {
        CallOrder order = enqueue.callOrder;
        if (reopeningMillis == null || order == null) return false;
        if (getHistoryId() != NO_HISTORY_ID && order.getHistoryId() == getHistoryId()) return false;
        if (enqueue.request.getIsFromOtherHistory()) return true;
        long ageMillis = enqueue.addDelayMillis(order.getAgeMillis(), storage.context.getNanos() / Context.MILLISECOND);
        return order.getAgeMillis() > 0 && ageMillis > storage.tenure.getShardTimeMillis() - reopeningMillis;
    }

    /** Returns whether the client shows that it may have sent this try before the loss, whatever age it states. */
    public boolean isUnknownToClient(ShardCall enqueue) {
        CallOrder order = enqueue.callOrder;
        return order != null
                && order.getKnownHistoryIdsCount() > 0
                && getHistoryId() != NO_HISTORY_ID
                && !order.getKnownHistoryIdsList().contains(getHistoryId());
    }

    /** Ends the shard's reconciliation. */
    public void recordReopening() {
        reopeningMillis = storage.tenure.getShardTimeMillis();
        markChanged();
    }

    /** Returns how many of the task's next attempt numbers the lost commits may have used. */
    public int countLostAttempts(MutableTaskRecord task) {
        // A scheduled task will get an ID above all that the lost commits have used.
        if (task.taskId == 0 || !isBeforeLoss(task.taskId / BrokerOptions.MAX_ID_BLOCK_SIZE)) return 0;
        return Math.max(0, getAttemptBound(task, epoch) - task.attempt);
    }

    /** Call before the task gets a new attempt or a new ID. */
    public void skipLostAttempts(MutableTaskRecord task) {
        int lostAttemptCount = countLostAttempts(task);
        task.attempt += lostAttemptCount;
        task.skippedAttemptCount += lostAttemptCount;
    }

    /** Returns the delay that keeps the task's next attempt within its bound, which only a skip can come near. */
    public long getMinRetryDelayMillis(MutableTaskRecord task) {
        if (task.skippedAttemptCount == 0) return 0;
        long clockEpoch = LeaseRecord.deriveEpochFromClock(storage.context.getWallMillis());
        return task.attempt < getAttemptBound(task, clockEpoch) ? 0 : SLOW_GROWTH_INTERVAL_MILLIS;
    }

    /** Accepts this row's value, or that of the marker that replaces it. */
    @Override
    public void decode(byte[] value) {
        ByteBuffer input = ByteBuffer.wrap(value);
        DataLossMarker marker = value.length == UNVERSIONED_ROW_BYTES
                ? new DataLossMarker(input.getLong(), NO_HISTORY_ID)
                : DataLossMarker.decode(input);
        epoch = marker.epoch();
        storage.historyId = marker.historyId();
        if (input.hasRemaining()) reopeningMillis = input.getLong(value.length - Long.BYTES);
    }

    /** Replaces the marker with a copy of it, followed by reopeningMillis. */
    @Override
    public void encodeChanges(Mutations.Builder mutations) {
        mutations.delete(DataLossMarker.createKey());
        byte[] value = Bytes.concat(
                new DataLossMarker(epoch, getHistoryId()).encode(), Longs.toByteArray(requireNonNull(reopeningMillis)));
        mutations.put(encodeKey(), value, Mutations.NEVER_EXPIRES);
    }

    @Override
    public int estimateBytes() {
        return 4 * Long.BYTES;
    }

    private static int getAttemptBound(MutableTaskRecord task, long clockEpoch) {
        long ageMillis = Math.max(0, clockEpoch - LeaseRecord.deriveEpochFromClock(task.enqueuedAt));
        return (int) Math.min(
                clockEpoch / SLOW_GROWTH_INTERVAL_MILLIS + Math.min(ageMillis, FAST_GROWTH_MILLIS), MAX_ATTEMPT_BOUND);
    }
}
