package io.fenceq.core.format;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fenceq.protocol.wire.FieldWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The 128 bits that follow the table byte in the key of a task's or an ordering key's row. */
public record RowDigest(long high, long low) {
    public static final int ROW_KEY_BYTES = 1 + 2 * Long.BYTES;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** {@code offset} is that of the table byte. */
    public static RowDigest fromRowKey(byte[] bytes, int offset) {
        return new RowDigest((long) LONG.get(bytes, offset + 1), (long) LONG.get(bytes, offset + 1 + Long.BYTES));
    }

    public static RowDigest fromRowKey(ByteString rowKey) {
        checkArgument(rowKey.size() == ROW_KEY_BYTES, "the key of a digest has %s bytes", rowKey.size());
        return fromRowKey(rowKey.toByteArray(), 0);
    }

    public byte[] toKeyBytes(byte table) {
        byte[] key = new byte[ROW_KEY_BYTES];
        key[0] = table;
        LONG.set(key, 1, high);
        LONG.set(key, 1 + Long.BYTES, low);
        return key;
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
}
