package io.fenceq.protocol;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;

/** Computes what a repeated enqueue must match. Stored rows and the API depend on the result. Not thread-safe. */
public final class ContentDigest {
    private final Sha256 sha256 = new Sha256();

    /** {@code orderingKey} is empty if the task has none. */
    public long digestContent(String orderingKey, ByteString payload) {
        return digestContent(orderingKey.getBytes(StandardCharsets.UTF_8), payload.toByteArray(), 0, payload.size());
    }

    /** The payload is a range of {@code bytes}, and {@code orderingKey} is in UTF-8. */
    public long digestContent(byte[] orderingKey, byte[] bytes, int payloadOffset, int payloadLength) {
        return Longs.fromByteArray(sha256.digest(payloadLength, bytes, payloadOffset, payloadLength, orderingKey));
    }
}
