package io.fenceq.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;

/** A frame is a body length (4 bytes, big-endian) and a body. */
public final class Frames {
    /** The limit on the body of one frame. */
    public static final int MAX_FRAME_BYTES = 64 << 20;

    static final int HEADER_BYTES = Integer.BYTES;
    static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

    private static final int MAX_STRING_BYTES = 0xffff;

    private Frames() {}

    /** Returns a growable buffer to which the caller appends a body for {@link Connection#send}. */
    public static ByteBuf allocateFrame(int expectedBodyBytes) {
        return ALLOCATOR.directBuffer(HEADER_BYTES + expectedBodyBytes).writeInt(0);
    }

    /** Appends {@code text} as an unsigned 2-byte length and UTF-8. */
    public static ByteBuf writeString(ByteBuf output, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        if (bytes.length > MAX_STRING_BYTES) {
            throw new IllegalArgumentException("string of " + bytes.length + " bytes exceeds " + MAX_STRING_BYTES);
        }
        return output.writeShort(bytes.length).writeBytes(bytes);
    }

    public static String readString(ByteBuf input) {
        return input.readCharSequence(input.readUnsignedShort(), UTF_8).toString();
    }

    static ByteBuf writeHeader(ByteBuf frame) {
        return frame.setInt(0, frame.writerIndex() - HEADER_BYTES);
    }

    static LengthFieldBasedFrameDecoder createDecoder(int maxBodyBytes) {
        return new LengthFieldBasedFrameDecoder(HEADER_BYTES + maxBodyBytes, 0, HEADER_BYTES, 0, HEADER_BYTES);
    }
}
