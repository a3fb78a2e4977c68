package io.fenceq.store;

import java.util.Arrays;

/**
 * An immutable list of puts and deletes, applied in order. It is held in its wire and log encoding, so that it passes
 * from the broker to the replicas without conversion.
 *
 * <p>Each mutation is a kind (1 byte), a key length (1 byte, unsigned) and the key. A put continues with a value length
 * (4 bytes) and the value, and an expiring put then with its expiry time (8 bytes). Numbers are big-endian.
 */
public final class Mutations {
    public static final Mutations EMPTY = new Mutations(new byte[0]);
    public static final long NEVER_EXPIRES = Long.MAX_VALUE;
    public static final int MAX_KEY_BYTES = 255;

    static final byte DELETE = 0;
    static final byte PUT = 1;
    static final byte EXPIRING_PUT = 2;

    private final byte[] encoded;
    private final int encodedOffset;
    private final int byteCount;

    /** Takes ownership of {@code encoded}, which {@link #forEach} validates as it reads. */
    public Mutations(byte[] encoded) {
        this(encoded, 0, encoded.length);
    }

    /** Refers to a range of {@code encoded}, which must not change afterwards. */
    public Mutations(byte[] encoded, int encodedOffset, int byteCount) {
        this.encoded = encoded;
        this.encodedOffset = encodedOffset;
        this.byteCount = byteCount;
    }

    /** Returns the encoding, which the caller must not modify. It is a copy only for a part of an array. */
    public byte[] getEncoded() {
        return byteCount == encoded.length ? encoded : copyBytes(encodedOffset, byteCount);
    }

    /** Returns the array that has the encoding at {@link #getOffset}. The caller must not modify it. */
    public byte[] getArray() {
        return encoded;
    }

    public int getOffset() {
        return encodedOffset;
    }

    public int getByteCount() {
        return byteCount;
    }

    public void copyTo(byte[] target, int targetOffset) {
        System.arraycopy(encoded, encodedOffset, target, targetOffset, byteCount);
    }

    public MutationReader createReader() {
        return new MutationReader(encoded, encodedOffset, byteCount);
    }

    /** Visits each mutation, and throws {@link IllegalArgumentException} at the first malformed one. */
    public void forEach(Visitor visitor) {
        MutationReader reader = createReader();
        while (reader.readNext()) {
            byte[] key = copyBytes(reader.getKeyOffset(), reader.getKeyLength());
            if (reader.isDelete()) {
                visitor.delete(key);
            } else {
                visitor.put(
                        key, copyBytes(reader.getValueOffset(), reader.getValueLength()), reader.getExpiresAtMillis());
            }
        }
    }

    private byte[] copyBytes(int offset, int length) {
        return Arrays.copyOfRange(encoded, offset, offset + length);
    }

    /** Receives mutations. It may keep the arrays. */
    public interface Visitor {
        /** The row is absent once the shard's committed time reaches {@code expiresAtMillis}. */
        void put(byte[] key, byte[] value, long expiresAtMillis);

        void delete(byte[] key);
    }

    /** Encodes mutations. {@link #build} empties it for reuse. */
    public static final class Builder implements Visitor {
        private byte[] output = new byte[256];
        private int size;

        @Override
        public void put(byte[] key, byte[] value, long expiresAtMillis) {
            put(key, value, value.length, expiresAtMillis);
        }

        /** Puts a copy of the first {@code length} bytes of {@code value}. */
        public void put(byte[] key, byte[] value, int length, long expiresAtMillis) {
            boolean isExpiring = expiresAtMillis != NEVER_EXPIRES;
            writeHeader(isExpiring ? EXPIRING_PUT : PUT, key, Integer.BYTES + length + Long.BYTES);
            MutationReader.INT.set(output, size, length);
            System.arraycopy(value, 0, output, size + Integer.BYTES, length);
            size += Integer.BYTES + length;
            if (!isExpiring) return;
            MutationReader.LONG.set(output, size, expiresAtMillis);
            size += Long.BYTES;
        }

        @Override
        public void delete(byte[] key) {
            writeHeader(DELETE, key, 0);
        }

        public int getByteCount() {
            return size;
        }

        public Mutations build() {
            Mutations mutations = new Mutations(Arrays.copyOf(output, size));
            size = 0;
            return mutations;
        }

        private void writeHeader(byte kind, byte[] key, int bodyBytes) {
            if (key.length == 0 || key.length > MAX_KEY_BYTES) {
                throw new IllegalArgumentException("key length must be 1 to " + MAX_KEY_BYTES + ": " + key.length);
            }
            int requiredBytes = size + 2 + key.length + bodyBytes;
            if (requiredBytes > output.length)
                output = Arrays.copyOf(output, Math.max(requiredBytes, 2 * output.length));
            output[size] = kind;
            output[size + 1] = (byte) key.length;
            System.arraycopy(key, 0, output, size + 2, key.length);
            size += 2 + key.length;
        }
    }
}
