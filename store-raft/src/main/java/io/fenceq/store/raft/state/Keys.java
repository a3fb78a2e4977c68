package io.fenceq.store.raft.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Compares and reads keys that are ranges of arrays. */
final class Keys {
    private static final VarHandle BIG_ENDIAN_INT =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private Keys() {}

    /** Reads only the keys' cache lines, and is faster for short keys than the vector loads of {@link Arrays#equals}. */
    static boolean areEqual(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        if (length < 2 * Long.BYTES || length > 4 * Long.BYTES)
            return Arrays.equals(left, leftOffset, leftOffset + length, right, rightOffset, rightOffset + length);
        // The first and the last 16 bytes cover the key.
        int tail = length - 2 * Long.BYTES;
        return (compareTwoWords(left, leftOffset, right, rightOffset)
                        | compareTwoWords(left, leftOffset + tail, right, rightOffset + tail))
                == 0;
    }

    private static long compareTwoWords(byte[] left, int leftOffset, byte[] right, int rightOffset) {
        return ((long) WORD.get(left, leftOffset) ^ (long) WORD.get(right, rightOffset))
                | ((long) WORD.get(left, leftOffset + Long.BYTES) ^ (long) WORD.get(right, rightOffset + Long.BYTES));
    }

    /** Returns the first four of {@code length} bytes as a big-endian number, padded with zeros. */
    static int readPaddedInt(byte[] bytes, int offset, int length) {
        if (length >= Integer.BYTES) return (int) BIG_ENDIAN_INT.get(bytes, offset);
        int value = 0;
        for (int i = 0; i < Integer.BYTES; i++)
            value = value << 8 | (i < length ? Byte.toUnsignedInt(bytes[offset + i]) : 0);
        return value;
    }
}
