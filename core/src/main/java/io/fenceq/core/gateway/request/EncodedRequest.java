package io.fenceq.core.gateway.request;

import static com.google.protobuf.CodedOutputStream.computeMessageSize;
import static com.google.protobuf.CodedOutputStream.computeTagSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32Size;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeUInt64Size;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.fenceq.core.common.HeapSizes;
import io.fenceq.core.common.Receipt;
import io.fenceq.core.common.StepKey;
import io.fenceq.protocol.Partitioning;
import io.fenceq.protocol.v1.CallOrder;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.Predecessor;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.wire.FieldReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A valid enqueue of one task, with at most an ordering key, a fairness key, headers, a call ID and a predecessor in its queue, or a completion without a next step. It is a range of its frame's array.
 *
 * <p>This class refuses nothing. A request that it does not recognize is parsed and goes to {@link RequestValidator}.
 */
public final class EncodedRequest {
    private static final byte[] STEP_PREFIX = StepKey.PREFIX.getBytes(UTF_8);
    private static final int ABSENT = -1;
    private static final int MAX_CALL_ORDER_BYTES = 32;
    private static final int MAP_KEY_FIELD_NUMBER = 1;
    private static final int MAP_VALUE_FIELD_NUMBER = 2;

    public final byte[] bytes;
    public final int offset;
    public final int length;

    private long id;
    private boolean hasTimeout;
    private @Nullable CallOrder callOrder;
    private @Nullable IntArrayList headerNameHashes;
    private @Nullable String queue;
    private @Nullable Receipt receipt;
    private int taskKeyOffset;
    private int taskKeyLength = ABSENT;
    private int orderingKeyOffset;
    private int orderingKeyLength = ABSENT;

    private EncodedRequest(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.offset = offset;
        this.length = length;
    }

    /** Returns null for every other request. Throws {@link IllegalArgumentException} if the encoding is malformed. */
    static @Nullable EncodedRequest decode(byte[] bytes, int offset, int length) {
        var request = new EncodedRequest(bytes, offset, length);
        return request.readRequest(new FieldReader(bytes, offset, length)) ? request : null;
    }

    /** Parses the bytes of a request that {@link #decode} has recognized. */
    public static Request parseRequest(byte[] bytes, int offset, int length) {
        return new FieldReader(bytes, offset, length).parseFrom(offset, Request.parser());
    }

    public Request toMessage() {
        return parseRequest(bytes, offset, length);
    }

    public long getId() {
        return id;
    }

    public boolean hasTimeout() {
        return hasTimeout;
    }

    public @Nullable CallOrder getCallOrder() {
        return callOrder;
    }

    /** Equals {@link HeapSizes#estimateRequest}. */
    public int estimateHeapBytes() {
        return length + (headerNameHashes == null ? 0 : headerNameHashes.size() * HeapSizes.MAP_ENTRY_OVERHEAD_BYTES);
    }

    /** Returns null for a completion. The name is not validated; only a valid one has a route. */
    public @Nullable String getQueue() {
        return queue;
    }

    /** Returns null for an enqueue. The receipt's shard is not validated. */
    public @Nullable Receipt getReceipt() {
        return receipt;
    }

    public String getTaskKey() {
        return new String(bytes, taskKeyOffset, taskKeyLength, UTF_8);
    }

    public int getPartition(int partitionCount) {
        return orderingKeyLength == ABSENT
                ? Partitioning.getPartition(bytes, taskKeyOffset, taskKeyLength, partitionCount)
                : Partitioning.getPartition(bytes, orderingKeyOffset, orderingKeyLength, partitionCount);
    }

