package io.fenceq.store.raft.state.archive;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The encoding of an inner block of a {@link Segment}, and of a leaf in its format 1. Its sorted entries each have a key, a number and a value. An entry is four varints (the length
 * of the prefix that its key shares with the previous one, the lengths of the remaining key and of the value, and the
 * zigzag difference from the previous number), the remaining key, and the value.
 */
final class PrefixBlock {
    private static final int FULL_BYTES = 8 << 10;

    private PrefixBlock() {}

    static final class Builder {
        final ByteBuffer output = ByteBuffer.allocate(2 * FULL_BYTES);
        byte[] lastKey = {};
        private long lastNumber;

        /** {@code key} exceeds the previous one, and {@code value} is short. */
        void addEntry(byte[] key, long number, byte[] value) {
            int sharedLength = Arrays.mismatch(lastKey, key);
            putVarint(sharedLength);
            putVarint((long) key.length - sharedLength);
            putVarint(value.length);
            putVarint(CodedOutputStream.encodeZigZag64(number - lastNumber));
            output.put(key, sharedLength, key.length - sharedLength).put(value);
            lastKey = key;
            lastNumber = number;
        }

        boolean isFull() {
            return output.position() >= FULL_BYTES;
        }

        void clear() {
            output.clear();
            lastKey = new byte[0];
            lastNumber = 0;
        }

        private void putVarint(long value) {
            long remaining = value;
            for (; remaining >>> 7 != 0; remaining >>>= 7) output.put((byte) (remaining | 0x80));
            output.put((byte) remaining);
        }
    }

    static final class Reader extends RowReader {
        private final CodedInputStream input;

        @SuppressWarnings("ByteBufferBackingArray") // A block starts at index 0 of its array.
        Reader(ByteBuffer block) {
            super(new byte[MAX_KEY_BYTES], block.array());
            input = CodedInputStream.newInstance(valueBytes, 0, block.limit());
        }

        @Override
        boolean readNext() throws IOException {
            if (input.isAtEnd()) return false;
            int sharedLength = input.readRawVarint32();
            int suffixLength = input.readRawVarint32();
            valueLength = input.readRawVarint32();
            number += input.readSInt64();
            System.arraycopy(valueBytes, input.getTotalBytesRead(), keyBytes, sharedLength, suffixLength);
            keyLength = sharedLength + suffixLength;
            valueOffset = input.getTotalBytesRead() + suffixLength;
            input.skipRawBytes(suffixLength + valueLength);
            return true;
        }
    }
}
