package io.fenceq.core.format;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fenceq.protocol.wire.FieldWriter;
import org.jspecify.annotations.Nullable;

/** The 128 bits that follow the table byte in the key of a task's or an ordering key's row. */
public record RowDigest(long high, long low) {
    public static final int ROW_KEY_BYTES = 1 + 2 * Long.BYTES;

    /** {@code offset} is that of the table byte. */
    public static RowDigest fromRowKey(byte[] bytes, int offset) {
        return new RowDigest(BigEndian.getLong(bytes, offset + 1), BigEndian.getLong(bytes, offset + 1 + Long.BYTES));
    }

    public static RowDigest fromRowKey(ByteString rowKey) {
        checkArgument(rowKey.size() == ROW_KEY_BYTES, "the key of a digest has %s bytes", rowKey.size());
        return fromRowKey(rowKey.toByteArray(), 0);
    }

    public byte[] toKeyBytes(byte table) {
        return RowKeys.forPair(table, high, low);
    }

    /** Writes the row's key at {@code offset}. */
    public void putRowKey(byte[] bytes, int offset, byte table) {
        bytes[offset] = table;
        BigEndian.putLong(bytes, offset + 1, high);
        BigEndian.putLong(bytes, offset + 1 + Long.BYTES, low);
    }

    public ByteString toRowKey(byte table) {
        return UnsafeByteOperations.unsafeWrap(toKeyBytes(table));
    }

    /** Writes the row's key as a bytes field. */
    public void writeRowKey(FieldWriter output, int fieldNumber, byte table) {
        output.writeLength(fieldNumber, ROW_KEY_BYTES);
        output.writeRawByte(table);
        output.writeBigEndianLong(high);
        output.writeBigEndianLong(low);
    }

    /** The generated method goes through method handles, which the compiler does not always inline. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RowDigest digest && low == digest.low && high == digest.high;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(low);
    }
}
