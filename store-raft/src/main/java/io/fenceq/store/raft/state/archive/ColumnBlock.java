package io.fenceq.store.raft.state.archive;

import static com.google.common.base.Preconditions.checkState;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The encoding of a leaf of sorted rows. Most bytes of a row equal those of its neighbors: tags, the high bytes of times and
 * IDs, and the prefixes of names. It stores these once, and copies the others by words. See journal/archive-cost.md.
 *
 * <p>A record is a row's key, expiry and value. The records with the same key length and value length form a group. A group is
 * cut into constants, in which all of its records are equal, and columns, which are up to 8 bytes wide.
 *
 * <pre>
 * block:    row count (2), group count (2), size of the expanded records (4), each row's group (1), groups, 8 zero bytes
 * group:    row count (2), key length (2), record length (4), then constants and columns in turn, up to the record's end
 * constant: length (1), bytes
 * column:   width (1), that many bytes of each record
 * </pre>
 */
final class ColumnBlock {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final VarHandle EXPIRY = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int MAX_ROW_COUNT = 1 << Byte.SIZE;
    private static final int MAX_CONSTANT_BYTES = 0xff;
    private static final int FULL_RECORD_BYTES = 16 << 10;
    private static final int EXPANDED_SIZE_OFFSET = 4;
    private static final int HEADER_BYTES = 8;

    /** A copy of fewer bytes reads and writes a whole word, so a block and each expanded record end with this much padding. */
    private static final int PADDING_BYTES = Long.BYTES;

    private ColumnBlock() {}

    static final class Builder {
        private final byte[] rowGroups = new byte[MAX_ROW_COUNT];
        /** The first {@link #groupCount} belong to the current block. */
        private final List<Group> groups = new ArrayList<>();
        /** Indexed by a hash of the lengths. A collision only starts a second group with the same lengths. */
        private final byte[] recentGroups = new byte[MAX_ROW_COUNT];

        private byte[] records = new byte[2 * FULL_RECORD_BYTES];
        private ByteBuffer output = ByteBuffer.allocate(0);
        private int recordBytes;
        private int rowCount;
        private int groupCount;
        private int lastKeyOffset;
        private int lastKeyLength;

        void addRow(
                byte[] key,
                int keyOffset,
                int keyLength,
                long expiresAtMillis,
                byte[] value,
                int valueOffset,
                int valueLength) {
            int lastKeyEnd = lastKeyOffset + lastKeyLength;
            checkState(
                    Arrays.compareUnsigned(records, lastKeyOffset, lastKeyEnd, key, keyOffset, keyOffset + keyLength)
                            < 0,
                    "the keys of a segment must increase");
            int offset = recordBytes;
            int recordLength = keyLength + Long.BYTES + valueLength;
            recordBytes += recordLength;
            if (recordBytes + PADDING_BYTES > records.length)
                records = Arrays.copyOf(records, recordBytes + PADDING_BYTES);
            System.arraycopy(key, keyOffset, records, offset, keyLength);
            EXPIRY.set(records, offset + keyLength, expiresAtMillis);
            System.arraycopy(value, valueOffset, records, offset + keyLength + Long.BYTES, valueLength);
            lastKeyOffset = offset;
            lastKeyLength = keyLength;

            int groupIndex = findGroup(keyLength, recordLength);
            rowGroups[rowCount++] = (byte) groupIndex;
            Group group = groups.get(groupIndex);
            group.recordOffsets[group.rowCount++] = offset;
        }

        boolean isFull() {
            return rowCount == MAX_ROW_COUNT || recordBytes >= FULL_RECORD_BYTES;
        }

        byte[] getLastKey() {
            return Arrays.copyOfRange(records, lastKeyOffset, lastKeyOffset + lastKeyLength);
        }

        /** Returns the block before the buffer's position, which is valid until the next call, and starts an empty block. */
        ByteBuffer finishBlock() {
            // A column of one byte has two bytes of lengths, at least two rows, and a constant's byte beside it.
            int maxBytes = HEADER_BYTES + rowCount * (1 + HEADER_BYTES) + 2 * recordBytes + PADDING_BYTES;
            if (maxBytes > output.capacity()) output = ByteBuffer.allocate(maxBytes + FULL_RECORD_BYTES);
            output.clear()
                    .putChar((char) rowCount)
                    .putChar((char) groupCount)
                    .putInt(recordBytes + rowCount * PADDING_BYTES)
                    .put(rowGroups, 0, rowCount);
            for (Group group : groups.subList(0, groupCount)) group.writeRecords(records, output);
            recordBytes = 0;
            rowCount = 0;
            groupCount = 0;
            return output.put(new byte[PADDING_BYTES]);
        }

        private int findGroup(int keyLength, int recordLength) {
            int hash = (31 * keyLength + recordLength) & (recentGroups.length - 1);
            int index = Byte.toUnsignedInt(recentGroups[hash]);
            if (index < groupCount
                    && groups.get(index).keyLength == keyLength
                    && groups.get(index).recordLength == recordLength) return index;
            if (groupCount == groups.size()) groups.add(new Group());
            Group group = groups.get(groupCount);
            group.keyLength = keyLength;
            group.recordLength = recordLength;
            group.rowCount = 0;
            recentGroups[hash] = (byte) groupCount;
            return groupCount++;
        }
    }

