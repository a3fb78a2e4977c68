package io.fenceq.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTasksRequest;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.memory.InMemoryCluster;
import io.fenceq.store.memory.InMemoryState;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Unary enqueues to a broker whose store has just been recovered. */
class CallAgeTest {
    private static final String HEADER = "fenceq-call-age-millis";
    private static final String AGE_BEFORE_LOSS = "3600000";
    private static final EnqueueTaskRequest TASK = EnqueueTaskRequest.newBuilder()
            .setQueue("grpc")
            .setTaskKey("refund")
            .setOrderingKey("account")
            .setPayload(ByteString.EMPTY)
            .build();

    private static TestBroker broker;

    @BeforeAll
    static void startBroker() throws Exception {
        var store = new InMemoryCluster(TestBroker.SHARD_COUNT);
        long epoch = LeaseRecord.deriveEpochFromClock(System.currentTimeMillis());
        LeaseRecord lease = new InMemoryState().getLease(0);
        var markers = IntStream.range(0, TestBroker.SHARD_COUNT)
                .boxed()
                .flatMap(shard -> DataLossMarker.createOperations(shard, lease, epoch, epoch).stream())
                .toList();
        store.connect(callback -> {}).write(0, markers, results -> {});
        broker = TestBroker.start("broker-0", store, TestBroker.BUFFER_BUDGET_BYTES);
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    @Test
    void grpcCallFromBeforeTheLossCreatesNoTask() throws Exception {
        broker.createQueue("grpc");
        Status status = assertThrows(
                        StatusRuntimeException.class,
                        () -> createStub(AGE_BEFORE_LOSS).enqueueTask(TASK))
                .getStatus();
        assertEquals(Status.Code.UNAVAILABLE, status.getCode());
        var batch = EnqueueTasksRequest.newBuilder().addTasks(TASK).build();
        assertEquals(
                Problems.PRECEDES_DATA_LOSS,
                createStub(AGE_BEFORE_LOSS).enqueueTasks(batch).getResults(0).getProblem());
        assertEquals(
                Status.Code.INVALID_ARGUMENT,
                assertThrows(
                                StatusRuntimeException.class,
                                () -> createStub("-1").enqueueTask(TASK))
                        .getStatus()
                        .getCode());
        assertEquals(0, broker.countTasks("grpc"));
        assertFalse(createStub("0").enqueueTask(TASK).getDuplicate());
    }

    @Test
    void httpCallFromBeforeTheLossCreatesNoTask() throws Exception {
        broker.createQueue("http");
        var response = broker.send(HttpRequest.newBuilder(broker.getUri("/v1/queues/http/tasks"))
                .header(HEADER, AGE_BEFORE_LOSS)
                .POST(HttpRequest.BodyPublishers.ofString(
                        "{\"taskKey\": \"refund\", \"orderingKey\": \"account\", \"payload\": \"\"}")));
        assertEquals(503, response.statusCode());
        assertFalse(
                TestBroker.JSON.readTree(response.body()).required("retryable").booleanValue());
        assertEquals(0, broker.countTasks("http"));
    }

    @Test
    void uploadAndRetryAgeCountForTheRetentionButNotForTheLoss() throws Exception {
        broker.call("PUT", "/v1/queues/short", "{\"orderingGroup\": \"short\", \"taskKeyRetentionMillis\": 10000}");
        String task = "{\"taskKey\": \"charge\", \"payload\": \"\"}";
        var agedEnqueue = HttpRequest.newBuilder(broker.getUri("/v1/queues/short/tasks"))
                .header("fenceq-retry-age-millis", "60000")
                .POST(HttpRequest.BodyPublishers.ofString(task));
        assertEquals(200, broker.send(agedEnqueue).statusCode());
        JsonNode lease = broker.call("POST", "/v1/leases", "{\"queues\": [\"short\"]}");
        broker.call("POST", "/v1/leases/complete", "{\"receipt\": " + lease.findValue("receipt") + "}");

        try (var socket = new Socket()) {
            socket.connect(broker.getSocketAddress());
            String head =
                    "POST /v1/queues/short/tasks HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\ncontent-length: ";
            socket.getOutputStream().write((head + task.length() + "\r\n\r\n").getBytes(UTF_8));
            Thread.sleep(10_000);
            TestBroker.waitUntil(() ->
                    broker.send("GET", "/v1/queues/short/tasks/charge", "").statusCode() == 404);
            socket.getOutputStream().write(task.getBytes(UTF_8));
            String response = new String(socket.getInputStream().readAllBytes(), UTF_8);
            assertTrue(response.contains("\"duplicate\":true"), response);
        }

        assertTrue(TestBroker.parseJson(broker.send(agedEnqueue).body())
                .required("duplicate")
                .booleanValue());
        assertFalse(broker.call("POST", "/v1/queues/short/tasks", task)
                .required("duplicate")
                .booleanValue());
    }

    @Test
    void tryThatDoesNotKnowTheLossIsRefusedUntilItNamesItsHistoryId() throws Exception {
        broker.createQueue("known");
        String body = "{\"tasks\": [{\"queue\": \"known\", \"taskKey\": \"refund\", \"payload\": \"\"}]}";
        var request =
                HttpRequest.newBuilder(broker.getUri("/v1/tasks")).POST(HttpRequest.BodyPublishers.ofString(body));

        JsonNode problem = TestBroker.parseJson(broker.send(request.setHeader("fenceq-known-history-ids", "0"))
                        .body())
                .findValue("problem");

        assertTrue(problem.required("retryable").booleanValue());
        assertEquals(0, broker.countTasks("known"));
        broker.send(request.setHeader(
                "fenceq-known-history-ids", "0," + problem.required("historyId").asText()));
        assertEquals(1, broker.countTasks("known"));
        TestBroker.assertProblem(
                400, "INVALID_ARGUMENT", broker.send(request.setHeader("fenceq-known-history-ids", "a")));
    }

    @Test
    void openApiDocumentHasTheHeaderForEachEnqueue() throws Exception {
        JsonNode document = broker.call("GET", "/openapi.json", "");
        assertEquals(
                List.of("enqueueTask", "enqueueTasks"),
                document.findParents("operationId").stream()
                        .filter(operation -> operation
                                .path("parameters")
                                .findValuesAsText("name")
                                .contains(HEADER))
                        .map(operation -> operation.required("operationId").asText())
                        .sorted()
                        .toList());
    }

    private static FenceqGrpc.FenceqBlockingStub createStub(String ageMillis) {
        var headers = new Metadata();
        headers.put(Metadata.Key.of(HEADER, Metadata.ASCII_STRING_MARSHALLER), ageMillis);
        return FenceqGrpc.newBlockingStub(broker.openChannel())
                .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
    }
}
