package io.fenceq.store.raft.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Compares keys that are ranges of arrays. */
final class Keys {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private Keys() {}

    /** Reads only the keys' cache lines, and is faster for short keys than the vector loads of {@link Arrays#equals}. */
    static boolean areEqual(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        if (length < Long.BYTES)
            return Arrays.equals(left, leftOffset, leftOffset + length, right, rightOffset, rightOffset + length);
        int last = length - Long.BYTES;
        long difference = (long) WORD.get(left, leftOffset + last) ^ (long) WORD.get(right, rightOffset + last);
        for (int i = 0; i < last; i += Long.BYTES)
            difference |= (long) WORD.get(left, leftOffset + i) ^ (long) WORD.get(right, rightOffset + i);
        return difference == 0;
    }
}
