package io.fenceq.store.raft.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.concurrent.ThreadLocalRandom;

/** A 64-bit non-cryptographic hash of an array range that allocates nothing. State checksums depend on its values. */
final class Hashes {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

    private static final long KEY_SEED = ThreadLocalRandom.current().nextLong();
    private static final long HEAD_SEED = ThreadLocalRandom.current().nextLong();
    private static final long TAIL_SEED = ThreadLocalRandom.current().nextLong();

    private Hashes() {}

    /** Returns the hash that all in-memory indexes share. It differs between processes. */
    static long hashKey(int shard, byte[] key, int keyOffset, int keyLength) {
        if (keyLength < 2 * Long.BYTES || keyLength > 4 * Long.BYTES)
            return hashBytes(KEY_SEED + shard, key, keyOffset, keyLength);
        // The first and the last 16 bytes cover the key, and their products do not wait for each other.
        int tailOffset = keyOffset + keyLength - 2 * Long.BYTES;
        return mixBits(multiplyWords(key, keyOffset, KEY_SEED, HEAD_SEED)
                ^ multiplyWords(key, tailOffset, TAIL_SEED, KEY_SEED)
                ^ (shard << Byte.SIZE | keyLength));
    }

    static long hashBytes(long seed, byte[] bytes, int offset, int length) {
        long hash = mixBits(seed) + length;
        int endOffset = offset + length;
        long lastWord = 0;
        if (length < Long.BYTES) {
            for (int i = offset; i < endOffset; i++) lastWord = lastWord << 8 | Byte.toUnsignedLong(bytes[i]);
        } else {
            for (int i = offset; i < endOffset - Long.BYTES; i += Long.BYTES)
                hash = mixBits(mixBits(hash) ^ (long) LONG.get(bytes, i));
            lastWord = (long) LONG.get(bytes, endOffset - Long.BYTES);
        }
        return mixBits(mixBits(hash) ^ lastWord);
    }

    private static long multiplyWords(byte[] bytes, int offset, long firstSeed, long secondSeed) {
        long first = (long) LONG.get(bytes, offset) ^ firstSeed;
        long second = (long) LONG.get(bytes, offset + Long.BYTES) ^ secondSeed;
        return first * second ^ Math.multiplyHigh(first, second);
    }

    private static long mixBits(long value) {
        return value * MULTIPLIER ^ Math.multiplyHigh(value, MULTIPLIER);
    }
}
