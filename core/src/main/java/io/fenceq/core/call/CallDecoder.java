package io.fenceq.core.call;

import com.google.protobuf.Parser;
import io.fenceq.core.common.HeapSizes;
import io.fenceq.core.common.Receipt;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.TaskBody;
import io.fenceq.protocol.v1.CallOrder;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTasksRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.wire.FieldReader;
import io.fenceq.protocol.wire.FieldWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the requests of a gateway's frame, which the gateway has validated. It reads in place the fields that every enqueue
 * or completion has, and leaves all others to the generated parsers. Not thread-safe.
 */
public final class CallDecoder {
    private static final byte[] NO_TEXT = new byte[0];

    private final LongArrayList queueIds = new LongArrayList();
    private final IntArrayList callIds = new IntArrayList();
    private final FieldWriter otherFields = new FieldWriter();
    private final FieldWriter taskOptions = new FieldWriter();
    private final FieldWriter headers = new FieldWriter();
    private final FieldWriter body = new FieldWriter();

    /** Returns the next calls of {@code GatewayFrame.requests}. They share no memory with {@code input}. */
    public List<ShardCall> decodeCalls(FieldReader input, int maxCount, ShardCall.Responder responder) {
        List<ShardCall> calls = new ArrayList<>();
        while (input.hasRemaining() && calls.size() < maxCount) {
            var call = new ShardCall(responder);
            int outerEndOffset = input.enterDelimitedMessage();
            decodeEnvelope(input, call);
            input.exitMessage(outerEndOffset);
            calls.add(call);
        }
        return calls;
    }

    private void decodeEnvelope(FieldReader input, ShardCall call) {
        int startOffset = input.getPosition();
        boolean isDecoded = false;
        queueIds.clear();
        callIds.clear();
        otherFields.clear();
        while (input.hasRemaining()) {
            switch (input.readFieldNumber()) {
                case ShardRequest.ID_FIELD_NUMBER -> call.id = input.readVarint();
                case ShardRequest.SHARD_FIELD_NUMBER -> call.shard = (int) input.readVarint();
                case ShardRequest.QUEUE_IDS_FIELD_NUMBER -> decodeQueueIds(input);
                case ShardRequest.CALL_IDS_FIELD_NUMBER -> decodeCallIds(input);
                case ShardRequest.CALL_ID_PREFIX_FIELD_NUMBER -> call.callIdPrefix = input.readFixed32();
                case ShardRequest.IS_IN_DOUBT_FIELD_NUMBER -> call.isInDoubt = input.readVarint() != 0;
                case ShardRequest.GROUP_ID_FIELD_NUMBER -> call.groupId = input.readVarint();
                case ShardRequest.SPLIT_COUNT_FIELD_NUMBER -> call.splitCount = (int) input.readVarint();
                case ShardRequest.IS_OVER_GATEWAY_SHARE_FIELD_NUMBER ->
                    call.isOverGatewayShare = input.readVarint() != 0;
                case ShardRequest.DEADLINE_MILLIS_FIELD_NUMBER -> call.deadlineMillis = input.readVarint();
                case ShardRequest.EXTENSION_MILLIS_FIELD_NUMBER -> call.extensionMillis = input.readVarint();
                case ShardRequest.TRANSIT_MILLIS_FIELD_NUMBER -> call.transitMillis = input.readVarint();
                case ShardRequest.CALL_ORDER_FIELD_NUMBER -> {
                    int outerEndOffset = input.enterMessage();
                    call.callOrder = input.parseFrom(input.getPosition(), CallOrder.parser());
                    input.exitMessage(outerEndOffset);
                }
                case ShardRequest.REQUEST_FIELD_NUMBER -> {
                    int outerEndOffset = input.enterMessage();
                    isDecoded = decodeRequest(input, call);
                    input.exitMessage(outerEndOffset);
                }
                default -> copyField(input, otherFields);
            }
        }
        if (!callIds.isEmpty()) call.callId = callIds.getInt(0);
        if (!isDecoded) {
            setParsedRequest(call, input.parseFrom(startOffset, ShardRequest.parser()));
            return;
        }
        if (otherFields.size() > 0) call.request = parseFields(otherFields, ShardRequest.parser());
        for (int index = 0; index < call.tasks.size(); index++) {
            call.tasks.get(index).queueId = queueIds.getLong(index);
            call.tasks.get(index).setCallId(call.callIdPrefix, callIds.getInt(index));
        }
    }

    private static void setParsedRequest(ShardCall call, ShardRequest request) {
        Request clientRequest = request.getRequest();
        call.request = request;
        call.clientRequestId = clientRequest.getId();
        call.heapBytes = HeapSizes.estimateRequest(clientRequest);
        call.receipt = Receipt.parse(Receipt.getText(clientRequest));
    }

