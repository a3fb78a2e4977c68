package io.fenceq.broker.runtime;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Copies messages to and from socket buffers through one array per thread. Protobuf is fastest on arrays, and a new
 * array per frame would push the tasks in flight out of the processor's cache.
 */
public final class MessageBuffers {
    private static final int MAX_REUSED_BYTES = 256 << 10;
    private static final ThreadLocal<byte[]> REUSED_ARRAY = ThreadLocal.withInitial(() -> new byte[MAX_REUSED_BYTES]);

    private MessageBuffers() {}

    /** Returns {@code output}. */
    public static ByteBuf writeMessage(MessageLite message, ByteBuf output) {
        int length = message.getSerializedSize();
        if (length == 0) return output;
        byte[] array = getArray(length);
        try {
            message.writeTo(CodedOutputStream.newInstance(array));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.writeBytes(array, 0, length);
    }

    /** The message shares no memory with {@code input}. */
    static <M> M parseMessage(Parser<M> parser, ByteBuf input) throws InvalidProtocolBufferException {
        int length = input.readableBytes();
        byte[] array = getArray(length);
        input.readBytes(array, 0, length);
        return parser.parseFrom(array, 0, length);
    }

    private static byte[] getArray(int length) {
        return length <= MAX_REUSED_BYTES ? REUSED_ARRAY.get() : new byte[length];
    }
}
