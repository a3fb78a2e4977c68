package io.fenceq.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Validates and iterates encoded {@link Mutations} without copying. Offsets refer to the array given to it. */
public final class MutationReader {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final byte[] encoded;
    private final int endOffset;
    private int position;
    private byte kind;
    private int keyOffset;
    private int keyLength;
    private int valueOffset;
    private int valueLength;
    private long expiresAtMillis;

    public MutationReader(byte[] encoded, int offset, int length) {
        this.encoded = encoded;
        this.position = offset;
        this.endOffset = offset + length;
    }

    /** Returns whether the valid mutation that starts at {@code offset} is a delete. */
    public static boolean isDeleteAt(byte[] encoded, int offset) {
        return encoded[offset] == Mutations.DELETE;
    }

    /** Returns the key offset of the valid mutation that starts at {@code offset}. */
    public static int getKeyOffsetAt(int offset) {
        return offset + 2;
    }

    /** Returns the key length of the valid mutation that starts at {@code offset}. */
    public static int getKeyLengthAt(byte[] encoded, int offset) {
        return Byte.toUnsignedInt(encoded[offset + 1]);
    }

    /** Returns the length of the encoding of the valid mutation that starts at {@code offset}. */
    public static int getLengthAt(byte[] encoded, int offset) {
        int lengthOffset = getKeyOffsetAt(offset) + getKeyLengthAt(encoded, offset);
        if (isDeleteAt(encoded, offset)) return lengthOffset - offset;
        int expiryBytes = encoded[offset] == Mutations.EXPIRING_PUT ? Long.BYTES : 0;
        return lengthOffset - offset + Integer.BYTES + (int) INT.get(encoded, lengthOffset) + expiryBytes;
    }

    /** Returns the expiry of the valid mutation that starts at {@code offset}, as {@link #getExpiresAtMillis} does. */
    public static long getExpiryAt(byte[] encoded, int offset) {
        if (encoded[offset] != Mutations.EXPIRING_PUT) return Mutations.NEVER_EXPIRES;
        int lengthOffset = getKeyOffsetAt(offset) + getKeyLengthAt(encoded, offset);
        return (long) LONG.get(encoded, lengthOffset + Integer.BYTES + (int) INT.get(encoded, lengthOffset));
    }

    /** Moves to the next mutation, or returns false at the end. Throws {@link IllegalArgumentException} if malformed. */
    public boolean readNext() {
        if (position == endOffset) return false;
        kind = encoded[skipBytes(1)];
        keyLength = Byte.toUnsignedInt(encoded[skipBytes(1)]);
        if (keyLength == 0 || kind < Mutations.DELETE || kind > Mutations.EXPIRING_PUT) {
            throw new IllegalArgumentException("malformed mutation: kind=" + kind + ", keyLength=" + keyLength);
        }
        keyOffset = skipBytes(keyLength);
        valueLength = isDelete() ? 0 : (int) INT.get(encoded, skipBytes(Integer.BYTES));
        valueOffset = skipBytes(valueLength);
        expiresAtMillis = kind == Mutations.EXPIRING_PUT
                ? (long) LONG.get(encoded, skipBytes(Long.BYTES))
                : Mutations.NEVER_EXPIRES;
        return true;
    }

    /** Returns the offset of the mutation that {@link #readNext} reads next. */
    public int getPosition() {
        return position;
    }

    public boolean isDelete() {
        return kind == Mutations.DELETE;
    }

    public int getKeyOffset() {
        return keyOffset;
    }

    public int getKeyLength() {
        return keyLength;
    }

    public int getValueOffset() {
        return valueOffset;
    }

    public int getValueLength() {
        return valueLength;
    }

    public long getExpiresAtMillis() {
        return expiresAtMillis;
    }

    /** Returns the offset of the skipped bytes. */
    private int skipBytes(int length) {
        if (length < 0 || length > endOffset - position) {
            throw new IllegalArgumentException(
                    "truncated mutation: length=" + length + ", remaining=" + (endOffset - position));
        }
        position += length;
        return position - length;
    }
}
