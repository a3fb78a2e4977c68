package io.fenceq.store.raft.state;

import io.fenceq.store.LogKeys;

/**
 * The ranges of a shard's keys in which the {@link ExpirySweeper} has a cursor. The logs have one of their own, so that neither they
 * nor a backlog in another table delays the other.
 */
enum SweptRange {
    BEFORE_LOGS(RowFamily.SCANNED),
    LOGS(RowFamily.SCANNED),
    AFTER_LOGS(RowFamily.SCANNED),
    UNSCANNED(RowFamily.UNSCANNED),
    RETAINED(RowFamily.RETAINED);

    final RowFamily family;

    SweptRange(RowFamily family) {
        this.family = family;
    }

    static SweptRange forFirstKeyByte(byte firstKeyByte) {
        return switch (RowFamily.forFirstKeyByte(firstKeyByte)) {
            case UNSCANNED -> UNSCANNED;
            case RETAINED -> RETAINED;
            case SCANNED ->
                firstKeyByte == LogKeys.TABLE ? LOGS : firstKeyByte < LogKeys.TABLE ? BEFORE_LOGS : AFTER_LOGS;
        };
    }

    /** Returns a number that is unique among the ranges of all shards. */
    @SuppressWarnings("EnumOrdinal") // The number is never stored.
    int getId(int shard) {
        return shard << Byte.SIZE | ordinal();
    }

    byte[] encodeFromKey(int shard) {
        return switch (this) {
            case LOGS -> RowFormat.encodeKey(shard, LogKeys.TABLE);
            case AFTER_LOGS -> RowFormat.encodeKey(shard, (byte) (LogKeys.TABLE + 1));
            default -> RowFormat.encodeKey(shard);
        };
    }

    byte[] encodeToKey(int shard) {
        return switch (this) {
            case BEFORE_LOGS -> LOGS.encodeFromKey(shard);
            case LOGS -> AFTER_LOGS.encodeFromKey(shard);
            default -> RowFormat.encodeUpperBound(shard);
        };
    }
}
