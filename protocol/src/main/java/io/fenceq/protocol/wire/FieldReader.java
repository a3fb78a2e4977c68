package io.fenceq.protocol.wire;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A cursor over the fields of one Protobuf message. Unlike a generated parser, it creates no object for a field. Every
 * method throws {@link IllegalArgumentException} if the encoding is malformed, or a field has another wire type.
 */
public final class FieldReader {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] bytes;
    private int position;
    private int endOffset;
    private int fieldOffset;
    private int tag;

    public FieldReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        position = offset;
        endOffset = offset + length;
    }

    public byte[] getArray() {
        return bytes;
    }

    public int getPosition() {
        return position;
    }

    /** Returns the offset of the tag that {@link #readFieldNumber} has read last. */
    public int getFieldOffset() {
        return fieldOffset;
    }

    public int getRemainingBytes() {
        return endOffset - position;
    }

    public boolean hasRemaining() {
        return position < endOffset;
    }

    /** Reads a tag. The caller then reads or skips its value. */
    public int readFieldNumber() {
        fieldOffset = position;
        tag = (int) readRawVarint();
        return WireFormat.getTagFieldNumber(tag);
    }

    public boolean isLengthDelimited() {
        return WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
    }

    public long readVarint() {
        checkWireType(WireFormat.WIRETYPE_VARINT);
        return readRawVarint();
    }

    public int readFixed32() {
        checkWireType(WireFormat.WIRETYPE_FIXED32);
        return readRawFixed32();
    }

    public long readFixed64() {
        checkWireType(WireFormat.WIRETYPE_FIXED64);
        return (long) LONG.get(bytes, skipBytes(Long.BYTES));
    }

    /** Returns the length of a string, bytes or message field, whose content begins at {@link #getPosition}. */
    public int readLength() {
        checkWireType(WireFormat.WIRETYPE_LENGTH_DELIMITED);
        return readRawLength();
    }

    /** Returns a copy of a string or bytes field. */
    public byte[] readBytes() {
        int length = readLength();
        return Arrays.copyOfRange(bytes, skipBytes(length), position);
    }

    /** Limits the cursor to the message or packed field of the current tag. Pass the result to {@link #exitMessage}. */
    public int enterMessage() {
        checkWireType(WireFormat.WIRETYPE_LENGTH_DELIMITED);
        return enterDelimitedMessage();
    }

    /** Like {@link #enterMessage}, for a length-delimited message without a tag. */
    public int enterDelimitedMessage() {
        int length = readRawLength();
        int outerEndOffset = endOffset;
        endOffset = position + length;
        return outerEndOffset;
    }

    /** Continues after the entered message, whether or not all of its fields were read. */
    public void exitMessage(int outerEndOffset) {
        position = endOffset;
        endOffset = outerEndOffset;
    }

    /** Parses the current message from {@code offset} to its end, without moving the cursor. */
    public <M> M parseFrom(int offset, Parser<M> parser) {
        try {
            return parser.parseFrom(bytes, offset, endOffset - offset);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    public void skipValue() {
        switch (WireFormat.getTagWireType(tag)) {
            case WireFormat.WIRETYPE_VARINT -> readRawVarint();
            case WireFormat.WIRETYPE_FIXED32 -> skipBytes(Integer.BYTES);
            case WireFormat.WIRETYPE_FIXED64 -> skipBytes(Long.BYTES);
            default -> skipBytes(readLength());
        }
    }

    /** Returns the offset of the skipped bytes. */
    public int skipBytes(int length) {
        if (length > endOffset - position) throw createTruncationError();
        position += length;
        return position - length;
    }

    /** Reads a value without a tag, as in a packed field. */
    public long readRawVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && position < endOffset; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7fL) << shift;
            if (next >= 0) return value;
        }
        throw createTruncationError();
    }

    public int readRawFixed32() {
        return (int) INT.get(bytes, skipBytes(Integer.BYTES));
    }

    private int readRawLength() {
        long length = readRawVarint();
        if (length < 0 || length > endOffset - position) throw createTruncationError();
        return (int) length;
    }

    private void checkWireType(int expectedWireType) {
        if (WireFormat.getTagWireType(tag) != expectedWireType) {
            throw new IllegalArgumentException("field number " + WireFormat.getTagFieldNumber(tag) + " has wireType="
                    + WireFormat.getTagWireType(tag) + " instead of " + expectedWireType);
        }
    }

    private IllegalArgumentException createTruncationError() {
        return new IllegalArgumentException("the field at offset " + fieldOffset + " is truncated or malformed");
    }
}