    private static final class Group {
        final int[] recordOffsets = new int[MAX_ROW_COUNT];
        int rowCount;
        int keyLength;
        int recordLength;

        @SuppressWarnings("ByteBufferBackingArray") // A block starts at index 0 of its array.
        void writeRecords(byte[] records, ByteBuffer output) {
            output.putChar((char) rowCount).putChar((char) keyLength).putInt(recordLength);
            byte[] differences = findDifferences(records);
            for (int start = 0; start < recordLength; ) {
                int length = measureRun(differences, start, MAX_CONSTANT_BYTES, /* isConstant= */ true);
                output.put((byte) length).put(records, recordOffsets[0] + start, length);
                start += length;
                int width = measureRun(differences, start, Long.BYTES, /* isConstant= */ false);
                output.put((byte) width);
                if (width > 0) writeColumn(records, start, width, output.array(), output.position());
                output.position(output.position() + rowCount * width);
                start += width;
            }
        }

        /** Returns a record whose bytes are 0 where all records are equal. */
        private byte[] findDifferences(byte[] records) {
            byte[] differences = new byte[recordLength + PADDING_BYTES];
            for (int start = 0; start < recordLength; start += Long.BYTES) {
                long first = (long) WORD.get(records, recordOffsets[0] + start);
                long difference = 0;
                for (int row = 1; row < rowCount; row++)
                    difference |= first ^ (long) WORD.get(records, recordOffsets[row] + start);
                WORD.set(differences, start, difference);
            }
            return differences;
        }

        private int measureRun(byte[] differences, int start, int maxLength, boolean isConstant) {
            int limit = Math.min(maxLength, recordLength - start);
            int length = 0;
            while (length < limit && (differences[start + length] == 0) == isConstant) length++;
            return length;
        }

        private void writeColumn(byte[] records, int start, int width, byte[] target, int targetOffset) {
            for (int row = 0; row < rowCount; row++)
                WORD.set(target, targetOffset + row * width, (long) WORD.get(records, recordOffsets[row] + start));
        }
    }

    /** Expands all records at once, one group after the other. */
    static final class Reader extends RowReader {
        private final byte[] block;
        private final int rowCount;

        // Indexed by group.
        private final int[] nextOffsets;
        private final int[] keyLengths;
        private final int[] recordLengths;

        private int nextRow;

        Reader(ByteBuffer block) {
            this(block.duplicate(), new byte[block.getInt(EXPANDED_SIZE_OFFSET)]);
        }

        @SuppressWarnings("ByteBufferBackingArray") // A block starts at index 0 of its array.
        private Reader(ByteBuffer input, byte[] records) {
            super(records, records);
            block = input.array();
            rowCount = input.getChar();
            int groupCount = input.getChar();
            nextOffsets = new int[groupCount];
            keyLengths = new int[groupCount];
            recordLengths = new int[groupCount];
            input.position(HEADER_BYTES + rowCount);
            for (int group = 0, offset = 0; group < groupCount; group++) {
                int groupRowCount = input.getChar();
                keyLengths[group] = input.getChar();
                recordLengths[group] = input.getInt();
                nextOffsets[group] = offset;
                input.position(expandGroup(input.position(), offset, groupRowCount, recordLengths[group]));
                offset += groupRowCount * (recordLengths[group] + PADDING_BYTES);
            }
        }

        @Override
        boolean readNext() {
            if (nextRow == rowCount) return false;
            int group = Byte.toUnsignedInt(block[HEADER_BYTES + nextRow++]);
            keyOffset = nextOffsets[group];
            keyLength = keyLengths[group];
            number = (long) EXPIRY.get(keyBytes, keyOffset + keyLength);
            valueOffset = keyOffset + keyLength + Long.BYTES;
            valueLength = recordLengths[group] - keyLength - Long.BYTES;
            nextOffsets[group] += recordLengths[group] + PADDING_BYTES;
            return true;
        }

        /** Returns the offset in {@link #block} after the group. */
        private int expandGroup(int sourceOffset, int targetOffset, int groupRowCount, int recordLength) {
            int stride = recordLength + PADDING_BYTES;
            int source = sourceOffset;
            for (int target = targetOffset; target < targetOffset + recordLength; ) {
                int length = Byte.toUnsignedInt(block[source++]);
                for (int i = 0; i < length; i += Long.BYTES)
                    copyWords(source + i, 0, target + i, stride, groupRowCount);
                source += length;
                target += length;
                int width = block[source++];
                if (width > 0) copyWords(source, width, target, stride, groupRowCount);
                source += groupRowCount * width;
                target += width;
            }
            return source;
        }

        private void copyWords(int source, int sourceStride, int target, int targetStride, int count) {
            for (int i = 0; i < count; i++)
                WORD.set(keyBytes, target + i * targetStride, (long) WORD.get(block, source + i * sourceStride));
        }
    }
}