    /**
     * Accepts only the shortest encoding of the decoded values. That excludes repeated fields and overlong varints, which a
     * generated parser may read differently.
     */
    private boolean readRequest(FieldReader input) {
        int timeoutBytes = 0;
        int operationBytes = 0;
        while (input.hasRemaining()) {
            int fieldNumber = input.readFieldNumber();
            switch (fieldNumber) {
                case Request.ID_FIELD_NUMBER -> id = input.readVarint();
                case Request.TIMEOUT_MILLIS_FIELD_NUMBER ->
                    timeoutBytes = computeUInt32Size(fieldNumber, (int) input.readVarint());
                case Request.CALL_ORDER_FIELD_NUMBER -> {
                    int outerEndOffset = input.enterMessage();
                    if (input.getRemainingBytes() > MAX_CALL_ORDER_BYTES) return false;
                    callOrder = input.parseFrom(input.getPosition(), CallOrder.parser());
                    input.exitMessage(outerEndOffset);
                }
                case Request.ENQUEUE_TASK_FIELD_NUMBER, Request.COMPLETE_TASK_FIELD_NUMBER -> {
                    int outerEndOffset = input.enterMessage();
                    int contentBytes =
                            fieldNumber == Request.ENQUEUE_TASK_FIELD_NUMBER ? readTask(input) : readCompletion(input);
                    if (contentBytes == ABSENT) return false;
                    operationBytes = computeFieldSize(contentBytes);
                    input.exitMessage(outerEndOffset);
                }
                default -> {
                    return false;
                }
            }
        }
        hasTimeout = timeoutBytes > 0;
        int idBytes = id > 0 ? computeUInt64Size(Request.ID_FIELD_NUMBER, id) : 0;
        int orderBytes = callOrder == null ? 0 : computeMessageSize(Request.CALL_ORDER_FIELD_NUMBER, callOrder);
        return operationBytes > 0 && idBytes + orderBytes + timeoutBytes + operationBytes == length;
    }

    /** Returns the size of the task's shortest encoding, or {@link #ABSENT} if the task is not recognized. */
    private int readTask(FieldReader input) {
        int payloadLength = ABSENT;
        int headerBytes = 0;
        int predecessorBytes = 0;
        int callIdBytes = 0;
        int fairnessKeyBytes = 0;
        while (input.hasRemaining()) {
            int fieldNumber = input.readFieldNumber();
            if (!input.isLengthDelimited()) {
                if (fieldNumber != EnqueueTaskRequest.CALL_ID_FIELD_NUMBER) return ABSENT;
                callIdBytes = readCallId(input, fieldNumber);
                continue;
            }
            int valueLength = input.readLength();
            int valueOffset = input.skipBytes(valueLength);
            switch (fieldNumber) {
                case EnqueueTaskRequest.QUEUE_FIELD_NUMBER -> {
                    if (!isKey(valueOffset, valueLength)) return ABSENT;
                    queue = new String(bytes, valueOffset, valueLength, ISO_8859_1);
                }
                case EnqueueTaskRequest.TASK_KEY_FIELD_NUMBER -> {
                    taskKeyOffset = valueOffset;
                    taskKeyLength = valueLength;
                }
                case EnqueueTaskRequest.ORDERING_KEY_FIELD_NUMBER -> {
                    orderingKeyOffset = valueOffset;
                    orderingKeyLength = valueLength;
                }
                case EnqueueTaskRequest.FAIRNESS_KEY_FIELD_NUMBER -> {
                    if (!isKey(valueOffset, valueLength)) return ABSENT;
                    // Its tag takes two bytes.
                    fairnessKeyBytes = 1 + computeFieldSize(valueLength);
                }
                case EnqueueTaskRequest.PAYLOAD_FIELD_NUMBER -> payloadLength = valueLength;
                case EnqueueTaskRequest.HEADERS_FIELD_NUMBER -> {
                    if (!readHeader(new FieldReader(bytes, valueOffset, valueLength))) return ABSENT;
                    headerBytes += computeFieldSize(valueLength);
                }
                case EnqueueTaskRequest.AFTER_FIELD_NUMBER -> {
                    if (!isPredecessor(new FieldReader(bytes, valueOffset, valueLength))) return ABSENT;
                    predecessorBytes = computeTagSize(fieldNumber) + computeUInt32SizeNoTag(valueLength) + valueLength;
                }
                default -> {
                    return ABSENT;
                }
            }
        }
        if (queue == null
                || headerBytes > FieldChecks.MAX_HEADER_BYTES
                || payloadLength == ABSENT
                || payloadLength > FieldChecks.MAX_PAYLOAD_BYTES
                || !isKey(taskKeyOffset, taskKeyLength)
                || hasStepPrefix()
                || (orderingKeyLength != ABSENT && !isKey(orderingKeyOffset, orderingKeyLength))) return ABSENT;
        return headerBytes
                + predecessorBytes
                + callIdBytes
                + fairnessKeyBytes
                + computeFieldSize(queue.length())
                + computeFieldSize(taskKeyLength)
                + computeFieldSize(payloadLength)
                + computeFieldSize(orderingKeyLength);
    }

