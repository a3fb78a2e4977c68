package io.fenceq.store.raft.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Field encodings that the store's messages share. Numbers are big-endian. A message is a format version (1 byte), an
 * element count (4 bytes) and the elements.
 */
final class Fields {
    static final int FORMAT_VERSION = 1;
    static final int MAX_ELEMENT_COUNT = 1 << 20;
    static final int MAX_NAME_BYTES = 1024;

    private Fields() {}

    static <T> void writeMessage(List<T> elements, ByteBuf output, BiConsumer<T, ByteBuf> encoder) {
        output.writeByte(FORMAT_VERSION);
        writeList(elements, output, encoder);
    }

    /** Consumes all of {@code input}. Throws {@link IllegalArgumentException} unless it is exactly one message. */
    static <T> List<T> readMessage(ByteBuf input, Function<ByteBuf, T> decoder) {
        try {
            int version = input.readUnsignedByte();
            if (version != FORMAT_VERSION) {
                throw new IllegalArgumentException(
                        "unknown store message version " + version + "; this build supports " + FORMAT_VERSION);
            }
            List<T> elements = readList(input, decoder);
            requireRange("trailing byte count", input.readableBytes(), 0, 0);
            return elements;
        } catch (IndexOutOfBoundsException e) {
            throw new IllegalArgumentException("truncated store message", e);
        }
    }

    static <T> void writeList(List<T> elements, ByteBuf output, BiConsumer<T, ByteBuf> encoder) {
        output.writeInt(elements.size());
        for (T element : elements) encoder.accept(element, output);
    }

    static <T> List<T> readList(ByteBuf input, Function<ByteBuf, T> decoder) {
        int count = readCount(input);
        List<T> elements = new ArrayList<>(count);
        for (int i = 0; i < count; i++) elements.add(decoder.apply(input));
        return elements;
    }

    /** Every element takes at least one byte, so a false count cannot cause a large allocation. */
    static int readCount(ByteBuf input) {
        return (int)
                requireRange("element count", input.readInt(), 0, Math.min(MAX_ELEMENT_COUNT, input.readableBytes()));
    }

    static void writeBytes(byte[] bytes, ByteBuf output) {
        output.writeInt(bytes.length).writeBytes(bytes);
    }

    static int readLength(ByteBuf input, int minLength, int maxLength) {
        return (int)
                requireRange("field length", input.readInt(), minLength, Math.min(maxLength, input.readableBytes()));
    }

    static byte[] readBytes(ByteBuf input, int minLength, int maxLength) {
        byte[] bytes = new byte[readLength(input, minLength, maxLength)];
        input.readBytes(bytes);
        return bytes;
    }

    static void writeName(String name, ByteBuf output) {
        writeBytes(name.getBytes(UTF_8), output);
    }

    static String readName(ByteBuf input) {
        String name = new String(readBytes(input, 0, MAX_NAME_BYTES), UTF_8);
        // Malformed UTF-8 grows when it is replaced, and the name must remain decodable after it is encoded again.
        requireRange("name length", name.getBytes(UTF_8).length, 0, MAX_NAME_BYTES);
        return name;
    }

    static int readShard(ByteBuf input) {
        return (int) requireRange("shard", input.readInt(), 0, WriteCodec.MAX_SHARD_COUNT - 1);
    }

    /** Reads an epoch, sequence or time, to which 1 can be added without overflow. */
    static long readCounter(ByteBuf input, String name) {
        return requireRange(name, input.readLong(), 0, Long.MAX_VALUE - 1);
    }

    static long requireRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(name + " must be " + min + " to " + max + ": " + value);
        }
        return value;
    }

    static IllegalArgumentException newUnknownKindError(String name, int kind) {
        return new IllegalArgumentException("unknown kind of " + name + ": " + kind);
    }
}
