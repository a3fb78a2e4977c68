package io.fenceq.broker.runtime;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.random.RandomGenerator;
import javax.crypto.Cipher;
import javax.crypto.KeyGenerator;

/** The key stream of AES in counter mode under a random key, which costs a tenth of a {@code SecureRandom}. Not thread safe. */
public final class BufferedSecureRandom implements RandomGenerator {
    private static final byte[] ZEROS = new byte[1024];

    private final Cipher cipher;
    private ByteBuffer block = ByteBuffer.allocate(0);

    public BufferedSecureRandom() {
        try {
            cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(Cipher.ENCRYPT_MODE, KeyGenerator.getInstance("AES").generateKey());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public long nextLong() {
        if (!block.hasRemaining()) block = ByteBuffer.wrap(cipher.update(ZEROS));
        return block.getLong();
    }
}