    /** Returns the size of the field's shortest encoding. */
    private static int readCallId(FieldReader input, int fieldNumber) {
        long callId = input.readVarint();
        return callId == 0 ? 0 : computeUInt64Size(fieldNumber, callId);
    }

    /** Returns false unless it follows both keys of its task, names no queue, and is valid and in its shortest encoding. */
    private boolean isPredecessor(FieldReader input) {
        int messageBytes = input.getRemainingBytes();
        int keyLength = readText(input, Predecessor.TASK_KEY_FIELD_NUMBER);
        if (keyLength <= 0
                || keyLength > FieldChecks.MAX_KEY_BYTES
                || taskKeyLength == ABSENT
                || orderingKeyLength == ABSENT) return false;
        int keyEndOffset = input.getPosition();
        if (Arrays.equals(
                bytes, keyEndOffset - keyLength, keyEndOffset, bytes, taskKeyOffset, taskKeyOffset + taskKeyLength))
            return false;
        int digestBytes = 0;
        int callIdBytes = 0;
        while (input.hasRemaining()) {
            int fieldNumber = input.readFieldNumber();
            switch (fieldNumber) {
                case Predecessor.CONTENT_DIGEST_FIELD_NUMBER ->
                    digestBytes = computeUInt64Size(fieldNumber, input.readVarint());
                case Predecessor.CALL_ID_FIELD_NUMBER -> callIdBytes = readCallId(input, fieldNumber);
                default -> {
                    return false;
                }
            }
        }
        return computeFieldSize(keyLength) + digestBytes + callIdBytes == messageBytes;
    }

    /** Returns false unless the entry is a name and a value in their shortest encoding, and the name's hash is new. */
    private boolean readHeader(FieldReader entry) {
        int entryBytes = entry.getRemainingBytes();
        int nameLength = readText(entry, MAP_KEY_FIELD_NUMBER);
        if (nameLength == ABSENT) return false;
        int nameHash = ByteBuffer.wrap(bytes, entry.getPosition() - nameLength, nameLength)
                .hashCode();
        int valueLength = readText(entry, MAP_VALUE_FIELD_NUMBER);
        if (headerNameHashes == null) headerNameHashes = new IntArrayList();
        if (valueLength == ABSENT || headerNameHashes.contains(nameHash)) return false;
        headerNameHashes.add(nameHash);
        return headerNameHashes.size() <= FieldChecks.MAX_HEADERS
                && computeFieldSize(nameLength) + computeFieldSize(valueLength) == entryBytes;
    }

    /** Returns the length of the next field, or {@link #ABSENT} unless it has {@code fieldNumber} and is UTF-8. */
    private int readText(FieldReader input, int fieldNumber) {
        if (!input.hasRemaining() || input.readFieldNumber() != fieldNumber) return ABSENT;
        int textLength = input.readLength();
        return Utf8.isWellFormed(bytes, input.skipBytes(textLength), textLength) ? textLength : ABSENT;
    }

    /** Like {@link #readTask}. */
    private int readCompletion(FieldReader input) {
        if (!input.hasRemaining() || input.readFieldNumber() != CompleteTaskRequest.RECEIPT_FIELD_NUMBER) return ABSENT;
        int receiptLength = input.readLength();
        receipt = Receipt.parse(bytes, input.skipBytes(receiptLength), receiptLength);
        return receipt == null ? ABSENT : computeFieldSize(receiptLength);
    }

    /** For a length-delimited field whose tag takes one byte. */
    private static int computeFieldSize(int valueLength) {
        return valueLength == ABSENT ? 0 : 1 + computeUInt32SizeNoTag(valueLength) + valueLength;
    }

    private boolean isKey(int keyOffset, int keyLength) {
        return keyLength > 0
                && keyLength <= FieldChecks.MAX_KEY_BYTES
                && Utf8.isWellFormed(bytes, keyOffset, keyLength);
    }

    private boolean hasStepPrefix() {
        int endOffset = taskKeyOffset + Math.min(taskKeyLength, STEP_PREFIX.length);
        return Arrays.equals(bytes, taskKeyOffset, endOffset, STEP_PREFIX, 0, STEP_PREFIX.length);
    }
}
