package io.fenceq.protocol.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Writes Protobuf fields to an array that grows and is reused. Unlike {@link CodedOutputStream}, it needs no message's size
 * in advance. As in a generated class, a method without "Present" in its name omits a field that is 0 or empty.
 */
public final class FieldWriter {
    private static final int INITIAL_BYTES = 512;
    private static final int MAX_VARINT_BYTES = 10;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes;
    private int size;

    public FieldWriter() {
        this(INITIAL_BYTES);
    }

    public FieldWriter(int initialCapacity) {
        bytes = new byte[initialCapacity];
    }

    /** Returns the array whose first {@link #size} bytes are the output. A further write may replace it. */
    public byte[] getArray() {
        return bytes;
    }

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    public ByteString toByteString() {
        return ByteString.copyFrom(bytes, 0, size);
    }

    public void writeVarint(int fieldNumber, long value) {
        if (value != 0) writePresentVarint(fieldNumber, value);
    }

    public void writePresentVarint(int fieldNumber, long value) {
        writeTag(fieldNumber, WireFormat.WIRETYPE_VARINT);
        writeRawVarint(value);
    }

    public void writeBool(int fieldNumber, boolean value) {
        if (value) writePresentVarint(fieldNumber, 1);
    }

    public void writeFixed32(int fieldNumber, int value) {
        if (value == 0) return;
        writeTag(fieldNumber, WireFormat.WIRETYPE_FIXED32);
        writeRawFixed32(value);
    }

    public void writeFixed64(int fieldNumber, long value) {
        if (value != 0) writePresentFixed64(fieldNumber, value);
    }

    public void writePresentFixed64(int fieldNumber, long value) {
        writeTag(fieldNumber, WireFormat.WIRETYPE_FIXED64);
        writeRawFixed64(value);
    }

    public void writeBytes(int fieldNumber, byte[] value) {
        if (value.length > 0) writePresentBytes(fieldNumber, value, 0, value.length);
    }

    public void writeBytes(int fieldNumber, ByteString value) {
        if (value.isEmpty()) return;
        writeLength(fieldNumber, value.size());
        writeRawBytes(value);
    }

    public void writePresentBytes(int fieldNumber, byte[] source, int offset, int length) {
        writeLength(fieldNumber, length);
        writeRawBytes(source, offset, length);
    }

    /** Copies the length-delimited value at which {@code input} stands to the field {@code fieldNumber}. */
    public void copyBytes(int fieldNumber, FieldReader input) {
        int length = input.readLength();
        writePresentBytes(fieldNumber, input.getArray(), input.skipBytes(length), length);
    }

    /** Begins a field whose {@code length} bytes the caller writes next. */
    public void writeLength(int fieldNumber, int length) {
        writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        writeRawVarint(length);
    }

    public void writeMessage(int fieldNumber, MessageLite message) {
        writeLength(fieldNumber, message.getSerializedSize());
        writeFields(message);
    }

    /** Writes a length-delimited message without a tag. */
    public void writeDelimitedMessage(MessageLite message) {
        writeRawVarint(message.getSerializedSize());
        writeFields(message);
    }

    /** Adds the fields of {@code message} to the current message. */
    public void writeFields(MessageLite message) {
        int length = message.getSerializedSize();
        int offset = reserveBytes(length);
        try {
            message.writeTo(CodedOutputStream.newInstance(bytes, offset, length));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Begins a message or packed field. Pass the result to {@link #endMessage}. */
    public int beginMessage(int fieldNumber) {
        writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        return beginDelimitedMessage();
    }

    /** Like {@link #beginMessage}, without a tag. */
    public int beginDelimitedMessage() {
        return reserveBytes(1);
    }

    /** Writes the message's length, and moves its content if that takes more than one byte. */
    public void endMessage(int lengthOffset) {
        int length = size - lengthOffset - 1;
        if (length < 0x80) {
            bytes[lengthOffset] = (byte) length;
            return;
        }
        int lengthBytes = CodedOutputStream.computeUInt32SizeNoTag(length);
        reserveBytes(lengthBytes - 1);
        System.arraycopy(bytes, lengthOffset + 1, bytes, lengthOffset + lengthBytes, length);
        putVarint(lengthOffset, length);
    }

    public void writeRawByte(int value) {
        int offset = reserveBytes(1);
        bytes[offset] = (byte) value;
    }

    public void writeRawVarint(long value) {
        ensureCapacity(MAX_VARINT_BYTES);
        size = putVarint(size, value);
    }

    public void writeRawFixed32(int value) {
        int offset = reserveBytes(Integer.BYTES);
        INT.set(bytes, offset, value);
    }

    public void writeRawFixed64(long value) {
        int offset = reserveBytes(Long.BYTES);
        LONG.set(bytes, offset, value);
    }

    /** For row keys, which sort by their bytes. */
    public void writeBigEndianLong(long value) {
        writeRawFixed64(Long.reverseBytes(value));
    }

    public void writeRawBytes(byte[] source, int offset, int length) {
        int targetOffset = reserveBytes(length);
        System.arraycopy(source, offset, bytes, targetOffset, length);
    }

    public void writeRawBytes(ByteString value) {
        int offset = reserveBytes(value.size());
        value.copyTo(bytes, offset);
    }

    private void writeTag(int fieldNumber, int wireType) {
        writeRawVarint((long) fieldNumber << 3 | wireType);
    }

    /** Returns the offset of the reserved bytes. It may replace the array, so call it before reading {@link #bytes}. */
    private int reserveBytes(int length) {
        ensureCapacity(length);
        size += length;
        return size - length;
    }

    private void ensureCapacity(int length) {
        if (length > bytes.length - size) bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * bytes.length));
    }

    /** Returns the offset after the value. */
    private int putVarint(int offset, long value) {
        for (; (value & ~0x7fL) != 0; value >>>= 7) bytes[offset++] = (byte) (value | 0x80);
        bytes[offset] = (byte) value;
        return offset + 1;
    }
}
