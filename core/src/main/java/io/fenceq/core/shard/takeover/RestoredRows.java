package io.fenceq.core.shard.takeover;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.Mutations;
import org.jspecify.annotations.Nullable;

/** Changes the rows of a backup for a new cluster, which starts paused and with a {@link DataLossMarker} in each shard. */
public final class RestoredRows {
    /** The row format version of a shard whose restore has not finished. Brokers refuse it. */
    static final int UNFINISHED_FORMAT_VERSION = 0;

    private RestoredRows() {}

    /** Returns the first commit of each shard. */
    public static Mutations createStartMarker() {
        return createFormatRow(UNFINISHED_FORMAT_VERSION);
    }

    public static byte[] createMarkerKey() {
        return RowKeys.forTable(RowKeys.FORMAT);
    }

    /** {@code value} is that of {@link #createMarkerKey}, or null if the row is absent. */
    public static boolean isStartMarker(byte @Nullable [] value) {
        return value != null
                && RowValues.parseValue(FormatRecord.parser(), value).getVersion() == UNFINISHED_FORMAT_VERSION;
    }

    /** Returns the last commit of each shard, which follows the rows of all shards. */
    public static Mutations createEndMarker() {
        return createFormatRow(RowKeys.FORMAT_VERSION);
    }

    /** Returns the value to restore, or null to leave the row out. */
    public static byte @Nullable [] convertValue(byte[] key, byte[] value) {
        return switch (key[0]) {
            case RowKeys.FORMAT -> {
                // The first owner rebuilds the index of resident partitions.
                if (key.length > 1) yield null;
                int version = RowValues.parseValue(FormatRecord.parser(), value).getVersion();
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
                        .clearAwaitsEndMarker()
                        .build()
                        .toByteArray();
            case RowKeys.QUEUE_NAME -> pauseQueue(value);
            case RowKeys.PARTITION -> key[key.length - 1] == RowKeys.DESCRIPTOR_SUFFIX ? pauseQueue(value) : value;
            default -> value;
        };
    }

    /** The version stays, so a partition's copy is older than the catalog's exactly if it was before. */
    private static byte[] pauseQueue(byte[] value) {
        QueueDescriptor.Builder queue = RowValues.parseValue(QueueDescriptor.parser(), value).toBuilder();
        queue.setWasPausedInBackup(queue.getSettings().getPaused());
        queue.getSettingsBuilder().setPaused(true);
        return queue.setAwaitsReplay(true).clearIsCreatedDuringReplay().build().toByteArray();
    }

    private static Mutations createFormatRow(int version) {
        Mutations.Builder mutations = new Mutations.Builder();
        byte[] format = FormatRecord.newBuilder().setVersion(version).build().toByteArray();
        mutations.put(createMarkerKey(), format, Mutations.NEVER_EXPIRES);
        return mutations.build();
    }
}
