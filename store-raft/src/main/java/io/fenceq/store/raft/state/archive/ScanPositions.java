package io.fenceq.store.raft.state.archive;

import io.fenceq.store.ArchivedKeys;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The range of the positions of a segment's keys in {@link ArchivedKeys#SCANNED_TABLE}. A position is the 8 bytes after the
 * scan prefix, padded with zeros, as an unsigned number. In a history it begins with a time, so a page needs few segments.
 */
record ScanPositions(long min, long max) {
    static final ScanPositions ALL = new ScanPositions(0, -1);
    static final ScanPositions NONE = new ScanPositions(-1, 0);

    /** Returns the range that also includes a stored key. */
    ScanPositions includeKey(byte[] key, int keyOffset, int keyLength) {
        long position = readPosition(key, keyOffset, keyLength);
        boolean isLower = Long.compareUnsigned(position, min) < 0;
        boolean isHigher = Long.compareUnsigned(position, max) > 0;
        return isLower || isHigher ? new ScanPositions(isLower ? position : min, isHigher ? position : max) : this;
    }

    /** Returns false if no key in the range is between the two stored keys, which have the same scan prefix. */
    boolean mayOverlap(byte[] fromKey, byte[] toKey) {
        return Long.compareUnsigned(max, readPosition(fromKey, 0, fromKey.length)) >= 0
                && Long.compareUnsigned(min, readPosition(toKey, 0, toKey.length)) <= 0;
    }

    /** Returns the lowest key in the range that has the scan prefix of {@code key}. */
    byte[] createLowerBound(byte[] key) {
        ByteBuffer bound = ByteBuffer.allocate(Archive.SCAN_PREFIX_BYTES + Long.BYTES);
        bound.put(key, 0, Archive.SCAN_PREFIX_BYTES).putLong(min);
        return Arrays.copyOf(bound.array(), bound.capacity() - Long.numberOfTrailingZeros(min) / Byte.SIZE);
    }

    private static long readPosition(byte[] key, int keyOffset, int keyLength) {
        return RowReader.readPaddedWord(
                key, keyOffset + Archive.SCAN_PREFIX_BYTES, keyLength - Archive.SCAN_PREFIX_BYTES);
    }
}
