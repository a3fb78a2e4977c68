package io.fenceq.core.format;

import com.google.common.primitives.Shorts;
import java.nio.ByteBuffer;

/**
 * The rows of change feeds. A feed's {@code FeedRecord} lies between the format row and the resident index, so a takeover
 * reads it without a further scan. A row of events has length-delimited {@code GroupEvent}s. Its key has the offset after
 * its last event, so a scan from any offset begins with the row that has that event.
 */
public final class FeedRows {
    private static final int RECORD_PREFIX_BYTES = 2;
    private static final int END_OFFSET_INDEX = 1 + Long.BYTES;
    private static final int COUNT_INDEX = END_OFFSET_INDEX + Long.BYTES;

    private FeedRows() {}

    public static byte[] createRecordKey(long groupId) {
        byte[] key = new byte[RECORD_PREFIX_BYTES + Long.BYTES];
        key[0] = RowKeys.FORMAT;
        BigEndian.putLong(key, RECORD_PREFIX_BYTES, groupId);
        return key;
    }

    public static boolean isRecordKey(byte[] key) {
        return key[0] == RowKeys.FORMAT && key.length > 1 && key[1] == 0;
    }

    public static long getGroupId(byte[] recordKey) {
        return ByteBuffer.wrap(recordKey).getLong(RECORD_PREFIX_BYTES);
    }

    public static byte[] createEventsKey(long feedId, long endOffset, int eventCount) {
        return ByteBuffer.allocate(COUNT_INDEX + Short.BYTES)
                .put(RowKeys.EVENTS)
                .putLong(feedId)
                .putLong(endOffset)
                .putShort(Shorts.checkedCast(eventCount))
                .array();
    }

    /** Returns a key that is above the rows with only earlier events than {@code offset}, and below all others. */
    public static byte[] createOffsetBound(long feedId, long offset) {
        return RowKeys.forPair(RowKeys.EVENTS, feedId, offset + 1);
    }

    public static long getFirstOffset(byte[] eventsKey) {
        ByteBuffer key = ByteBuffer.wrap(eventsKey);
        return key.getLong(END_OFFSET_INDEX) - key.getShort(COUNT_INDEX);
    }
}
