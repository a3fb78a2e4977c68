package io.fenceq.core.shard.filter;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.BigEndian;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.StreamPosition;
import io.fenceq.store.Mutations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Stores a hash of each completed or cancelled task's key, because the rows of tasks cannot be scanned.
 *
 * <p>Invariant: the commit that writes the row of a retired task also writes its hash, and the hash has a row until that
 * row expires.
 *
 * <p>A stream holds one tenure's hashes with similar expiries. Each commit appends one row to it. Once the short rows at
 * its end amount to a segment, the first of them is replaced by all their hashes, and later commits overwrite the others.
 * A stream also has a row with an upper bound on the number of its hashes.
 */
public final class RetiredKeyLog implements Preloadable {
    static final int HASH_BYTES = 5;

    /** A stream takes new hashes for this fraction of their retention, and so keeps the first that much too long. */
    private static final int STREAMS_PER_RETENTION = 8;

    private static final long MIN_STREAM_MILLIS = 1_000;

    private final long tenureEpoch;
    private final int segmentHashCount;
    private final int maxShortRowCount;
    private int streamCount;

    /** The newest open stream, which refers to the others. Most shards have one. */
    private @Nullable Stream newestStream;

    /** Every writer of a shard has another {@code tenureEpoch}. */
    public RetiredKeyLog(long tenureEpoch, int segmentHashCount) {
        this.tenureEpoch = tenureEpoch;
        this.segmentHashCount = segmentHashCount;
        maxShortRowCount = 2 + segmentHashCount / 16;
    }

    public static long computeHash(RowDigest digest) {
        return digest.high() >>> (Long.SIZE - Byte.SIZE * HASH_BYTES);
    }

    /** Returns the lowest key of {@code table} whose row has not expired at {@code shardTimeMillis}. */
    static byte[] createStartKey(byte table, long shardTimeMillis) {
        return RowKeys.forPair(table, shardTimeMillis + 1, 0);
    }

    static long parseExpiryMillis(byte[] key) {
        return ByteBuffer.wrap(key).getLong(1);
    }

    /** Returns whether the stream of {@code key} was created before {@code limit}. */
    static boolean isBefore(byte[] key, StreamPosition limit) {
        ByteBuffer input = ByteBuffer.wrap(key).position(1 + Long.BYTES);
        long epoch = input.getLong();
        return epoch != limit.getTenureEpoch()
                ? epoch < limit.getTenureEpoch()
                : input.getInt() < limit.getStreamNumber();
    }

    /** Returns the key of the row {@code rowIndex} of the stream that has the count row {@code countKey}. */
    static byte[] createHashesKey(byte[] countKey, long rowIndex) {
        return ByteBuffer.wrap(countKey.clone())
                .put(0, RowKeys.RETIRED_HASHES)
                .putLong(countKey.length - Long.BYTES, rowIndex)
                .array();
    }

    static long parseHashCount(byte[] value) {
        return Longs.fromByteArray(value);
    }

    static void addHashesOfRow(byte[] value, BloomFilter filter) {
        checkState(value.length % HASH_BYTES == 0, "a row of key hashes has %s bytes", value.length);
        ByteBuffer input = ByteBuffer.wrap(value);
        for (int offset = 0; offset < value.length; offset += HASH_BYTES) {
            filter.addHash(Integer.toUnsignedLong(input.getInt(offset)) << Byte.SIZE
                    | Byte.toUnsignedLong(input.get(offset + Integer.BYTES)));
        }
    }

    @Override
    public int preloadMemory() {
        return newestStream == null ? 0 : newestStream.preloadMemory();
    }

    /** The times are shard times. The caller calls {@link #encodeChanges} for the same commit. */
    public void addHash(long hash, long expiresAtMillis, long nowMillis) {
        long retentionMillis = Math.max(0, expiresAtMillis - nowMillis);
        for (Stream stream = newestStream; stream != null; stream = stream.older) {
            long excessMillis = stream.expiresAtMillis - expiresAtMillis;
            if (excessMillis >= 0 && excessMillis <= Math.max(MIN_STREAM_MILLIS, retentionMillis)) {
                stream.addHash(hash);
                return;
            }
        }
        long openMillis = Math.max(MIN_STREAM_MILLIS, retentionMillis / STREAMS_PER_RETENTION);
        var stream = new Stream(LongMath.saturatedAdd(expiresAtMillis, openMillis), nowMillis + openMillis);
        stream.addHash(hash);
        stream.older = newestStream;
        newestStream = stream;
    }

