package io.fenceq.store.raft.state.archive;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.fenceq.store.Mutations;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The encoding of a block of sorted entries, each with a key, a number and a value. An entry is four varints (the length
 * of the prefix that its key shares with the previous one, the lengths of the remaining key and of the value, and the
 * zigzag difference from the previous number), the remaining key, and the value.
 */
final class RowBlock {
    static final int MAX_KEY_BYTES = Archive.SHARD_BYTES + Mutations.MAX_KEY_BYTES;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int FULL_BYTES = 8 << 10;
    private static final int MAX_HEADER_BYTES = 20;

    private RowBlock() {}

    static final class Builder {
        final byte[] lastKey = new byte[MAX_KEY_BYTES];
        int lastKeyLength;
        ByteBuffer output = ByteBuffer.allocate(2 * FULL_BYTES);
        private long lastNumber;

        void addEntry(byte[] key, int keyLength, long number, byte[] value, int valueOffset, int valueLength) {
            int maxBytes = MAX_HEADER_BYTES + keyLength + valueLength;
            if (maxBytes > output.remaining())
                output = ByteBuffer.allocate(output.position() + maxBytes).put(output.flip());
            int sharedLength = Arrays.mismatch(lastKey, 0, lastKeyLength, key, 0, keyLength);
            checkState(
                    sharedLength >= 0
                            && sharedLength < keyLength
                            && (sharedLength == lastKeyLength
                                    || Byte.compareUnsigned(lastKey[sharedLength], key[sharedLength]) < 0),
                    "the keys of a block must increase");
            putVarint(sharedLength);
            putVarint((long) keyLength - sharedLength);
            putVarint(valueLength);
            putVarint(CodedOutputStream.encodeZigZag64(number - lastNumber));
            output.put(key, sharedLength, keyLength - sharedLength).put(value, valueOffset, valueLength);
            System.arraycopy(key, 0, lastKey, 0, keyLength);
            lastKeyLength = keyLength;
            lastNumber = number;
        }

        boolean isFull() {
            return output.position() >= FULL_BYTES;
        }

        void clear() {
            output.clear();
            lastKeyLength = 0;
            lastNumber = 0;
        }

        private void putVarint(long value) {
            long remaining = value;
            for (; remaining >>> 7 != 0; remaining >>>= 7) output.put((byte) (remaining | 0x80));
            output.put((byte) remaining);
        }
    }

    /** Its fields describe the current entry. */
    static final class Reader {
        final byte[] bytes;
        final byte[] key = new byte[MAX_KEY_BYTES];
        int keyLength;
        long number;
        int valueOffset;
        int valueLength;
        private final CodedInputStream input;

        @SuppressWarnings("ByteBufferBackingArray") // A block starts at index 0 of its array.
        Reader(ByteBuffer block) {
            bytes = block.array();
            input = CodedInputStream.newInstance(bytes, 0, block.limit());
        }

        boolean readNext() throws IOException {
            if (input.isAtEnd()) return false;
            int sharedLength = input.readRawVarint32();
            int suffixLength = input.readRawVarint32();
            valueLength = input.readRawVarint32();
            number += input.readSInt64();
            System.arraycopy(bytes, input.getTotalBytesRead(), key, sharedLength, suffixLength);
            keyLength = sharedLength + suffixLength;
            valueOffset = input.getTotalBytesRead() + suffixLength;
            input.skipRawBytes(suffixLength + valueLength);
            return true;
        }

        /** Returns the first 63 bits of the key, padded with zeros. A lower result implies a lower key. */
        long getKeyPrefix() {
            long word = (long) WORD.get(key, 0);
            return (keyLength >= Long.BYTES ? word : word & ~(-1L >>> (Byte.SIZE * keyLength))) >>> 1;
        }

        int compareKey(byte[] other, int otherLength) {
            return Arrays.compareUnsigned(key, 0, keyLength, other, 0, otherLength);
        }
    }
}
