package io.fenceq.core.common;

import static io.fenceq.store.DataLossMarker.NO_HISTORY_ID;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceq.core.format.BigEndian;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.protocol.v1.Request;
import io.fenceq.store.DataLossMarker;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Proof of one attempt. Clients see it as opaque text.
 *
 * @param taskRow the key of the task's row, a digest of its queue ID and task key
 * @param secret random for each attempt and stored with it, so that a receipt cannot be guessed
 * @param historyId that of the shard; see {@link DataLossMarker}
 */
public record Receipt(
        int shard, long tenureEpoch, RowDigest taskRow, long taskId, int attempt, long secret, long historyId) {
    /** The format of a receipt with {@link DataLossMarker#NO_HISTORY_ID}, and of all that releases before 0.5.0 issued. */
    private static final byte SHORT_VERSION = 1;

    /** Appends a zero byte and the history ID. */
    private static final byte LONG_VERSION = 2;

    private static final int TASK_ROW_BYTES = RowDigest.ROW_KEY_BYTES;
    // Multiples of 3, so that each receipt has one spelling.
    private static final int SHORT_BYTES = 2 + 2 * Integer.BYTES + 3 * Long.BYTES + TASK_ROW_BYTES;
    private static final int LONG_BYTES = SHORT_BYTES + 1 + Long.BYTES;

    // The fields follow the version and TASK_ROW_BYTES.
    private static final int SHARD_OFFSET = 2;
    private static final int EPOCH_OFFSET = SHARD_OFFSET + Integer.BYTES;
    private static final int TASK_ROW_OFFSET = EPOCH_OFFSET + Long.BYTES;
    private static final int TASK_ID_OFFSET = TASK_ROW_OFFSET + TASK_ROW_BYTES;
    private static final int ATTEMPT_OFFSET = TASK_ID_OFFSET + Long.BYTES;
    private static final int SECRET_OFFSET = ATTEMPT_OFFSET + Integer.BYTES;

    /** Returns the receipt of a request to complete, fail, release or extend an attempt. */
    public static String getText(Request request) {
        return switch (request.getOperationCase()) {
            case COMPLETE_TASK -> request.getCompleteTask().getReceipt();
            case FAIL_TASK -> request.getFailTask().getReceipt();
            case RELEASE_TASK -> request.getReleaseTask().getReceipt();
            default -> request.getExtendLease().getReceipt();
        };
    }

    /** Returns null unless {@code text} has the form of a receipt. */
    public static @Nullable Receipt parse(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return parse(bytes, 0, bytes.length);
    }

    /** The text is a range of {@code bytes}. */
    public static @Nullable Receipt parse(byte[] bytes, int offset, int length) {
        boolean isLong = length == LONG_BYTES / 3 * 4;
        if (!isLong && length != SHORT_BYTES / 3 * 4) return null;
        byte[] input;
        try {
            input = Base64.getUrlDecoder().decode(Arrays.copyOfRange(bytes, offset, offset + length));
        } catch (IllegalArgumentException notBase64) {
            return null;
        }
        if (input.length != (isLong ? LONG_BYTES : SHORT_BYTES)
                || input[0] != (isLong ? LONG_VERSION : SHORT_VERSION)
                || input[1] != TASK_ROW_BYTES) return null;
        long historyId = isLong ? BigEndian.getLong(input, SHORT_BYTES + 1) : NO_HISTORY_ID;
        if (isLong && (input[SHORT_BYTES] != 0 || historyId == NO_HISTORY_ID)) return null;
        // The key of another table names no task.
        if (input[TASK_ROW_OFFSET] != RowKeys.TASK) return null;
        return new Receipt(
                BigEndian.getInt(input, SHARD_OFFSET),
                BigEndian.getLong(input, EPOCH_OFFSET),
                RowDigest.fromRowKey(input, TASK_ROW_OFFSET),
                BigEndian.getLong(input, TASK_ID_OFFSET),
                BigEndian.getInt(input, ATTEMPT_OFFSET),
                BigEndian.getLong(input, SECRET_OFFSET),
                historyId);
    }

    public String format() {
        return new String(encodeText(), UTF_8);
    }

    /** Returns {@link #format} in ASCII. */
    public byte[] encodeText() {
        boolean isLong = historyId != NO_HISTORY_ID;
        byte[] output = new byte[isLong ? LONG_BYTES : SHORT_BYTES];
        output[0] = isLong ? LONG_VERSION : SHORT_VERSION;
        output[1] = TASK_ROW_BYTES;
        BigEndian.putInt(output, SHARD_OFFSET, shard);
        BigEndian.putLong(output, EPOCH_OFFSET, tenureEpoch);
        taskRow.putRowKey(output, TASK_ROW_OFFSET, RowKeys.TASK);
        BigEndian.putLong(output, TASK_ID_OFFSET, taskId);
        BigEndian.putInt(output, ATTEMPT_OFFSET, attempt);
        BigEndian.putLong(output, SECRET_OFFSET, secret);
        if (isLong) BigEndian.putLong(output, SHORT_BYTES + 1, historyId);
        return Base64.getUrlEncoder().encode(output);
    }
}
