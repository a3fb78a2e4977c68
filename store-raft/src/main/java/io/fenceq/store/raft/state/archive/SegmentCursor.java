package io.fenceq.store.raft.state.archive;

import com.google.common.collect.ComparisonChain;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads the rows of a {@link Segment} from a key on. */
final class SegmentCursor {
    static final byte[] NO_BOUND = {};

    final Segment segment;

    /** No row that the cursor will return has a lower key. */
    final byte[] lowerBound;

    /** The path to the current row, the leaf first. */
    private final RowReader[] readers;

    private final BlockReader leafReader;

    SegmentCursor(Segment segment) {
        this(segment, segment, NO_BOUND);
    }

    SegmentCursor(Segment segment, BlockReader leafReader, byte[] lowerBound) {
        this.lowerBound = lowerBound;
        this.segment = segment;
        this.leafReader = leafReader;
        readers = new RowReader[segment.height];
    }

    /**
     * Orders rows by key, and then the current version first. That is the one that expires last, so no expiry exposes
     * another version. Among equal expiries, a later version had less time left, or else has the higher file number.
     */
    static int compareRows(SegmentCursor left, SegmentCursor right) {
        int order =
                left.getRow().compareKey(right.getRow().keyBytes, right.getRow().keyOffset, right.getRow().keyLength);
        if (order != 0) return order;
        return ComparisonChain.start()
                .compare(right.getRow().number, left.getRow().number)
                .compare(left.segment.origin.getLifetimeClass(), right.segment.origin.getLifetimeClass())
                .compare(right.segment.origin.firstId(), left.segment.origin.firstId())
                .result();
    }

    RowReader getRow() {
        return readers[0];
    }

    /** Call it once, first. Returns false if every key is below {@code fromKey}. */
    boolean seekKey(byte[] fromKey) throws IOException {
        readers[segment.height - 1] = segment.openBlock(segment.root, segment.height - 1);
        for (int level = readers.length - 1; level >= 0; level--) {
            do {
                if (!readers[level].readNext()) return false;
            } while (readers[level].compareKey(fromKey, 0, fromKey.length) < 0);
            if (level > 0) readChild(level);
        }
        return true;
    }

    boolean moveToNext() throws IOException {
        return advanceLevel(0);
    }

    private boolean advanceLevel(int level) throws IOException {
        if (readers[level].readNext()) return true;
        if (level + 1 == readers.length || !advanceLevel(level + 1)) return false;
        readChild(level + 1);
        return readers[level].readNext();
    }

    private void readChild(int level) throws IOException {
        RowReader parent = readers[level];
        int length = ByteBuffer.wrap(parent.valueBytes).getInt(parent.valueOffset);
        // An inner block follows its children in the file, so reading it would disturb a read-ahead.
        BlockReader reader = level == 1 ? leafReader : segment;
        readers[level - 1] = segment.openBlock(reader.readBlock(parent.number, length), level - 1);
    }
}
