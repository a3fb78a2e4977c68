package io.fenceq.core.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceq.core.common.Receipt;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.TaskBody;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.Deduplication;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTasksRequest;
import io.fenceq.protocol.v1.FailTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.wire.FieldReader;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CallDecoderTest {
    private static final int FRAME_COUNT = 50;
    private static final int CALLS_PER_FRAME = 20;
    private static final Receipt RECEIPT = new Receipt(3, 4, new RowDigest(5, 6), 7, 8, 9, 10);

    private final CallDecoder decoder = new CallDecoder();

    @Test
    void enqueuesHaveTheFieldsOfTheGeneratedClasses() throws InvalidProtocolBufferException {
        var random = new Random(1);
        List<ShardRequest> requests = new ArrayList<>();
        List<ShardCall> calls = new ArrayList<>();
        for (int frame = 0; frame < FRAME_COUNT; frame++) {
            List<ShardRequest> frameRequests = new ArrayList<>();
            for (int i = 0; i < CALLS_PER_FRAME; i++) frameRequests.add(createEnqueue(random));
            requests.addAll(frameRequests);
            calls.addAll(decodeCalls(frameRequests));
        }

        // Comparing after the last frame also shows that no call refers to a reused buffer.
        assertEquals(requests.size(), calls.size());
        for (int i = 0; i < calls.size(); i++) assertEquals(requests.get(i), rebuildEnqueue(calls.get(i)));
    }

    @Test
    void plainCompletionNeedsNoMessage() {
        Request.Builder completion = Request.newBuilder()
                .setId(2)
                .setCompleteTask(CompleteTaskRequest.newBuilder().setReceipt(RECEIPT.format()));

        ShardCall call = decodeCall(completion);

        assertEquals(RECEIPT, call.receipt);
        assertEquals(2, call.clientRequestId);
        assertEquals(ShardRequest.getDefaultInstance(), call.request);
    }

    @Test
    void otherRequestsKeepTheirMessage() {
        Request.Builder failure = Request.newBuilder()
                .setId(2)
                .setFailTask(FailTaskRequest.newBuilder().setReceipt(RECEIPT.format()));
        Request.Builder malformedCompletion = Request.newBuilder()
                .setCompleteTask(CompleteTaskRequest.newBuilder().setReceipt("malformed"));

        assertEquals(failure.build(), decodeCall(failure).request.getRequest());
        assertEquals(RECEIPT, decodeCall(failure).receipt);
        assertEquals(
                malformedCompletion.build(),
                decodeCall(malformedCompletion).request.getRequest());
        assertNull(decodeCall(malformedCompletion).receipt);
    }

    private ShardCall decodeCall(Request.Builder request) {
        return decodeCalls(List.of(
                        ShardRequest.newBuilder().setId(1).setRequest(request).build()))
                .get(0);
    }

    private List<ShardCall> decodeCalls(List<ShardRequest> requests) {
        var frame = new FieldWriter();
        requests.forEach(frame::writeDelimitedMessage);
        return decoder.decodeCalls(new FieldReader(frame.getArray(), 0, frame.size()), requests.size(), null);
    }

    private static ShardRequest createEnqueue(Random random) {
        ShardRequest.Builder envelope = ShardRequest.newBuilder()
                .setId(random.nextLong())
                .setShard(random.nextInt(1_024))
                .setCallIdPrefix(random.nextInt())
                .setIsInDoubt(random.nextBoolean())
                .setGroupId(random.nextLong())
                .setIsOverGatewayShare(random.nextBoolean())
                .setDeadlineMillis(random.nextLong())
                .setExtensionMillis(random.nextInt(10))
                .setTransitMillis(random.nextInt(10))
                .setIsFromOtherHistory(random.nextBoolean());
        var batch = EnqueueTasksRequest.newBuilder();
        boolean isBatch = random.nextBoolean();
        for (int count = isBatch ? 1 + random.nextInt(4) : 1; count > 0; count--) {
            envelope.addQueueIds(random.nextLong()).addCallIds(random.nextInt());
            batch.addTasks(createTask(random));
        }
        Request.Builder request = Request.newBuilder().setId(random.nextLong()).setTimeoutMillis(random.nextInt(9_000));
        return envelope.setRequest(isBatch ? request.setEnqueueTasks(batch) : request.setEnqueueTask(batch.getTasks(0)))
                .build();
    }

    private static EnqueueTaskRequest.Builder createTask(Random random) {
        // The large payloads make some frames exceed the decoder's reused buffer.
        byte[] payload = new byte[random.nextInt(10) == 0 ? 60_000 : random.nextInt(3) * 100];
        random.nextBytes(payload);
        var task = EnqueueTaskRequest.newBuilder()
                .setTaskKey("k\u00e9y-" + random.nextInt())
                .setPayload(ByteString.copyFrom(payload));
        if (random.nextBoolean()) task.setOrderingKey("account-" + random.nextInt());
        for (int count = random.nextInt(3); count > 0; count--) task.putHeaders("name-" + count, "value-" + count);
        if (random.nextInt(4) == 0) task.setDelayMillis(random.nextInt(1_000));
        if (random.nextInt(4) == 0)
            task.setDeduplication(Deduplication.newBuilder().setId("id-" + random.nextInt()));
        return task;
    }

    private static ShardRequest rebuildEnqueue(ShardCall call) throws InvalidProtocolBufferException {
        ShardRequest.Builder envelope = call.request.toBuilder()
                .setId(call.id)
                .setShard(call.shard)
                .setCallIdPrefix(call.callIdPrefix)
                .setIsInDoubt(call.isInDoubt)
                .setGroupId(call.groupId)
                .setIsOverGatewayShare(call.isOverGatewayShare)
                .setDeadlineMillis(call.deadlineMillis)
                .setExtensionMillis(call.extensionMillis)
                .setTransitMillis(call.transitMillis);
        var batch = EnqueueTasksRequest.newBuilder();
        for (NewTask task : call.tasks) {
            envelope.addQueueIds(task.queueId).addCallIds(task.callId);
            TaskBody body = TaskBody.parseFrom(task.body);
            assertEquals(body.getPayload(), ByteString.copyFrom(task.body, task.payloadOffset, task.payloadLength));
            EnqueueTaskRequest.Builder request = task.options.toBuilder()
                    .setTaskKey(task.getTaskKey())
                    .setPayload(body.getPayload())
                    .putAllHeaders(body.getHeadersMap());
            if (task.orderingKey.length > 0) request.setOrderingKey(new String(task.orderingKey, UTF_8));
            batch.addTasks(request);
        }
        Request.Builder request =
                Request.newBuilder().setId(call.clientRequestId).setTimeoutMillis(call.timeoutMillis);
        return envelope.setRequest(
                        call.isBatch ? request.setEnqueueTasks(batch) : request.setEnqueueTask(batch.getTasks(0)))
                .build();
    }
}
