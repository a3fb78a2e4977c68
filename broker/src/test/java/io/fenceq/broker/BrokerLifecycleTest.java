package io.fenceq.broker;

import static io.fenceq.broker.TestBroker.BUFFER_BUDGET_BYTES;
import static io.fenceq.broker.TestBroker.SHARD_COUNT;
import static io.fenceq.broker.TestBroker.assertProblem;
import static io.fenceq.broker.TestBroker.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.reflect.Reflection;
import io.fenceq.broker.config.BrokerConfig;
import io.fenceq.broker.config.BrokerSecurity;
import io.fenceq.broker.runtime.RoleLoop;
import io.fenceq.broker.runtime.StoreQueueingMeter;
import io.fenceq.core.BrokerCore;
import io.fenceq.core.membership.BrokerLocation;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.fenceq.protocol.v1.GetQueueRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.store.Store;
import io.fenceq.store.memory.InMemoryCluster;
import io.fenceq.transport.EventLoops;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.netty.channel.EventLoop;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class BrokerLifecycleTest {
    private final InMemoryCluster store = new InMemoryCluster(SHARD_COUNT);

    @Test
    void isAliveButUnavailableUntilStoreIsReached() throws Exception {
        CompletableFuture<EventLoop> coreThread = new CompletableFuture<>();
        CompletableFuture<Store> connection = new CompletableFuture<>();
        try (TestBroker broker = new TestBroker("broker-0", BUFFER_BUDGET_BYTES, eventLoop -> {
            coreThread.complete(eventLoop);
            return connection;
        })) {
            assertEquals(200, broker.send("GET", "/healthz", "").statusCode());
            assertEquals(0, broker.readMetric("fenceq_ready"));
            for (String target : List.of("/readyz", "/v1/status", "/v1/queues/q")) {
                assertProblem(503, "UNAVAILABLE", broker.send("GET", target, ""));
            }
            TestStream stream = new TestStream(broker.openChannel()).startReading();
            assertEquals(ErrorCode.UNAVAILABLE, stream.waitForProblem().getCode());

            connection.complete(store.connect(coreThread.join()));
            waitUntil(() -> broker.readMetric("fenceq_ready") == 1);
            broker.createQueue("q");
        }
    }

    @Test
    void failsAWholeSqsBatchWhenAnEntryIsRetryable() throws Exception {
        try (TestBroker broker =
                new TestBroker("broker-0", BUFFER_BUDGET_BYTES, eventLoop -> new CompletableFuture<>())) {
            String batch = "{'QueueUrl': 'q.fifo', 'Entries': [{'Id': 'invalid', 'ReceiptHandle': 'x'},"
                    + " {'Id': 'unavailable', 'ReceiptHandle': 'q.fifo:x'}]}";
            var response = broker.send(HttpRequest.newBuilder(broker.getUri("/"))
                    .header("X-Amz-Target", "AmazonSQS.DeleteMessageBatch")
                    .POST(HttpRequest.BodyPublishers.ofString(batch.replace('\'', '"'))));
            assertEquals(503, response.statusCode(), response.body());
            assertEquals(
                    Optional.of("ServiceUnavailable;Receiver"),
                    response.headers().firstValue("x-amzn-query-error"));
        }
    }

    @Test
    void forwardsToOwnerAndHandsShardsOverWhenStopped() throws Exception {
        try (TestBroker first = TestBroker.start("broker-0", store, BUFFER_BUDGET_BYTES);
                TestBroker second = TestBroker.start("broker-1", store, BUFFER_BUDGET_BYTES)) {
            waitUntil(() -> isSettled(first, 2) && isSettled(second, 2));
            first.call("PUT", "/v1/queues/q", "{'orderingGroup':'q','partitionCount':" + SHARD_COUNT + "}");
            for (int index = 0; index < 50; index++) {
                second.call("POST", "/v1/queues/q/tasks", "{'taskKey':'" + index + "','payload':''}");
            }
            assertTrue(second.call("GET", "/v1/queues/q", "")
                    .findValuesAsText("owner")
                    .contains("broker-0"));

            TestStream stream = new TestStream(first.openChannel()).startReading();
            stream.waitForFrame(frame -> true);
            CompletableFuture<Void> stopped = CompletableFuture.runAsync(first::stopBroker);
            stream.waitForFrame(ServerFrame::getGoAway);
            stream.call.halfClose();
            stopped.get(TestBroker.TIMEOUT.toSeconds(), TimeUnit.SECONDS);

            assertEquals(SHARD_COUNT, second.readMetric("fenceq_owned_shards"));
            assertEquals(50, second.countTasks("q"));
        }
    }

    @Test
    void holdsCallsUntilStoreIsReached() throws Exception {
        CompletableFuture<EventLoop> coreThread = new CompletableFuture<>();
        CompletableFuture<Store> connection = new CompletableFuture<>();
        try (TestBroker first = TestBroker.start("broker-0", store, BUFFER_BUDGET_BYTES)) {
            first.createQueue("q");
            try (TestBroker starting = new TestBroker("broker-1", BUFFER_BUDGET_BYTES, eventLoop -> {
                        coreThread.complete(eventLoop);
                        return connection;
                    });
                    Socket socket = new Socket()) {
                socket.connect(starting.getSocketAddress());
                writeEnqueue(socket, "a");
                assertEquals(503, starting.send("GET", "/readyz", "").statusCode());

                connection.complete(store.connect(coreThread.join()));
                assertEquals("HTTP/1.1 200 OK", readResponseHead(socket).get(0));
            }
            assertEquals(1, first.countTasks("q"));
        }
    }

    @Test
    void answersEveryEnqueueOfBusyConnectionsWhenStopped() throws Exception {
        try (TestBroker first = TestBroker.start("broker-0", store, BUFFER_BUDGET_BYTES);
                TestBroker second = TestBroker.start("broker-1", store, BUFFER_BUDGET_BYTES)) {
            first.call("PUT", "/v1/queues/q", "{'orderingGroup':'q','partitionCount':" + SHARD_COUNT + "}");
            AtomicInteger sentCount = new AtomicInteger();
            List<FutureTask<Boolean>> producers = new ArrayList<>();
            for (int index = 0; index < 4; index++) {
                Socket socket = new Socket();
                socket.connect(first.getSocketAddress());
                producers.add(new FutureTask<>(() -> enqueueUntilConnectionCloses(socket, sentCount)));
                new Thread(producers.get(index)).start();
            }
            waitUntil(() -> sentCount.get() > 100);

            first.stopBroker();
            for (FutureTask<Boolean> producer : producers) assertTrue(producer.get());
            assertEquals(sentCount.get(), second.countTasks("q"));
        }
    }

    @Test
    void closesConnectionsAfterResponseAndFailsBalancerCheckWhileSlow() throws Exception {
        var slowReason = new AtomicReference<>("");
        try (TestBroker healthy = TestBroker.start("broker-0", store, BUFFER_BUDGET_BYTES);
                TestBroker slow = new TestBroker(
                        "broker-1",
                        BUFFER_BUDGET_BYTES,
                        eventLoop -> CompletableFuture.completedFuture(
                                overrideSlowReason(store.connect(eventLoop), slowReason::get)))) {
            healthy.createQueue("q");
            waitUntil(() -> slow.send("GET", "/readyz?excludeSlow", "").statusCode() == 200);
            ManagedChannel channel = slow.openChannel();
            TestStream stream = new TestStream(channel).startReading();
            stream.waitForFrame(frame -> true);
            Socket socket = new Socket();
            socket.connect(slow.getSocketAddress());

            slowReason.set("slow_disk");
            waitUntil(() -> healthy.readMetric("fenceq_owned_shards") == SHARD_COUNT);
            AtomicInteger sentCount = new AtomicInteger();
            assertTrue(enqueueUntilConnectionCloses(socket, sentCount));
            assertEquals(sentCount.get(), healthy.countTasks("q"));
            assertProblem(503, "UNAVAILABLE", slow.send("GET", "/readyz?excludeSlow", ""));
            waitUntil(() -> slow.send("GET", "/readyz", "").statusCode() == 200);

            // GOAWAY makes the channel idle, and a stream on the same connection continues.
            var getQueue = GetQueueRequest.newBuilder().setQueue("q").build();
            assertEquals(
                    "q", FenceqGrpc.newBlockingStub(channel).getQueue(getQueue).getQueue());
            waitUntil(() -> channel.getState(/* requestConnection= */ false) == ConnectivityState.IDLE);
            stream.sendRequests(
                    List.of(Request.newBuilder().setGetQueue(getQueue).build()));
            stream.waitForFrame(frame -> frame.getResponsesCount() == 1);

            slowReason.set("");
            waitUntil(() -> slow.send("GET", "/readyz?excludeSlow", "").statusCode() == 200);
        }
    }

    @Test
    void answersWaitingCallWhenStopped() throws Exception {
        try (TestBroker broker = TestBroker.start()) {
            broker.createQueue("q");
            String body = "{'queues':['q'],'waitMillis':60000}";
            FutureTask<JsonNode> waitingCall = new FutureTask<>(() -> broker.call("POST", "/v1/leases", body));
            new Thread(waitingCall).start();
            waitUntil(() -> broker.readMetric("fenceq_client_input_bytes") == body.length());
            broker.call("GET", "/v1/queues/q", ""); // Lets the waiting call reach the core first.

            broker.stopBroker();
            assertEquals(TestBroker.parseJson("{'tasks':[]}"), waitingCall.get());
        }
    }

    @Test
    void namesPortThatIsInUse() throws Exception {
        try (ServerSocket occupant = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String used = "127.0.0.1:" + occupant.getLocalPort();
            for (BrokerConfig config : List.of(
                    new BrokerConfig("a", used, "127.0.0.1:0", null, 1, BUFFER_BUDGET_BYTES),
                    new BrokerConfig("a", "127.0.0.1:0", used, null, 1, BUFFER_BUDGET_BYTES))) {
                IOException failure = assertThrows(
                        IOException.class,
                        () -> Broker.start(
                                config, BrokerSecurity.NONE, eventLoop -> new CompletableFuture<>(), cause -> {}));
                assertTrue(
                        failure.getMessage().matches("cannot listen on " + used + ": .*in use"), failure.getMessage());
            }
        }
    }

    @Test
    void listensOnAddressThatIsNeitherLoopbackNorWildcard() throws Exception {
        Optional<String> host = NetworkInterface.networkInterfaces()
                .flatMap(NetworkInterface::inetAddresses)
                .filter(address -> address instanceof Inet4Address && !address.isLoopbackAddress())
                .map(InetAddress::getHostAddress)
                .findFirst();
        assumeTrue(host.isPresent(), "this machine has only loopback addresses");
        var config = new BrokerConfig("a", host.get() + ":0", "127.0.0.1:0", null, 1, BUFFER_BUDGET_BYTES);
        try (Broker broker =
                Broker.start(config, BrokerSecurity.NONE, eventLoop -> new CompletableFuture<>(), cause -> {})) {
            assertTrue(broker.getHttpAddress().matches(host.get() + ":[1-9][0-9]*"), broker.getHttpAddress());
        }
    }

    @Test
    void refusesBatchIntervalOutsideItsRange() {
        for (int millis : List.of(-1, 11)) {
            assertThrows(
                    IllegalArgumentException.class,
                    () -> new BrokerConfig(
                            "a",
                            "127.0.0.1:0",
                            "127.0.0.1:0",
                            null,
                            1,
                            0,
                            BUFFER_BUDGET_BYTES,
                            Duration.ofMillis(millis),
                            BrokerLocation.UNKNOWN,
                            1,
                            /* isKeptWhenSlow= */ false));
        }
    }

    @Test
    void requiresAdvertisedHostForWildcardAddress() {
        assertThrows(
                IllegalArgumentException.class,
                () -> new BrokerConfig("a", "127.0.0.1:0", "[::]:0", null, 1, BUFFER_BUDGET_BYTES));
    }

    @Test
    void reportsExceptionFromCoreAndRunsNothingAfterIt() throws Exception {
        CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
        var coreLoop = new RoleLoop<BrokerCore>(
                EventLoops.createEventLoop("fenceq-core"), new StoreQueueingMeter(), fatalError::complete);
        IllegalStateException violation = new IllegalStateException("violated invariant");
        AtomicBoolean hasContinued = new AtomicBoolean();
        coreLoop.execute(() -> {
            throw violation;
        });
        coreLoop.execute(() -> hasContinued.set(true));
        EventLoops.stopEventLoop(coreLoop.getEventLoop());
        assertSame(violation, fatalError.getNow(null));
        assertFalse(hasContinued.get());
    }

    /** Returns whether the broker announced the end of the connection in a response. */
    private static boolean enqueueUntilConnectionCloses(Socket socket, AtomicInteger sentCount) throws IOException {
        try (socket) {
            while (true) {
                writeEnqueue(socket, "task-" + sentCount.incrementAndGet());
                List<String> head = readResponseHead(socket);
                if (head.isEmpty()) return false;
                assertEquals("HTTP/1.1 200 OK", head.get(0));
                if (head.contains("connection: close")) return true;
            }
        }
    }

    private static Store overrideSlowReason(Store delegate, Supplier<String> slowReason) {
        return Reflection.newProxy(
                Store.class,
                (proxy, method, arguments) -> method.getName().equals("getLocalSlowReason")
                        ? slowReason.get()
                        : method.invoke(delegate, arguments));
    }

    private static void writeEnqueue(Socket socket, String taskKey) throws IOException {
        String body = "{\"taskKey\":\"" + taskKey + "\",\"payload\":\"\"}";
        String head = "POST /v1/queues/q/tasks HTTP/1.1\r\nhost: localhost\r\ncontent-length: " + body.length();
        socket.getOutputStream().write((head + "\r\n\r\n" + body).getBytes(UTF_8));
    }

    /** Reads one response. Returns its status line and headers, or an empty list at the end of the stream. */
    private static List<String> readResponseHead(Socket socket) throws IOException {
        var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        List<String> head = reader.lines().takeWhile(line -> !line.isEmpty()).toList();
        for (String line : head) {
            if (!line.startsWith("content-length: ")) continue;
            long bodyLength = Long.parseLong(line.substring("content-length: ".length()));
            assertEquals(bodyLength, reader.skip(bodyLength));
        }
        return head;
    }

    private static boolean isSettled(TestBroker broker, int memberCount) throws Exception {
        JsonNode status = broker.call("GET", "/v1/status", "");
        return status.required("isSettled").booleanValue()
                && status.required("members").size() == memberCount;
    }
}
