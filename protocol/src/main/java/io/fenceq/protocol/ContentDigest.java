package io.fenceq.protocol;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Computes what a repeated enqueue must match. Stored rows and the API depend on the result. Not thread-safe. */
public final class ContentDigest {
    private final MessageDigest sha256;

    public ContentDigest() {
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** {@code orderingKey} is empty if the task has none. */
    public long digestContent(String orderingKey, ByteString payload) {
        return digestContent(orderingKey.getBytes(StandardCharsets.UTF_8), payload.toByteArray(), 0, payload.size());
    }

    /** The payload is a range of {@code bytes}, and {@code orderingKey} is in UTF-8. */
    public long digestContent(byte[] orderingKey, byte[] bytes, int payloadOffset, int payloadLength) {
        sha256.update(Longs.toByteArray(payloadLength));
        sha256.update(bytes, payloadOffset, payloadLength);
        return Longs.fromByteArray(sha256.digest(orderingKey));
    }
}
