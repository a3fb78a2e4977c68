package io.fenceq.store.raft.consensus.commit;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where some records of equal length differ. The other bytes are constants, which are stored once. Packing and expanding a
 * record are word copies without a branch that depends on its content. See journal/store-throughput.md.
 *
 * <pre>
 * layout:        record length, and then until the record's end: a constant's length and bytes, a column's length (all varints)
 * packed record: the columns of up to MAX_SHORT_COLUMN_BYTES, and then the others
 * </pre>
 */
final class ColumnLayout {
    /** A word copy can read and write this many bytes after a packed or an expanded record. */
    static final int PADDING_BYTES = Long.BYTES;

    static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int MAX_SHORT_COLUMN_BYTES = 4 * Long.BYTES;

    final int recordLength;
    final int packedLength;

    /** A record with arbitrary bytes in the columns, and padding. */
    private final byte[] template;

    /** The offsets at which columns start and end, in turn. */
    private final int[] bounds;

    // Pairs of an offset and a length. A short column is cut into words.
    private final int[] words;
    private final int[] longColumns;

    /** For each of the words, the mask of its column, and the template's other bytes. */
    private final long[] masksAndConstants;

    private ColumnLayout(byte[] template, int[] bounds) {
        this.template = template;
        this.bounds = bounds;
        recordLength = template.length - PADDING_BYTES;
        IntStream.Builder wordBuilder = IntStream.builder();
        IntStream.Builder longColumnBuilder = IntStream.builder();
        int byteCount = 0;
        for (int i = 0; i < bounds.length; i += 2) {
            int length = bounds[i + 1] - bounds[i];
            byteCount += length;
            if (length > MAX_SHORT_COLUMN_BYTES || recordLength < Long.BYTES) {
                longColumnBuilder.add(bounds[i]).add(length);
                continue;
            }
            for (int offset = bounds[i]; offset < bounds[i + 1]; offset += Long.BYTES)
                wordBuilder.add(offset).add(Math.min(Long.BYTES, bounds[i + 1] - offset));
        }
        packedLength = byteCount;
        words = wordBuilder.build().toArray();
        longColumns = longColumnBuilder.build().toArray();
        masksAndConstants = new long[words.length];
        for (int i = 0; i < words.length; i += 2) {
            masksAndConstants[i] = -1L >>> (Long.SIZE - Byte.SIZE * words[i + 1]);
            masksAndConstants[i + 1] = (long) WORD.get(template, words[i]) & ~masksAndConstants[i];
        }
    }

    /** {@code record} has padding. {@code differences} is 0 at the offsets at which all records equal it, and is null for a single record. */
    static ColumnLayout create(byte[] record, byte @Nullable [] differences) {
        IntStream.Builder bounds = IntStream.builder();
        int length = record.length - PADDING_BYTES;
        for (int offset = 0; offset < length; ) {
            while (differences != null && offset < length && differences[offset] == 0) offset++;
            bounds.add(offset);
            while (offset < length && (differences == null || differences[offset] != 0)) offset++;
            bounds.add(offset);
        }
        return new ColumnLayout(record, bounds.build().toArray());
    }

    static ColumnLayout readFrom(CodedInputStream input) throws IOException {
        int length = input.readUInt32();
        byte[] template = new byte[length + PADDING_BYTES];
        IntStream.Builder bounds = IntStream.builder();
        for (int offset = 0; offset < length; ) {
            byte[] constant = input.readByteArray();
            System.arraycopy(constant, 0, template, offset, constant.length);
            bounds.add(offset += constant.length);
            bounds.add(offset += input.readUInt32());
        }
        return new ColumnLayout(template, bounds.build().toArray());
    }

    void writeTo(CodedOutputStream output) throws IOException {
        output.writeUInt32NoTag(recordLength);
        for (int i = 0; i < bounds.length; i += 2) {
            output.writeByteArrayNoTag(Arrays.copyOfRange(template, i == 0 ? 0 : bounds[i - 1], bounds[i]));
            output.writeUInt32NoTag(bounds[i + 1] - bounds[i]);
        }
    }

    /** Reads no byte after the record. */
    void packRecord(byte[] source, int recordOffset, byte[] target, int packedOffset) {
        int offset = packedOffset;
        int[] pairs = words;
        for (int i = 0; i < pairs.length; i += 2) {
            int wordOffset = Math.min(pairs[i], recordLength - Long.BYTES);
            long word = (long) WORD.get(source, recordOffset + wordOffset);
            WORD.set(target, offset, word >>> (Byte.SIZE * (pairs[i] - wordOffset)));
            offset += pairs[i + 1];
        }
        for (int i = 0; i < longColumns.length; i += 2) {
            System.arraycopy(source, recordOffset + longColumns[i], target, offset, longColumns[i + 1]);
            offset += longColumns[i + 1];
        }
    }

    void expandRecord(byte[] source, int packedOffset, byte[] target, int recordOffset) {
        System.arraycopy(template, 0, target, recordOffset, recordLength);
        int offset = packedOffset;
        int[] pairs = words;
        long[] masks = masksAndConstants;
        for (int i = 0; i < pairs.length; i += 2) {
            // The rest of the word may overwrite the start of a later column, which follows.
            WORD.set(target, recordOffset + pairs[i], ((long) WORD.get(source, offset) & masks[i]) | masks[i + 1]);
            offset += pairs[i + 1];
        }
        for (int i = 0; i < longColumns.length; i += 2) {
            System.arraycopy(source, offset, target, recordOffset + longColumns[i], longColumns[i + 1]);
            offset += longColumns[i + 1];
        }
    }
}
