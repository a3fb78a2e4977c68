package io.fenceq.core.shard;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.proto.KeyRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.TaskPointer;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import org.jspecify.annotations.Nullable;

/**
 * Changes the rows of a backup for a new cluster, so that it starts paused and reuses no identifier. A store
 * that has lost confirmed writes raises its counters in the same way.
 *
 * <p>Nobody knows how far the old cluster's counters went after the backup, nor those of an earlier restore of the same
 * backup. Each counter therefore restarts at the time since 2020, in a unit that the counter does not outrun on average:
 * epochs in milliseconds, queue IDs in microseconds, and the attempts of one task in seconds.
 */
public final class RestoredRows {
    /** The row format version of a shard whose restore has not finished. Brokers refuse it. */
    static final int UNFINISHED_FORMAT_VERSION = 0;

    private final long elapsedMillis;

    public RestoredRows(long wallMillis) {
        elapsedMillis = LeaseRecord.deriveEpochFromClock(wallMillis);
    }

    /** Returns the first commit of each shard. */
    public static Mutations createStartMarker() {
        return createFormatRow(UNFINISHED_FORMAT_VERSION);
    }

    /** Returns the last commit of each shard, which follows the rows of all shards. */
    public static Mutations createEndMarker() {
        return createFormatRow(RowKeys.FORMAT_VERSION);
    }

    /** Returns the catalog of a backup that has no queue, which the backup's own catalog row replaces. */
    public Mutations createEmptyCatalog() {
        Mutations.Builder mutations = new Mutations.Builder();
        mutations.put(
                RowKeys.forTable(RowKeys.CATALOG),
                raiseQueueId(CatalogRecord.getDefaultInstance()),
                Mutations.NEVER_EXPIRES);
        return mutations.build();
    }

    /** Returns the queue that a row describes, or null unless it is a queue's row in the catalog. */
    public static @Nullable QueueDescriptor findQueue(byte[] key, byte[] value) {
        return key[0] == RowKeys.QUEUE_NAME ? Row.parseValue(QueueDescriptor.parser(), value) : null;
    }

    /** Task IDs and receipts derive from the epoch. */
    public long raiseEpoch(long backupEpoch) {
        return raiseCounter("epoch", backupEpoch, elapsedMillis);
    }

    /** Returns the value to restore, or null to leave the row out. */
    public byte @Nullable [] convertValue(byte[] key, byte[] value) {
        return switch (key[0]) {
            case RowKeys.FORMAT -> {
                int version = Row.parseValue(FormatRecord.parser(), value).getVersion();
                checkArgument(
                        version >= RowKeys.MIN_FORMAT_VERSION && version <= RowKeys.FORMAT_VERSION,
                        "the backup has row format version %s, but this release reads only versions %s to %s",
                        version,
                        RowKeys.MIN_FORMAT_VERSION,
                        RowKeys.FORMAT_VERSION);
                yield null;
            }

            case RowKeys.QUEUE_NAME -> pauseQueue(value);
            case RowKeys.PARTITION -> key[key.length - 1] == RowKeys.DESCRIPTOR_SUFFIX ? pauseQueue(value) : value;
            default -> raiseCounters(key, value);
        };
    }

    /** Returns the value with its queue ID or attempt raised, or the same array if the row has neither. */
    public byte[] raiseCounters(byte[] key, byte[] value) {
        return switch (key[0]) {
            case RowKeys.CATALOG -> raiseQueueId(Row.parseValue(CatalogRecord.parser(), value));
            case RowKeys.TASK -> raiseAttempt(value);
            case RowKeys.KEY -> removeSuccessorCopies(value);
            case RowKeys.SUCCESSOR, RowKeys.STATE_INDEX + TaskState.READY_VALUE ->
                Row.parseValue(TaskPointer.parser(), value).toBuilder()
                        .clearRecord()
                        .build()
                        .toByteArray();
            default -> value;
        };
    }

    public static boolean isCatalogRow(byte[] key) {
        return key[0] == RowKeys.CATALOG;
    }

    private byte[] raiseQueueId(CatalogRecord catalog) {
        return catalog.toBuilder()
                .setLastQueueId(raiseCounter("lastQueueId", catalog.getLastQueueId(), elapsedMillis * 1000))
                .build()
                .toByteArray();
    }

    /** The version stays, so a partition's copy is older than the catalog's exactly if it was before. */
    private static byte[] pauseQueue(byte[] value) {
        QueueDescriptor.Builder queue = Row.parseValue(QueueDescriptor.parser(), value).toBuilder();
        queue.getSettingsBuilder().setPaused(true);
        return queue.build().toByteArray();
    }

    /** The fencing token is (taskId, attempt). Without its session, no worker can claim a lease before it expires. */
    private byte[] raiseAttempt(byte[] value) {
        TaskRecord task = Row.parseValue(TaskRecord.parser(), value);
        if (TaskRow.isRetired(task.getState())) return value;
        int attempt = Math.toIntExact(raiseCounter("attempt", task.getAttempt(), elapsedMillis / 1000));
        return task.toBuilder()
                .setAttempt(attempt)
                .setSkippedAttemptCount(task.getSkippedAttemptCount() + attempt - task.getAttempt())
                .clearSessionId()
                .build()
                .toByteArray();
    }

    /** A copy of a record would keep the attempt that {@link #raiseAttempt} replaces. */
    private static byte[] removeSuccessorCopies(byte[] value) {
        KeyRecord.Builder key = Row.parseValue(KeyRecord.parser(), value).toBuilder();
        key.getFirstSuccessorsBuilderList().forEach(TaskPointer.Builder::clearRecord);
        return key.build().toByteArray();
    }

    private static long raiseCounter(String name, long backupValue, long clockValue) {
        checkArgument(
                clockValue > backupValue,
                "the clock gives %s=%s, which is not above the stored %s; correct this machine's clock",
                name,
                clockValue,
                backupValue);
        return clockValue;
    }

    private static Mutations createFormatRow(int version) {
        Mutations.Builder mutations = new Mutations.Builder();
        byte[] format = FormatRecord.newBuilder().setVersion(version).build().toByteArray();
        mutations.put(RowKeys.forTable(RowKeys.FORMAT), format, Mutations.NEVER_EXPIRES);
        return mutations.build();
    }
}
