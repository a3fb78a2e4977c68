package io.fenceq.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceq.broker.config.BrokerConfig;
import io.fenceq.broker.config.BrokerSecurity;
import io.fenceq.core.membership.BrokerLocation;
import io.fenceq.store.Store;
import io.fenceq.store.memory.InMemoryCluster;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** A broker with the real core and real sockets on an in-memory store, and clients for it. */
final class TestBroker implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    static final ObjectMapper JSON = new ObjectMapper();
    static final int SHARD_COUNT = 16;
    static final long BUFFER_BUDGET_BYTES = 64 << 20;

    private final AtomicReference<Throwable> fatalError = new AtomicReference<>();
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<ManagedChannel> channels = new ArrayList<>();
    private final Broker broker;
    private boolean isStopped;

    TestBroker(String name, long bufferBudgetBytes, Function<EventLoop, CompletableFuture<Store>> storeConnector)
            throws IOException {
        this(name, bufferBudgetBytes, BrokerSecurity.NONE, storeConnector);
    }

    TestBroker(
            String name,
            long bufferBudgetBytes,
            BrokerSecurity security,
            Function<EventLoop, CompletableFuture<Store>> storeConnector)
            throws IOException {
        broker = Broker.start(
                new BrokerConfig(
                        name,
                        "127.0.0.1:0",
                        "127.0.0.1:0",
                        null,
                        2,
                        1,
                        bufferBudgetBytes,
                        Duration.ZERO,
                        BrokerLocation.UNKNOWN,
                        2,
                        /* isKeptWhenSlow= */ true),
                security,
                storeConnector,
                fatalError::set);
    }

    static TestBroker start() throws Exception {
        return start("broker-0", new InMemoryCluster(SHARD_COUNT), BUFFER_BUDGET_BYTES);
    }

    static TestBroker start(String name, InMemoryCluster store, long bufferBudgetBytes) throws Exception {
        TestBroker broker = new TestBroker(
                name, bufferBudgetBytes, eventLoop -> CompletableFuture.completedFuture(store.connect(eventLoop)));
        waitUntil(() -> broker.send("GET", "/readyz", "").statusCode() == 200);
        return broker;
    }

    static void waitUntil(Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.call()) {
            assertTrue(System.nanoTime() - deadlineNanos < 0, "the condition was not met within " + TIMEOUT);
            Thread.sleep(10);
        }
    }

    /** Parses JSON that is written with single quotes. */
    static JsonNode parseJson(String text) throws IOException {
        return JSON.readTree(text.replace('\'', '"'));
    }

    /** Checks that {@code response} is a problem document, and returns its detail. */
    static String assertProblem(int status, String code, HttpResponse<String> response) throws IOException {
        assertEquals(status, response.statusCode(), response.body());
        assertEquals(
                "application/problem+json",
                response.headers().firstValue("content-type").orElseThrow());
        JsonNode problem = JSON.readTree(response.body());
        boolean isRetryable = status == 429 || status == 503;
        assertEquals(code, problem.required("code").textValue(), response.body());
        assertEquals(status, problem.required("status").intValue());
        assertEquals(isRetryable, problem.required("retryable").booleanValue());
        assertEquals(isRetryable, response.headers().firstValue("retry-after").isPresent());
        return problem.required("detail").textValue();
    }

    InetSocketAddress getSocketAddress() {
        return new InetSocketAddress(
                InetAddress.getLoopbackAddress(), getUri("/").getPort());
    }

    URI getUri(String target) {
        return URI.create("http://" + broker.getHttpAddress() + target);
    }

    ManagedChannel openChannel() {
        ManagedChannel channel = NettyChannelBuilder.forAddress(getSocketAddress())
                .usePlaintext()
                .flowControlWindow(64 << 10)
                .maxInboundMessageSize(Integer.MAX_VALUE)
                .build();
        channels.add(channel);
        return channel;
    }

    /** Sends {@code body}, JSON that is written with single quotes. */
    HttpResponse<String> send(String method, String target, String body) throws Exception {
        return send(method, target, body.replace('\'', '"').getBytes(UTF_8));
    }

    HttpResponse<String> send(String method, String target, byte[] body) throws Exception {
        return send(HttpRequest.newBuilder(getUri(target))
                .header("content-type", "application/x-www-form-urlencoded") // The default of curl.
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body)));
    }

    HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
        return httpClient.send(request.timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
    }

    HttpResponse<String> sendSqsAction(String action, String input) throws Exception {
        return send(HttpRequest.newBuilder(getUri("/"))
                .header("X-Amz-Target", "AmazonSQS." + action)
                .POST(HttpRequest.BodyPublishers.ofString(input)));
    }

    /** Sends a request that must succeed, and returns its result. */
    JsonNode call(String method, String target, String body) throws Exception {
        HttpResponse<String> response = send(method, target, body);
        assertEquals(200, response.statusCode(), response.body());
        return JSON.readTree(response.body());
    }

    void createQueue(String queue) throws Exception {
        call("PUT", "/v1/queues/" + queue, "{'orderingGroup':'" + queue + "'}");
    }

    long countTasks(String queue) throws Exception {
        long taskCount = 0;
        for (JsonNode count : call("GET", "/v1/queues/" + queue, "").required("counts")) taskCount += count.asLong();
        return taskCount;
    }

    double readMetric(String name) throws Exception {
        return send("GET", "/metrics", "")
                .body()
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .findFirst()
                .orElseThrow();
    }

    /** Stops the broker while its gRPC clients are still connected. */
    synchronized void stopBroker() {
        if (!isStopped) broker.close();
        isStopped = true;
    }

    @Override
    public void close() {
        channels.forEach(ManagedChannel::shutdownNow);
        stopBroker();
        assertNull(fatalError.get());
    }
}
