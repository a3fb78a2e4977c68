package io.fenceq.broker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.protocol.IdempotencyKeys;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTasksRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.fenceq.protocol.v1.LeaseTasksRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.NextStep;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Subscription;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class GrpcApiTest {
    private static final EnqueueTaskRequest TASK = EnqueueTaskRequest.newBuilder()
            .setQueue("empty")
            .setTaskKey("a")
            .setPayload(ByteString.EMPTY)
            .build();
    private static final UnknownFieldSet UNKNOWN_FIELD = UnknownFieldSet.newBuilder()
            .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    private static TestBroker broker;
    private static Channel channel;
    private static FenceqGrpc.FenceqBlockingStub stub;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record BadMessage(String name, byte[] bytes, ErrorCode expectedCode) {
        @Override
        public String toString() {
            return name;
        }
    }

    @BeforeAll
    static void startBroker() throws Exception {
        broker = TestBroker.start();
        broker.createQueue("empty");
        channel = broker.openChannel();
        stub = FenceqGrpc.newBlockingStub(channel);
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    @AfterEach
    void checkThatBrokerServesAndHasNoRefusedTask() throws Exception {
        assertEquals(0, broker.countTasks("empty"));
    }

    @Test
    void carriesTaskThroughUnaryCalls() throws Exception {
        broker.createQueue("unary");
        long taskId =
                stub.enqueueTask(TASK.toBuilder().setQueue("unary").build()).getTaskId();
        LeasedTask task = stub.leaseTasks(LeaseTasksRequest.newBuilder()
                        .addQueues("unary")
                        .setWaitMillis(20_000)
                        .build())
                .getTasks(0);
        assertEquals(taskId, task.getTaskId());
        assertEquals(IdempotencyKeys.computeKey(task), task.getIdempotencyKey());
        assertFalse(stub.completeTask(CompleteTaskRequest.newBuilder()
                        .setReceipt(task.getReceipt())
                        .build())
                .getDuplicate());
    }

    @Test
    void pushesLargestPayloadOverStream() throws Exception {
        broker.createQueue("pushed");
        byte[] payload = new byte[1 << 20];
        new Random(1).nextBytes(payload);
        TestStream stream = new TestStream(channel).startReading();
        stream.sendFrame(ClientFrame.newBuilder()
                .setSubscription(Subscription.newBuilder().addQueues("pushed").setSessionId(1))
                .setCredits(1)
                .setWorkerTimeMillis(1)
                .addRequests(Request.newBuilder()
                        .setEnqueueTask(TASK.toBuilder().setQueue("pushed").setPayload(ByteString.copyFrom(payload)))));
        LeasedTask task =
                stream.waitForFrame(frame -> frame.getTasksCount() > 0).getTasks(0);
        assertArrayEquals(payload, task.getPayload().toByteArray());
        assertEquals(IdempotencyKeys.computeKey(task), task.getIdempotencyKey());
        stream.call.cancel("the test has ended", null);
    }

    @Test
    void answersRequestsSentBeforeHalfClose() throws Exception {
        broker.createQueue("half-closed");
        TestStream stream = new TestStream(channel).startReading();
        stream.sendRequests(List.of(createRequest(1, TASK.toBuilder().setQueue("half-closed"))));
        stream.call.halfClose();
        assertEquals(Status.Code.OK, stream.waitForStatus().getCode());
        assertEquals(1, stream.countResponses());
    }

    static Stream<BadMessage> listUnreadableMessages() {
        return Stream.of(
                new BadMessage("truncated field", new byte[] {0x0a, 0x7f}, ErrorCode.INVALID_ARGUMENT),
                new BadMessage("invalid UTF-8", new byte[] {0x12, 3, 0x0a, 1, (byte) 0xff}, ErrorCode.INVALID_ARGUMENT),
                new BadMessage("unknown field", UNKNOWN_FIELD.toByteArray(), ErrorCode.INVALID_ARGUMENT),
                new BadMessage("oversized", new byte[ClientLimits.MAX_MESSAGE_BYTES + 1], ErrorCode.PAYLOAD_TOO_LARGE));
    }

    @ParameterizedTest
    @MethodSource("listUnreadableMessages")
    void refusesUnreadableUnaryMessage(BadMessage message) {
        var method = TestStream.acceptRawRequests(FenceqGrpc.getEnqueueTaskMethod());
        assertRefused(
                Status.Code.INVALID_ARGUMENT,
                message.expectedCode(),
                () -> ClientCalls.blockingUnaryCall(channel, method, CallOptions.DEFAULT, message.bytes()));
    }

    @ParameterizedTest
    @MethodSource("listUnreadableMessages")
    void endsStreamAtUnreadableMessageAfterAnsweringEarlierRequests(BadMessage message) throws Exception {
        TestStream stream = new TestStream(channel).startReading();
        stream.sendRequests(List.of(createRequest(1, TASK.toBuilder().setQueue("missing"))));
        stream.call.sendMessage(message.bytes());
        assertEquals(message.expectedCode(), stream.waitForProblem().getCode());
        assertEquals(1, stream.countResponses());
    }

    @Test
    void decompressesUnaryMessageUpToTheSizeLimit() throws Exception {
        broker.createQueue("gzip");
        var compressingStub = stub.withCompression("gzip");
        var oversized = TASK.toBuilder().setPayload(ByteString.copyFrom(new byte[ClientLimits.MAX_MESSAGE_BYTES]));

        assertFalse(compressingStub
                .enqueueTask(TASK.toBuilder().setQueue("gzip").build())
                .getDuplicate());
        var failure = assertThrows(StatusRuntimeException.class, () -> compressingStub.enqueueTask(oversized.build()));
        assertTrue(failure.getMessage().contains("the message exceeds"), failure.getMessage());
    }

    @Test
    void escapesClientTextInStatusDescription() {
        var task = TASK.toBuilder().setQueue("é%41\r\n").build();

        var failure = assertThrows(StatusRuntimeException.class, () -> stub.enqueueTask(task));

        assertEquals(
                "INVALID_ARGUMENT: "
                        + failure.getTrailers().get(Problems.TRAILER).getDetail(),
                failure.getStatus().getDescription());
    }

    @Test
    void refusesInvalidUnaryRequests() {
        assertRefused(
                Status.Code.INVALID_ARGUMENT,
                ErrorCode.INVALID_ARGUMENT,
                () -> stub.enqueueTask(TASK.toBuilder().clearTaskKey().build()));
        assertRefused(
                Status.Code.INVALID_ARGUMENT,
                ErrorCode.INVALID_ARGUMENT,
                () -> stub.enqueueTasks(EnqueueTasksRequest.newBuilder()
                        .addTasks(TASK.toBuilder().setUnknownFields(UNKNOWN_FIELD))
                        .build()));
        assertRefused(
                Status.Code.NOT_FOUND,
                ErrorCode.QUEUE_NOT_FOUND,
                () -> stub.enqueueTask(TASK.toBuilder().setQueue("missing").build()));
    }

    @Test
    void keepsRefusalOfLongTextWithinTheMetadataLimit() {
        String taskKey = Character.toString(0x1F600).repeat(1_000);
        assertRefused(
                Status.Code.INVALID_ARGUMENT,
                ErrorCode.INVALID_ARGUMENT,
                () -> stub.enqueueTask(TASK.toBuilder().setTaskKey(taskKey).build()));
    }

    @Test
    void refusesUnknownFieldOfPredecessor() {
        var task = TASK.toBuilder();
        task.getAfterBuilder().setTaskKey("earlier").setUnknownFields(UNKNOWN_FIELD);
        String message = assertThrows(StatusRuntimeException.class, () -> stub.enqueueTask(task.build()))
                .getMessage();
        assertTrue(message.contains("Predecessor has an unknown field"), message);
    }

    @Test
    void refusesUnknownFieldOfNextStep() {
        var completion = CompleteTaskRequest.newBuilder()
                .setNextStep(NextStep.newBuilder().setUnknownFields(UNKNOWN_FIELD))
                .build();
        String message = assertThrows(StatusRuntimeException.class, () -> stub.completeTask(completion))
                .getMessage();
        assertTrue(message.contains("NextStep has an unknown field"), message);
    }

    @Test
    void refusesBadRequestsWithoutHarmToOthersInTheirFrame() throws Exception {
        broker.createQueue("mixed");
        TestStream stream = new TestStream(channel).startReading();
        stream.sendRequests(List.of(
                Request.newBuilder().setId(1).build(),
                Request.newBuilder().setId(2).setUnknownFields(UNKNOWN_FIELD).build(),
                createRequest(3, TASK.toBuilder().setUnknownFields(UNKNOWN_FIELD)),
                createRequest(4, TASK.toBuilder().setPayload(ByteString.copyFrom(new byte[(1 << 20) + 1]))),
                createRequest(5, TASK.toBuilder().setQueue("mixed"))));
        Map<Long, ErrorCode> codesById = new HashMap<>();
        while (codesById.size() < 5) {
            stream.waitForFrame(frame -> frame.getResponsesCount() > 0)
                    .getResponsesList()
                    .forEach(response -> codesById.put(
                            response.getId(), response.getProblem().getCode()));
        }
        assertEquals(
                Map.of(
                        1L, ErrorCode.INVALID_ARGUMENT,
                        2L, ErrorCode.INVALID_ARGUMENT,
                        3L, ErrorCode.INVALID_ARGUMENT,
                        4L, ErrorCode.PAYLOAD_TOO_LARGE,
                        5L, ErrorCode.ERROR_CODE_UNSPECIFIED),
                codesById);
        assertEquals(1, broker.countTasks("mixed"));
        stream.call.cancel("the test has ended", null);
    }

    @Test
    void endsStreamWithTooManyRequestsInOneFrame() throws Exception {
        TestStream stream = new TestStream(channel).startReading();
        // Empty requests keep the frame below MAX_FIELD_COUNT. The enqueues show whether any part of it is applied.
        var requests =
                new ArrayList<>(Collections.nCopies(ClientLimits.MAX_ELEMENT_COUNT - 1, Request.getDefaultInstance()));
        requests.add(0, createRequest(1, TASK.toBuilder()));
        requests.add(createRequest(2, TASK.toBuilder()));
        stream.sendRequests(requests);
        assertTrue(stream.waitForProblem().getDetail().contains("65537 requests"));
    }

    @Test
    void endsStreamWithTooManyFieldsInOneFrame() throws Exception {
        TestStream stream = new TestStream(channel).startReading();
        stream.sendRequests(Collections.nCopies(ClientLimits.MAX_ELEMENT_COUNT, createRequest(1, TASK.toBuilder())));
        assertTrue(stream.waitForProblem().getDetail().contains("more than 262144 fields"));
    }

    @Test
    void endsStreamWithInvalidSubscription() throws Exception {
        TestStream stream = new TestStream(channel).startReading();
        stream.sendFrame(ClientFrame.newBuilder()
                .setSubscription(Subscription.newBuilder().addQueues("a b").setSessionId(2)));
        assertEquals(ErrorCode.INVALID_ARGUMENT, stream.waitForProblem().getCode());
    }

    private static Request createRequest(long id, EnqueueTaskRequest.Builder task) {
        return Request.newBuilder().setId(id).setEnqueueTask(task).build();
    }

    private static void assertRefused(Status.Code expectedStatus, ErrorCode expectedCode, Executable call) {
        StatusRuntimeException failure = assertThrows(StatusRuntimeException.class, call);
        assertEquals(expectedStatus, failure.getStatus().getCode(), failure.getMessage());
        assertEquals(expectedCode, failure.getTrailers().get(Problems.TRAILER).getCode());
    }
}
