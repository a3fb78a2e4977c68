package io.fenceq.broker.http;

import io.fenceq.broker.problem.ApiException;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the body of a unary call, and charges it to its exchange. */
public final class RequestBody {
    private static final Problem OVERLOADED =
            Problems.create(ErrorCode.OVERLOADED, "the broker is receiving too many large requests");

    private static final byte[] EMPTY = new byte[0];

    private final Exchange exchange;
    private final int maxBytes;
    private final int maxCapacity;
    private final Consumer<byte[]> consumer;

    /** It grows with the received bytes, because a declared length costs the client nothing. */
    private byte[] bytes = EMPTY;

    private int byteCount;

    /** Throws {@link ApiException} if {@code declaredLength} exceeds {@code maxBytes}. */
    RequestBody(Exchange exchange, @Nullable Long declaredLength, int maxBytes, Consumer<byte[]> consumer) {
        this.exchange = exchange;
        this.maxBytes = maxBytes;
        this.consumer = consumer;
        maxCapacity = declaredLength == null ? maxBytes : checkLength(declaredLength);
    }

    /** Throws {@link ApiException} if a message of {@code byteCount} bytes is large and {@code budget} is exceeded. */
    public static void checkBudget(MemoryBudget budget, int byteCount) {
        if (byteCount > MemoryBudget.SMALL_MESSAGE_BYTES && budget.isExceeded()) throw new ApiException(OVERLOADED);
    }

    /** Throws {@link ApiException} if the body exceeds its limit or the budget. */
    void appendData(ByteBuf data, boolean isLast) {
        int offset = byteCount;
        int length = data.readableBytes();
        byteCount = checkLength((long) offset + length);
        exchange.addInputBytes(length);
        checkBudget(exchange.connection.inputBudget, byteCount);
        if (byteCount > bytes.length) {
            int capacity = Math.max(byteCount, Math.min(2 * bytes.length, maxCapacity));
            exchange.addHeldBytes(capacity - bytes.length);
            if (exchange.isEnded()) return;
            bytes = Arrays.copyOf(bytes, capacity);
        }
        data.getBytes(data.readerIndex(), bytes, offset, length);
        if (!isLast) return;
        byte[] body = byteCount == bytes.length ? bytes : Arrays.copyOf(bytes, byteCount);
        bytes = EMPTY;
        consumer.accept(body);
    }

    private int checkLength(long length) {
        if (length <= maxBytes) return (int) length;
        throw new ApiException(
                Problems.create(ErrorCode.PAYLOAD_TOO_LARGE, "the request body exceeds " + maxBytes + " bytes"));
    }
}