    private void decodeQueueIds(FieldReader input) {
        if (!input.isLengthDelimited()) {
            queueIds.add(input.readVarint());
            return;
        }
        int outerEndOffset = input.enterMessage();
        while (input.hasRemaining()) queueIds.add(input.readRawVarint());
        input.exitMessage(outerEndOffset);
    }

    private void decodeCallIds(FieldReader input) {
        if (!input.isLengthDelimited()) {
            callIds.add(input.readFixed32());
            return;
        }
        int outerEndOffset = input.enterMessage();
        while (input.hasRemaining()) callIds.add(input.readRawFixed32());
        input.exitMessage(outerEndOffset);
    }

    /** Returns false unless the client's request is an enqueue, or a completion without a next step. */
    private boolean decodeRequest(FieldReader input, ShardCall call) {
        call.heapBytes = input.getRemainingBytes();
        while (input.hasRemaining()) {
            switch (input.readFieldNumber()) {
                case Request.ID_FIELD_NUMBER -> call.clientRequestId = input.readVarint();
                case Request.TIMEOUT_MILLIS_FIELD_NUMBER -> call.timeoutMillis = (int) input.readVarint();
                case Request.ENQUEUE_TASK_FIELD_NUMBER -> call.tasks = List.of(decodeTask(input));
                case Request.ENQUEUE_TASKS_FIELD_NUMBER -> {
                    call.isBatch = true;
                    call.tasks = decodeBatch(input);
                }
                case Request.COMPLETE_TASK_FIELD_NUMBER -> call.receipt = decodePlainCompletion(input);
                default -> input.skipValue();
            }
        }
        return call.isEnqueue() || call.receipt != null;
    }

    private static @Nullable Receipt decodePlainCompletion(FieldReader input) {
        int outerEndOffset = input.enterMessage();
        Receipt receipt = null;
        if (input.hasRemaining() && input.readFieldNumber() == CompleteTaskRequest.RECEIPT_FIELD_NUMBER) {
            int length = input.readLength();
            int offset = input.skipBytes(length);
            if (!input.hasRemaining()) receipt = Receipt.parse(input.getArray(), offset, length);
        }
        input.exitMessage(outerEndOffset);
        return receipt;
    }

    private List<NewTask> decodeBatch(FieldReader input) {
        int outerEndOffset = input.enterMessage();
        List<NewTask> tasks = new ArrayList<>(1);
        while (input.hasRemaining()) {
            if (input.readFieldNumber() == EnqueueTasksRequest.TASKS_FIELD_NUMBER) tasks.add(decodeTask(input));
            else input.skipValue();
        }
        input.exitMessage(outerEndOffset);
        return tasks;
    }

    private NewTask decodeTask(FieldReader input) {
        int outerEndOffset = input.enterMessage();
        byte[] taskKey = NO_TEXT;
        byte[] orderingKey = NO_TEXT;
        int payloadOffset = 0;
        int payloadLength = 0;
        headers.clear();
        taskOptions.clear();
        while (input.hasRemaining()) {
            switch (input.readFieldNumber()) {
                case EnqueueTaskRequest.QUEUE_FIELD_NUMBER -> input.skipValue();
                case EnqueueTaskRequest.TASK_KEY_FIELD_NUMBER -> taskKey = input.readBytes();
                case EnqueueTaskRequest.ORDERING_KEY_FIELD_NUMBER -> orderingKey = input.readBytes();
                case EnqueueTaskRequest.PAYLOAD_FIELD_NUMBER -> {
                    payloadLength = input.readLength();
                    payloadOffset = input.skipBytes(payloadLength);
                }
                case EnqueueTaskRequest.HEADERS_FIELD_NUMBER -> headers.copyBytes(TaskBody.HEADERS_FIELD_NUMBER, input);
                default -> copyField(input, taskOptions);
            }
        }
        input.exitMessage(outerEndOffset);

        body.clear();
        if (payloadLength > 0)
            body.writePresentBytes(TaskBody.PAYLOAD_FIELD_NUMBER, input.getArray(), payloadOffset, payloadLength);
        int bodyPayloadOffset = body.size() - payloadLength;
        body.writeRawBytes(headers.getArray(), 0, headers.size());
        EnqueueTaskRequest options = taskOptions.size() == 0
                ? EnqueueTaskRequest.getDefaultInstance()
                : parseFields(taskOptions, EnqueueTaskRequest.parser());
        return new NewTask(taskKey, orderingKey, body.toByteArray(), bodyPayloadOffset, payloadLength, options);
    }

    private static void copyField(FieldReader input, FieldWriter output) {
        input.skipValue();
        output.writeRawBytes(input.getArray(), input.getFieldOffset(), input.getPosition() - input.getFieldOffset());
    }

    private static <M> M parseFields(FieldWriter fields, Parser<M> parser) {
        return new FieldReader(fields.getArray(), 0, fields.size()).parseFrom(0, parser);
    }
}
