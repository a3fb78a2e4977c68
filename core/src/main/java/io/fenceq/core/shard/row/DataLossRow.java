package io.fenceq.core.shard.row;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.MutableTaskRecord;
import io.fenceq.core.format.RowKeys;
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
 * The latest restore or recovery of a shard, which keeps its tasks from repeating the attempt numbers of lost commits.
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

    /** The epoch of the latest {@link DataLossMarker}, or 0 if the shard never had one. */
    private long epoch;

    /** Null if there was no loss, or if an owner of 0.4.0 reconciled the shard. */
    private @Nullable Reopening reopening;

    /** The time at which the shard first served after the loss. */
    private record Reopening(long wallMillis, long shardTimeMillis) {}

    public DataLossRow(ShardStorage storage) {
        super(storage, RowKeys.forDataLoss());
        storage.rows.pin(this);
    }

    public long getEpoch() {
        return epoch;
    }

    /** Returns whether the commits that followed one of {@code otherEpoch} may be lost. */
    public boolean isBeforeLoss(long otherEpoch) {
        return otherEpoch < epoch;
    }

    /**
     * Returns whether a producer ordered a task without regard to the loss. A replay can start once the store is restored,
     * and then waits for the shard. So only a call that has ended counts as earlier until the reopening.
     */
    public boolean isBeforeLoss(CallOrder order) {
        if (reopening == null) return false;
        // Shard time stops in an outage, and the wall clock can step back.
        long elapsedMillis = Math.max(
                storage.context.getWallMillis() - reopening.wallMillis(),
                storage.tenure.getShardTimeMillis() - reopening.shardTimeMillis());
        if (!order.getRepeat())
            elapsedMillis += Math.max(0, LeaseRecord.deriveEpochFromClock(reopening.wallMillis()) - epoch);
        return order.getAgeMillis() > elapsedMillis;
    }

    /** Ends the shard's reconciliation. */
    public void recordReopening() {
        reopening = new Reopening(storage.context.getWallMillis(), storage.tenure.getShardTimeMillis());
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

    /** Accepts this row's value and the marker's. */
    @Override
    public void decode(byte[] value) {
        epoch = Math.max(epoch, DataLossMarker.decodeEpoch(value));
        ByteBuffer times = ByteBuffer.wrap(value).position(Long.BYTES);
        if (times.hasRemaining()) reopening = new Reopening(times.getLong(), times.getLong());
    }

    /** Replaces the marker. Release 0.4.0 reads only the epoch. */
    @Override
    public void encodeChanges(Mutations.Builder mutations) {
        mutations.delete(DataLossMarker.createKey());
        Reopening times = requireNonNull(reopening);
        ByteBuffer value = ByteBuffer.allocate(estimateBytes())
                .put(DataLossMarker.encodeEpoch(epoch))
                .putLong(times.wallMillis())
                .putLong(times.shardTimeMillis());
        mutations.put(key.toByteArray(), value.array(), Mutations.NEVER_EXPIRES);
    }

    @Override
    public int estimateBytes() {
        return 3 * Long.BYTES;
    }

    private static int getAttemptBound(MutableTaskRecord task, long clockEpoch) {
        long ageMillis = Math.max(0, clockEpoch - LeaseRecord.deriveEpochFromClock(task.enqueuedAt));
        return (int) Math.min(
                clockEpoch / SLOW_GROWTH_INTERVAL_MILLIS + Math.min(ageMillis, FAST_GROWTH_MILLIS), MAX_ATTEMPT_BOUND);
    }
}
