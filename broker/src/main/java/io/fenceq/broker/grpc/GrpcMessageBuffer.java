package io.fenceq.broker.grpc;

import com.google.common.primitives.Ints;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.fenceq.broker.codec.FieldCounter;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.http.RequestBody;
import io.fenceq.broker.problem.ApiException;
import io.fenceq.core.common.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits the input of a gRPC call into messages, and charges the bytes that it holds to a budget. */
public final class GrpcMessageBuffer {

    private static final byte[] EMPTY = new byte[0];

    /** Less than the call's other objects take. All threads update the budget, so doing so costs a cache miss. */
    private static final int MAX_UNCHARGED_BYTES = 1 << 10;

    private static final FastThreadLocal<byte[]> THREAD_ARRAY = new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
            return new byte[Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE];
        }
    };

    /** The result may use the array until the next bytes are appended to any buffer of the thread. */
    public interface Decoder<M> {
        M decodeMessage(byte[] bytes, int offset, int length);
    }

    private final MemoryBudget budget;
    private byte[] bytes = EMPTY;
    private int readIndex;
    private int writeIndex;

    /** Whether {@link #bytes} is {@link #THREAD_ARRAY}, which is not charged. */
    private boolean isBorrowed;

    public GrpcMessageBuffer(MemoryBudget budget) {
        this.budget = budget;
    }

    int getBufferedBytes() {
        return writeIndex - readIndex;
    }

    int getCapacity() {
        return isBorrowed ? 0 : bytes.length;
    }

    /** Call {@link #retainBytes} before any buffer of this thread gets further bytes. */
    public void appendBytes(ByteBuf data) {
        int length = data.readableBytes();
        if (bytes.length == 0 && length <= Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE) {
            bytes = THREAD_ARRAY.get();
            isBorrowed = true;
        } else if (writeIndex + length > bytes.length) {
            int bufferedBytes = getBufferedBytes();
            replaceBytes(Arrays.copyOfRange(bytes, readIndex, readIndex + 2 * bufferedBytes + length));
            writeIndex = bufferedBytes;
        }
        data.getBytes(data.readerIndex(), bytes, writeIndex, length);
        writeIndex += length;
    }

    /** Nearly all messages are decoded as they arrive, so only the remaining bytes need an array of their own. */
    public void retainBytes() {
        if (!isBorrowed) return;
        replaceBytes(Arrays.copyOfRange(bytes, readIndex, writeIndex));
        writeIndex = bytes.length;
    }

    /** Removes the next message, or returns null if it is incomplete. Throws {@link ApiException} if it is refused. */
    public <M> @Nullable M pollDecoded(Decoder<M> decoder) {
        if (getBufferedBytes() < ClientLimits.GRPC_PREFIX_BYTES) return null;
        if (bytes[readIndex] != 0)
            throw ApiException.createInvalidArgument("a stream's messages must not be compressed");
        int length = readMessageLength(bytes, readIndex);
        if (length < 0 || length > ClientLimits.MAX_MESSAGE_BYTES)
            throw new ApiException(GrpcProblems.MESSAGE_TOO_LARGE);
        if (getBufferedBytes() < ClientLimits.GRPC_PREFIX_BYTES + length) {
            RequestBody.checkBudget(budget, length);
            return null;
        }
        try {
            return decoder.decodeMessage(bytes, readIndex + ClientLimits.GRPC_PREFIX_BYTES, length);
        } finally {
            readIndex += ClientLimits.GRPC_PREFIX_BYTES + length;
            if (readIndex == writeIndex) clear();
        }
    }

    public void clear() {
        replaceBytes(EMPTY);
        writeIndex = 0;
    }

    /** Returns the length in the message prefix at {@code offset}. */
    static int readMessageLength(byte[] bytes, int offset) {
        return Ints.fromBytes(bytes[offset + 1], bytes[offset + 2], bytes[offset + 3], bytes[offset + 4]);
    }

    /** Throws {@link ApiException} unless the bytes are a message of the type of {@code prototype}. */
    @SuppressWarnings("unchecked") // The parser of an M returns an M.
    public static <M extends Message> M parseMessage(M prototype, byte[] bytes, int offset, int length) {
        try {
            FieldCounter.checkFieldCount(prototype.getDescriptorForType(), bytes, offset, length);
            return (M) prototype.getParserForType().parseFrom(bytes, offset, length);
        } catch (InvalidProtocolBufferException e) {
            throw new ApiException(GrpcProblems.describeMalformedMessage(e));
        }
    }

    private void replaceBytes(byte[] newBytes) {
        int chargedDelta =
                Math.max(newBytes.length, MAX_UNCHARGED_BYTES) - Math.max(getCapacity(), MAX_UNCHARGED_BYTES);
        if (chargedDelta != 0) budget.addBytes(chargedDelta);
        bytes = newBytes;
        isBorrowed = false;
        readIndex = 0;
    }
}
