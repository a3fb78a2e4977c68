package io.fenceq.protocol;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256 without an allocation per digest. Not thread-safe. */
public final class Sha256 {
    private static final int DIGEST_BYTES = 32;

    private final MessageDigest digest;
    private final ByteBuffer buffer = ByteBuffer.allocate(DIGEST_BYTES);

    public Sha256() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Digests the big-endian {@code number}, a range of {@code bytes}, and {@code suffix}. The next call overwrites the result. */
    public byte[] digest(long number, byte[] bytes, int offset, int length, byte[] suffix) {
        digest.update(buffer.putLong(0, number).array(), 0, Long.BYTES);
        digest.update(bytes, offset, length);
        digest.update(suffix);
        try {
            digest.digest(buffer.array(), 0, DIGEST_BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException(e);
        }
        return buffer.array();
    }
}