    public void encodeChanges(Mutations.Builder mutations, long nowMillis) {
        Stream newer = null;
        for (Stream stream = newestStream; stream != null; stream = stream.older) {
            if (stream.hashCount > stream.writtenHashCount) stream.encodeChanges(mutations);
            if (nowMillis < stream.closeMillis) newer = stream;
            else if (newer == null) newestStream = stream.older;
            else newer.older = stream.older;
        }
    }

    /** No row that has been written changes afterwards, so a scan cannot miss a hash that moves to an earlier row. */
    void closeStreams() {
        for (Stream stream = newestStream; stream != null; stream = stream.older)
            checkState(stream.hashCount == stream.writtenHashCount, "stream=%s is being written", stream.number);
        newestStream = null;
    }

    StreamPosition getNextPosition() {
        return StreamPosition.newBuilder()
                .setTenureEpoch(tenureEpoch)
                .setStreamNumber(streamCount)
                .build();
    }

    private final class Stream {
        final long expiresAtMillis;
        final long closeMillis;
        final int number = streamCount++;
        /** The encoded hashes that are in no segment yet. The first {@link #writtenHashCount} are in short rows. */
        byte[] hashes = new byte[HASH_BYTES];

        @Nullable
        Stream older;

        int hashCount;
        int writtenHashCount;
        int shortRowCount;
        long segmentCount;
        long hashCountOfSegments;

        Stream(long expiresAtMillis, long closeMillis) {
            this.expiresAtMillis = expiresAtMillis;
            this.closeMillis = closeMillis;
        }

        int preloadMemory() {
            return hashes[Math.min(HASH_BYTES * hashCount, hashes.length - 1)];
        }

        void addHash(long hash) {
            int offset = HASH_BYTES * hashCount++;
            if (offset == hashes.length) hashes = Arrays.copyOf(hashes, 2 * offset);
            BigEndian.putInt(hashes, offset, (int) (hash >>> Byte.SIZE));
            hashes[offset + Integer.BYTES] = (byte) hash;
        }

        void encodeChanges(Mutations.Builder mutations) {
            if (hashCount >= segmentHashCount || shortRowCount == maxShortRowCount) {
                putHashes(mutations, segmentCount++, 0);
                hashCountOfSegments += hashCount;
                hashCount = 0;
                shortRowCount = 0;
                putCount(mutations);
            } else {
                if (segmentCount + shortRowCount == 0) putCount(mutations);
                putHashes(mutations, segmentCount + shortRowCount++, writtenHashCount);
            }
            writtenHashCount = hashCount;
        }

        private void putHashes(Mutations.Builder mutations, long rowIndex, int firstHashIndex) {
            byte[] value = Arrays.copyOfRange(hashes, HASH_BYTES * firstHashIndex, HASH_BYTES * hashCount);
            mutations.put(createKey(RowKeys.RETIRED_HASHES, rowIndex), value, expiresAtMillis);
        }

        private void putCount(Mutations.Builder mutations) {
            byte[] value = Longs.toByteArray(hashCountOfSegments + segmentHashCount);
            mutations.put(createKey(RowKeys.RETIRED_COUNT, 0), value, expiresAtMillis);
        }

        private byte[] createKey(byte table, long rowIndex) {
            byte[] key = new byte[1 + 3 * Long.BYTES + Integer.BYTES];
            key[0] = table;
            BigEndian.putLong(key, 1, expiresAtMillis);
            BigEndian.putLong(key, 1 + Long.BYTES, tenureEpoch);
            BigEndian.putInt(key, 1 + 2 * Long.BYTES, number);
            BigEndian.putLong(key, key.length - Long.BYTES, rowIndex);
            return key;
        }
    }
}
