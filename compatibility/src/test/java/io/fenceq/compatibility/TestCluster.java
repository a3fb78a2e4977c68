package io.fenceq.compatibility;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import io.fenceq.broker.Broker;
import io.fenceq.broker.config.BrokerConfig;
import io.fenceq.broker.config.BrokerSecurity;
import io.fenceq.store.Store;
import io.fenceq.store.memory.InMemoryCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** One real broker on loopback, on an in-memory store that outlives it. */
final class TestCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final InMemoryCluster store = new InMemoryCluster(16);
    private final AtomicReference<Throwable> fatalError = new AtomicReference<>();
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final BrokerSecurity security;
    private Broker broker;
    private int brokerCount;
    private volatile boolean isSpaceLow;

    TestCluster(BrokerSecurity security) throws Exception {
        this.security = security;
        startBroker();
    }

    static void waitUntil(Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.call()) {
            assertTrue(System.nanoTime() - deadlineNanos < 0, "the condition was not met within " + TIMEOUT);
            Thread.sleep(10);
        }
    }

    String getAddress() {
        return broker.getHttpAddress();
    }

    URI getUri(String target) {
        return URI.create("http://" + getAddress() + target);
    }

    /** Gives every shard a new owner, which has another address. */
    void replaceBroker() throws Exception {
        broker.close();
        startBroker();
    }

    /** {@code headers} are names and values in turn. */
    HttpResponse<String> sendRequest(String method, String target, String body, String... headers) throws Exception {
        var request = HttpRequest.newBuilder(getUri(target))
                .timeout(TIMEOUT)
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        if (headers.length > 0) request.headers(headers);
        return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    void setSpaceLow(boolean isSpaceLow) {
        this.isSpaceLow = isSpaceLow;
    }

    private Store wrapStore(Store connection) {
        return Reflection.newProxy(
                Store.class,
                (proxy, method, arguments) ->
                        method.getName().equals("isSpaceLow") ? isSpaceLow : method.invoke(connection, arguments));
    }

    private void startBroker() throws Exception {
        broker = Broker.start(
                new BrokerConfig("broker-" + brokerCount++, "127.0.0.1:0", "127.0.0.1:0", null, 2, 64 << 20),
                security,
                eventLoop -> CompletableFuture.completedFuture(wrapStore(store.connect(eventLoop))),
                fatalError::set);
        waitUntil(() -> sendRequest("GET", "/readyz", "").statusCode() == 200);
    }

    @Override
    public void close() {
        broker.close();
        assertNull(fatalError.get());
    }
}
