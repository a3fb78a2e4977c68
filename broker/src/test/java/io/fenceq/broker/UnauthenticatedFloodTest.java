package io.fenceq.broker;

import static io.fenceq.broker.TestBroker.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.broker.config.ClientLimits;
import io.fenceq.store.memory.InMemoryCluster;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Callers that have made no API call share 4 MiB here. */
@Timeout(60)
class UnauthenticatedFloodTest {
    @AutoClose
    private final TestBroker broker =
            TestBroker.start("broker-0", new InMemoryCluster(TestBroker.SHARD_COUNT), 8 << 20);

    UnauthenticatedFloodTest() throws Exception {
        broker.createQueue("q");
    }

    @Test
    void refusesOldestIncompleteHealthCalls() throws Exception {
        var firstStatus = new CompletableFuture<Status>();
        ManagedChannel channel = broker.openChannel();
        for (int index = 0; index < 900; index++) {
            channel.newCall(
                            HealthGrpc.getCheckMethod().toBuilder()
                                    .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                                    .build(),
                            CallOptions.DEFAULT)
                    .start(
                            new ClientCall.Listener<>() {
                                @Override
                                public void onClose(Status status, Metadata trailers) {
                                    firstStatus.complete(status);
                                }
                            },
                            new Metadata());
        }
        assertEquals(Status.Code.RESOURCE_EXHAUSTED, firstStatus.get().getCode());
        var unused = HealthGrpc.newBlockingStub(channel).check(HealthCheckRequest.getDefaultInstance());
        assertServesValidRequests();
    }

    @Test
    void closesOldestConnectionsWithIncompleteHeaders() throws Exception {
        TestStream stream = new TestStream(broker.openChannel()).startReading();
        stream.waitForFrame(frame -> true);
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < 300) sockets.add(sendText("GET /healthz HTTP/1.1\r\nx: " + "x".repeat(15_000)));
            assertEquals(-1, sockets.get(0).getInputStream().read());
            waitUntil(() -> broker.readMetric("fenceq_client_held_bytes") < 5 << 20);
            assertServesValidRequests();
            assertEquals(1, broker.readMetric("fenceq_client_streams"));
        } finally {
            for (Socket socket : sockets) socket.close();
        }
        waitUntil(() -> broker.readMetric("fenceq_client_held_bytes") < 100 << 10);
    }

    @Test
    void refusesTooManyHeaderFieldsBeforeTheirEnd() throws Exception {
        try (Socket socket =
                sendText("GET /healthz HTTP/1.1\r\n" + "x:\r\n".repeat(ClientLimits.MAX_HEADER_COUNT + 2))) {
            assertEquals("HTTP/1.1 431", new String(socket.getInputStream().readNBytes(12), UTF_8));
        }
    }

    private void assertServesValidRequests() throws Exception {
        broker.call("POST", "/v1/queues/q/tasks", "{'taskKey':'a','payload':'" + "x".repeat(1 << 20) + "'}");
        assertEquals(200, broker.send("GET", "/healthz", "").statusCode());
    }

    private Socket sendText(String text) throws Exception {
        var socket = new Socket();
        socket.connect(broker.getSocketAddress());
        socket.setSoTimeout((int) TestBroker.TIMEOUT.toMillis());
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }
}
