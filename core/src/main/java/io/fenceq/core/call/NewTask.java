package io.fenceq.core.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.format.BigEndian;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import org.jspecify.annotations.Nullable;

/** One task of an enqueue, in the form in which its row keeps it. */
public final class NewTask {
    /** In UTF-8, like {@link #orderingKey}. */
    public final byte[] taskKey;
    /** Empty if the task has none. */
    public final byte[] orderingKey;
    /** An encoded {@code TaskBody}, which begins with the payload's field. */
    public final byte[] body;

    public final int payloadOffset;
    public final int payloadLength;
    /** The fields of the request that few tasks have: delays, deduplication, the predecessor and the call ID. */
    public final EnqueueTaskRequest options;

    // From the envelope, which can follow the task in the encoding.
    public long queueId;
    /** With {@link #callIdPrefix}, the two halves of the client's call ID if it has one, and otherwise of the gateway's. */
    public int callId;

    public int callIdPrefix;

    private @Nullable RowDigest taskRow;
    private @Nullable RowDigest keyRow;

    NewTask(
            byte[] taskKey,
            byte[] orderingKey,
            byte[] body,
            int payloadOffset,
            int payloadLength,
            EnqueueTaskRequest options) {
        this.taskKey = taskKey;
        this.orderingKey = orderingKey;
        this.body = body;
        this.payloadOffset = payloadOffset;
        this.payloadLength = payloadLength;
        this.options = options;
    }

    void setCallId(int gatewayPrefix, int gatewayCallId) {
        long clientCallId = options.getCallId();
        callIdPrefix = clientCallId == 0 ? gatewayPrefix : (int) (clientCallId >>> Integer.SIZE);
        callId = clientCallId == 0 ? gatewayCallId : (int) clientCallId;
    }

    public long getFullCallId() {
        return BigEndian.joinHalves(callIdPrefix, callId);
    }

    /** The owner calls it once, on the task's arrival. */
    public void digestKeys(RowKeys rowKeys, long groupId) {
        taskRow = rowKeys.digestKey(queueId, taskKey);
        if (orderingKey.length > 0) keyRow = rowKeys.digestKey(groupId, orderingKey);
    }

    public RowDigest getTaskRow() {
        return requireNonNull(taskRow);
    }

    /** Returns null if the task has no ordering key. */
    public @Nullable RowDigest getKeyRow() {
        return keyRow;
    }

    public String getTaskKey() {
        return new String(taskKey, UTF_8);
    }
}
