package io.fenceq.store.raft.state;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.store.MutationReader;
import io.fenceq.store.Mutations;
import java.nio.ByteBuffer;

/**
 * The young puts of the latest commits, in a circular array, with counts of those that {@link YoungTable}s refer to, which
 * are called live. A record is a commit's shard (4 bytes), the length of its puts (4 bytes) and those. For the apply thread.
 */
final class YoungRing {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int PAGE_SHIFT = 12;

    private final byte[] bytes;
    private final ByteBuffer headers;

    /** The number of live puts that start in each page, which spares most records from being parsed again. */
    private final int[] liveCountsByPage;

    // The records are at oldestOffset <= offset < endOffset or, if wrapOffset is not 0, from oldestOffset to wrapOffset
    // and then from 0 to endOffset.
    private int oldestOffset;
    private int endOffset;
    private int wrapOffset;
    private int newestOffset;

    private int liveCount;
    private int liveBytes;

    YoungRing(int byteCapacity) {
        bytes = new byte[byteCapacity];
        headers = ByteBuffer.wrap(bytes);
        liveCountsByPage = new int[(byteCapacity >> PAGE_SHIFT) + 1];
    }

    byte[] getBytes() {
        return bytes;
    }

    int getLiveCount() {
        return liveCount;
    }

    int getLiveBytes() {
        return liveBytes;
    }

    /** A page stays free before the oldest record, so that the live puts of the newest do not count for it. */
    boolean hasSpaceFor(Mutations mutations) {
        int recordBytes = HEADER_BYTES + mutations.getByteCount();
        int freeEndOffset = oldestOffset - (1 << PAGE_SHIFT);
        return wrapOffset == 0
                ? recordBytes <= bytes.length - endOffset || recordBytes <= freeEndOffset
                : recordBytes <= freeEndOffset - endOffset;
    }

    /** Requires {@link #hasSpaceFor}. The record will take some of the puts of {@code mutations}. */
    void startRecord(int shard, Mutations mutations) {
        if (HEADER_BYTES + mutations.getByteCount() > bytes.length - endOffset) {
            wrapOffset = endOffset;
            endOffset = 0;
        }
        newestOffset = endOffset;
        headers.putInt(newestOffset, shard);
        endOffset += HEADER_BYTES;
    }

    /** Copies a put into the started record, and returns its offset, which is never 0. */
    int addLivePut(byte[] source, int sourceOffset, int length) {
        int offset = endOffset;
        System.arraycopy(source, sourceOffset, bytes, offset, length);
        endOffset = offset + length;
        liveCountsByPage[offset >> PAGE_SHIFT]++;
        liveCount++;
        liveBytes += length;
        return offset;
    }

    void finishRecord() {
        headers.putInt(newestOffset + Integer.BYTES, endOffset - newestOffset - HEADER_BYTES);
    }

    int getOldestShard() {
        return headers.getInt(oldestOffset);
    }

    /** Returns the offset of the oldest record's first mutation. */
    int getOldestStartOffset() {
        return oldestOffset + HEADER_BYTES;
    }

    int getOldestEndOffset() {
        return getOldestStartOffset() + headers.getInt(oldestOffset + Integer.BYTES);
    }

    /** Returns false only if the oldest record has no live put. */
    boolean mayOldestRecordBeLive() {
        int lastPage = getOldestEndOffset() >> PAGE_SHIFT;
        for (int page = oldestOffset >> PAGE_SHIFT; page <= lastPage; page++) {
            if (liveCountsByPage[page] != 0) return true;
        }
        return false;
    }

    /** Requires that the oldest record has no live put. */
    void removeOldestRecord() {
        oldestOffset = getOldestEndOffset();
        if (oldestOffset == wrapOffset) {
            oldestOffset = 0;
            wrapOffset = 0;
        } else if (wrapOffset == 0 && oldestOffset == endOffset) {
            removeAllRecords();
        }
    }

    void removeLivePut(int offset) {
        liveCountsByPage[offset >> PAGE_SHIFT]--;
        liveCount--;
        liveBytes -= MutationReader.getLengthAt(bytes, offset);
    }

    private void removeAllRecords() {
        checkState(
                liveCount == 0 && liveBytes == 0,
                "live puts without a record: liveCount=%s, liveBytes=%s",
                liveCount,
                liveBytes);
        oldestOffset = 0;
        endOffset = 0;
        wrapOffset = 0;
    }
}
