package io.fenceq.cli.backup;

import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.Mutations;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the source's format rows among the mutations of a continuous backup. They say that a restore into the source is unfinished
 * until a later commit replaces them, so they can only be judged at a cut.
 */
final class SourceFormats {
    private SourceFormats() {}

    /** Returns null for any other row. */
    static @Nullable FormatRecord parseRow(byte[] key, byte[] value) {
        return key.length == 1 && key[0] == RowKeys.FORMAT ? RowValues.parseValue(FormatRecord.parser(), value) : null;
    }

    /** Returns the last format row that {@code mutations} put, or null. */
    static @Nullable FormatRecord findLastRow(Mutations mutations) {
        FormatRecord format = null;
        byte[] bytes = mutations.getArray();
        for (var row = mutations.createReader(); row.readNext(); ) {
            if (row.isDelete() || row.getKeyLength() != 1 || bytes[row.getKeyOffset()] != RowKeys.FORMAT) continue;
            format = RowValues.parseValue(
                    FormatRecord.parser(),
                    Arrays.copyOfRange(bytes, row.getValueOffset(), row.getValueOffset() + row.getValueLength()));
        }
        return format;
    }

    /**
     * Returns the latest Unix time for which a backup of a store with {@code format} is complete. After a switchover, the promoted
     * standby confirms tasks that this store never gets. A seal of 0.5.0 has no time, and counts as the earliest.
     */
    static long getEndOfHistoryMillis(@Nullable FormatRecord format) {
        return format != null && format.getIsSealed() ? Math.max(1, format.getSealedAtMillis()) : Long.MAX_VALUE;
    }

    static boolean isUnfinishedRow(byte[] key, byte[] value) {
        FormatRecord format = parseRow(key, value);
        return format != null && RestoredRows.isUnfinished(format);
    }
}
