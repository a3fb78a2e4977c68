package io.fenceq.core.shard.takeover;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.format.FeedRows;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.StandbyRecord;
import io.fenceq.core.shard.lifecycle.ReplayMonitor;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.Mutations;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes the rows of a backup for a new cluster, which starts paused and with a {@link DataLossMarker} in each shard. */
public final class RestoredRows {
    /** The row format version of a shard whose restore has not finished. Brokers refuse it. */
    static final int UNFINISHED_FORMAT_VERSION = 0;

    /** The tables whose rows {@link #convertValueInPlace} changes. None of their rows expires. */
    public static final List<Byte> PAUSED_TABLES = List.of(RowKeys.CATALOG, RowKeys.QUEUE_NAME, RowKeys.PARTITION);

    /** The format row of a shard that has had no migration. */
    public static final FormatRecord NEW_FORMAT =
            FormatRecord.newBuilder().setVersion(RowKeys.FORMAT_VERSION).build();

    private RestoredRows() {}

    /** Returns the first commit of each shard. */
    public static Mutations createUnfinishedFormatRow() {
        return createFormatRow(UNFINISHED_FORMAT_VERSION);
    }

    public static byte[] createFormatKey() {
        return RowKeys.forTable(RowKeys.FORMAT);
    }

    public static boolean isUnfinished(FormatRecord format) {
        return format.getVersion() == UNFINISHED_FORMAT_VERSION;
    }

    public static FormatRecord createStandbyFormat(StandbyRecord record) {
        return FormatRecord.newBuilder()
                .setVersion(UNFINISHED_FORMAT_VERSION)
                .setStandby(record)
                .build();
    }

    public static void putFormat(Mutations.Builder mutations, FormatRecord format) {
        mutations.put(createFormatKey(), format.toByteArray(), Mutations.NEVER_EXPIRES);
    }

    /** Returns the cluster ID that clients get from the store with {@code storeClusterId} and {@code format}. */
    public static long getOriginalClusterId(FormatRecord format, long storeClusterId) {
        return format.getOriginalClusterId() == 0 ? storeClusterId : format.getOriginalClusterId();
    }

    /** Returns why no broker may serve a shard with {@code format}, or null. */
    public static @Nullable String findRefusal(FormatRecord format) {
        if (format.getIsSealed())
            return "`fenceq backup switchover` has ended this store; start the brokers on its promoted standby";
        if (format.hasStandby()) return "this store is a standby; run `fenceq backup promote` first";
        return isUnfinished(format)
                ? "the restore into this store did not finish; wait for it, or run `fenceq backup restore` again"
                : null;
    }

    /** Returns the last commit of each shard, which follows the rows of all shards. */
    public static Mutations createFinishedFormatRow() {
        return createFormatRow(RowKeys.FORMAT_VERSION);
    }

    /** Returns the value to restore, or null to leave the row out. */
    public static byte @Nullable [] convertValue(byte[] key, byte[] value) {
        return switch (key[0]) {
            case RowKeys.FORMAT -> {
                if (FeedRows.isRecordKey(key)) yield value;
                // The first owner rebuilds the index of resident partitions.
                if (key.length > 1) yield null;
                FormatRecord format = RowValues.parseValue(FormatRecord.parser(), value);
                checkArgument(!isUnfinished(format), "cannot back up the store: %s", findRefusal(format));
                int version = format.getVersion();
                checkArgument(
                        version >= RowKeys.MIN_FORMAT_VERSION && version <= RowKeys.FORMAT_VERSION,
                        "the backup has row format version %s, but this release reads only versions %s to %s",
                        version,
                        RowKeys.MIN_FORMAT_VERSION,
                        RowKeys.FORMAT_VERSION);
                yield null;
            }
            case RowKeys.CATALOG ->
                RowValues.parseValue(CatalogRecord.parser(), value).toBuilder()
                        .setIsRestored(true)
                        .clearAwaitsEndRequest()
                        .build()
                        .toByteArray();
            default -> isDescriptor(key) ? pauseQueue(value) : value;
        };
    }

    /** Like {@link #convertValue}, for a row of {@link #PAUSED_TABLES} that an interrupted run may have converted already. */
    public static byte[] convertValueInPlace(byte[] key, byte[] value) {
        boolean isConverted = isDescriptor(key)
                && ReplayMonitor.isPausedByRestore(RowValues.parseValue(QueueDescriptor.parser(), value));
        return isConverted ? value : requireNonNull(convertValue(key, value));
    }

    private static boolean isDescriptor(byte[] key) {
        return key[0] == RowKeys.QUEUE_NAME
                || (key[0] == RowKeys.PARTITION && key[key.length - 1] == RowKeys.DESCRIPTOR_SUFFIX);
    }

    /** The version stays, so a partition's copy is older than the catalog's exactly if it was before. */
    private static byte[] pauseQueue(byte[] value) {
        QueueDescriptor.Builder queue = RowValues.parseValue(QueueDescriptor.parser(), value).toBuilder();
        queue.setWasPausedOnlyByRestore(ReplayMonitor.isPausedByRestore(queue.build())
                && (!queue.getWasPausedInBackup() || queue.getWasPausedOnlyByRestore()));
        queue.setWasPausedInBackup(queue.getSettings().getPaused());
        queue.getSettingsBuilder().setPaused(true);
        return queue.setAwaitsReplay(true).clearIsCreatedDuringReplay().build().toByteArray();
    }

    private static Mutations createFormatRow(int version) {
        Mutations.Builder mutations = new Mutations.Builder();
        putFormat(mutations, FormatRecord.newBuilder().setVersion(version).build());
        return mutations.build();
    }
}
