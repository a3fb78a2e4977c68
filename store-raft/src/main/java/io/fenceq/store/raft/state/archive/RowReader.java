package io.fenceq.store.raft.state.archive;

import io.fenceq.store.Mutations;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Iterates the entries of one block of a {@link Segment} in key order. Its fields describe the current entry. */
abstract class RowReader {
    static final int MAX_KEY_BYTES = Archive.SHARD_BYTES + Mutations.MAX_KEY_BYTES;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    final byte[] keyBytes;
    final byte[] valueBytes;
    int keyOffset;
    int keyLength;
    long number;
    int valueOffset;
    int valueLength;

    RowReader(byte[] keyBytes, byte[] valueBytes) {
        this.keyBytes = keyBytes;
        this.valueBytes = valueBytes;
    }

    /** Returns up to 8 of the {@code length} bytes at {@code offset} as a big-endian number, padded with zeros. */
    static long readPaddedWord(byte[] bytes, int offset, int length) {
        if (length >= Long.BYTES) return (long) WORD.get(bytes, offset);
        long word = 0;
        for (int i = 0; i < Long.BYTES; i++)
            word = word << Byte.SIZE | (i < length ? Byte.toUnsignedInt(bytes[offset + i]) : 0);
        return word;
    }

    /** Returns false after the last entry. */
    abstract boolean readNext() throws IOException;

    /** Returns the first 63 bits of the key, padded with zeros. A lower result implies a lower key. */
    final long getKeyPrefix() {
        return readPaddedWord(keyBytes, keyOffset, keyLength) >>> 1;
    }

    final int compareKey(byte[] other, int otherOffset, int otherLength) {
        return Arrays.compareUnsigned(
                keyBytes, keyOffset, keyOffset + keyLength, other, otherOffset, otherOffset + otherLength);
    }
}
