package io.fenceq.store.raft.state.archive;

import io.fenceq.store.LeaseRules;
import io.fenceq.store.Mutations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.function.IntToLongFunction;

/**
 * Rows that were written in one period and have similar lifetimes, as a B-tree. In a leaf, which is a {@link ColumnBlock},
 * an entry's number is its row's expiry. In an inner block, which is a {@link PrefixBlock}, an entry has the last key, the offset and the length of a child.
 */
final class Segment extends ArchiveFile {
    static final String EXTENSION = ".segment";

    /** Follows the shards in the footer. Version 1 ends before it, and has leaves that are {@link PrefixBlock}s. */
    static final int FORMAT_VERSION = 2;

    private static final int LIFETIME_CLASS_SHIFT = 56;
    private static final long MIN_CLASS_LIFETIME_MILLIS = 1 << 15;

    final Origin origin;
    final int height;
    final ByteBuffer root;
    final ScanPositions scanPositions;

    private final int formatVersion;
    private final char[] shards;
    private final long[] maxExpiryMillis;

    /**
     * The segments that the writer thread wrote, and that this one is or replaces. An ID is a lifetime class and a file
     * number. An index refers to a segment by any ID in its range, so a merge of segments changes no index.
     *
     * @param mergeCount how often the rows have been rewritten
     * @param startWallMillis when the first was written; it only affects which segments are merged
     */
    record Origin(long firstId, long lastId, int mergeCount, long startWallMillis) {
        static Origin create(int lifetimeClass, long fileNumber) {
            long id = (long) lifetimeClass << LIFETIME_CLASS_SHIFT | fileNumber;
            return new Origin(id, id, 0, System.currentTimeMillis());
        }

        int getLifetimeClass() {
            return (int) (firstId >>> LIFETIME_CLASS_SHIFT);
        }
    }

    Segment(Path path) throws IOException {
        super(path);
        ByteBuffer footer = readFooter();
        origin = new Origin(footer.getLong(), footer.getLong(), footer.getInt(), footer.getLong());
        height = footer.getInt();
        root = readBlock(footer.getLong(), footer.getInt());
        shards = new char[footer.getInt()];
        maxExpiryMillis = new long[shards.length];
        for (int i = 0; i < shards.length; i++) {
            shards[i] = footer.getChar();
            maxExpiryMillis[i] = footer.getLong();
        }
        formatVersion = footer.hasRemaining() ? footer.getInt() : 1;
        if (formatVersion > FORMAT_VERSION) {
            close();
            throw new IOException(path + " has the unknown format version " + formatVersion);
        }
        scanPositions = formatVersion == 1 ? ScanPositions.ALL : new ScanPositions(footer.getLong(), footer.getLong());
    }

    /** A leaf has the level 0. */
    RowReader openBlock(ByteBuffer block, int level) {
        return level == 0 && formatVersion > 1 ? new ColumnBlock.Reader(block) : new PrefixBlock.Reader(block);
    }

    /** Returns the binary logarithm of the lifetime, so no row stays on disk for much more than twice its lifetime. */
    static int getLifetimeClass(long lifetimeMillis) {
        return Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(MIN_CLASS_LIFETIME_MILLIS, lifetimeMillis));
    }

    @Override
    void verifyBlocks() throws IOException {
        var cursor = new SegmentCursor(this);
        for (boolean hasRow = cursor.seekKey(new byte[0]); hasRow; ) hasRow = cursor.moveToNext();
    }

    boolean isExpired(IntToLongFunction getShardTimeMillis) {
        for (int i = 0; i < shards.length; i++) {
            if (!LeaseRules.isExpired(maxExpiryMillis[i], getShardTimeMillis.applyAsLong(shards[i]))) return false;
        }
        return true;
    }

    int countShards() {
        return shards.length;
    }

    /** Returns the shards in which even a row without an expiry is absent, because they have moved to another group. */
    BitSet findDroppedShards(IntToLongFunction getShardTimeMillis) {
        var dropped = new BitSet();
        for (char shard : shards) {
            if (LeaseRules.isExpired(Mutations.NEVER_EXPIRES, getShardTimeMillis.applyAsLong(shard)))
                dropped.set(shard);
        }
        return dropped;
    }
}
