package io.fenceq.core.format;

import com.google.protobuf.ByteString;
import io.fenceq.core.proto.HistoryRecord;
import io.fenceq.protocol.v1.KeyHistoryEntry;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.ArchivedKeys;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * The rows of an ordering key's history.
 *
 * <p>A row's key is the table, the digest of the ordering key's row, and a position: the complements of the wall time (6
 * bytes) and of the task ID, and the state. A scan therefore returns the newest entry first. A task that was cancelled while
 * it was scheduled has no ID, so its position has its body ID and the state SCHEDULED.
 */
public final class HistoryRows {
    public static final long MAX_TIME_MILLIS = (1L << 48) - 1;

    private static final int TIME_OFFSET = ArchivedKeys.SCAN_PREFIX_BYTES;
    private static final int TASK_ID_OFFSET = TIME_OFFSET + 6;
    private static final int STATE_OFFSET = TASK_ID_OFFSET + Long.BYTES;
    private static final int KEY_BYTES = STATE_OFFSET + 1;
    private static final Pattern PAGE_TOKEN = Pattern.compile("([0-9a-f]{" + 2 * (KEY_BYTES - TIME_OFFSET) + "})?");

    private HistoryRows() {}

    /** Returns the entry of a row, without its queue's name. */
    public static KeyHistoryEntry.Builder decodeEntry(byte[] key, HistoryRecord record) {
        ByteBuffer position = ByteBuffer.wrap(key);
        long timeMillis = ~position.getLong(TIME_OFFSET) >>> Short.SIZE;
        boolean wasScheduled = key[STATE_OFFSET] == TaskState.SCHEDULED_VALUE;
        return KeyHistoryEntry.newBuilder()
                .setTime(timeMillis)
                .setTaskId(wasScheduled ? 0 : ~position.getLong(TASK_ID_OFFSET))
                .setStateValue(wasScheduled ? TaskState.CANCELLED_VALUE : key[STATE_OFFSET])
                .setTaskKey(record.getTaskKey())
                .setAttempt(record.getAttempt())
                .setEnqueuedAt(timeMillis - record.getAgeMillis());
    }

    public static boolean isPageToken(String text) {
        return PAGE_TOKEN.matcher(text).matches();
    }

    public static String formatPageToken(byte[] lastKey) {
        return HexFormat.of().formatHex(lastKey, TIME_OFFSET, KEY_BYTES);
    }

    /** Returns the key at which the page of {@code pageToken} begins. */
    public static byte[] parsePageToken(ByteString keyRow, String pageToken) {
        return RowKeys.getNextKey(ByteBuffer.wrap(startKey(RowDigest.fromRowKey(keyRow)))
                .put(TIME_OFFSET, HexFormat.of().parseHex(pageToken))
                .array());
    }

    /** Returns a key above the entries from {@code timeMillis} on, and below the earlier ones. */
    public static byte[] createTimeBound(ByteString keyRow, long timeMillis) {
        return createKey(keyRow, timeMillis, 0, 0xff);
    }

    public static byte[] createKey(ByteString keyRow, long timeMillis, long taskId, int stateNumber) {
        return createKey(RowDigest.fromRowKey(keyRow), timeMillis, taskId, stateNumber);
    }

    public static byte[] createKey(RowDigest key, long timeMillis, long taskId, int stateNumber) {
        byte[] rowKey = startKey(key);
        BigEndian.putLong(rowKey, TIME_OFFSET, ~timeMillis << Short.SIZE);
        BigEndian.putLong(rowKey, TASK_ID_OFFSET, ~taskId);
        rowKey[STATE_OFFSET] = (byte) stateNumber;
        return rowKey;
    }

    private static byte[] startKey(RowDigest key) {
        byte[] rowKey = new byte[KEY_BYTES];
        key.putRowKey(rowKey, 0, RowKeys.HISTORY);
        return rowKey;
    }
}
