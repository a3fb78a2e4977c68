package io.fenceq.embedded;

import io.fenceq.broker.Broker;
import io.fenceq.broker.ReplayStart;
import io.fenceq.broker.config.BrokerConfig;
import io.fenceq.broker.config.BrokerSecurity;
import io.fenceq.store.raft.StoreNode;
import io.fenceq.store.raft.StoreNodeOptions;
import io.fenceq.store.raft.client.RaftStoreClient;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.transport.Addresses;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/**
 * One broker and one store replica in this process, for development and tests. A confirmed write is synced to disk and
 * survives a crash, but has no second copy. There is no TLS and no authentication.
 */
public final class EmbeddedServer implements AutoCloseable {
    private static final String NODE_NAME = "embedded";
    private static final int SHARD_COUNT = 16;
    private static final long STORE_MEMORY_BYTES = 256 << 20;
    private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
    private static final long POLL_MILLIS = 10;

    private final StoreNode store;
    private final Broker broker;

    private EmbeddedServer(StoreNode store, Broker broker) {
        this.store = store;
        this.broker = broker;
    }

    /**
     * Creates or reuses {@code dataDirectory}, and returns once the server accepts requests.
     *
     * @param listenAddress host:port for clients, on loopback; port 0 selects a free port
     * @param onFatalError receives a disk error or a violated invariant, after which the server serves nothing
     * @throws IOException with a one-line message, for example if the port or the directory is in use
     */
    public static EmbeddedServer start(Path dataDirectory, String listenAddress, Consumer<Throwable> onFatalError)
            throws IOException, InterruptedException {
        if (!Addresses.isLoopback(listenAddress)) {
            throw new IllegalArgumentException(
                    "listenAddress must be on loopback, because the server has no TLS and no tokens: " + listenAddress);
        }
        var brokerConfig = new BrokerConfig(
                NODE_NAME, listenAddress, "127.0.0.1:0", null, 1, BrokerConfig.getDefaultBufferBudgetBytes());
        String storeAddress = LoopbackPorts.reserveAddress();
        // Both nodes spend their start-up on loading classes, so they start in parallel.
        var storeStart = new FutureTask<>(() -> startStore(dataDirectory, storeAddress, onFatalError));
        new Thread(storeStart, "fenceq-store-start").start();
        var storeStarted = new CompletableFuture<Boolean>();
        Broker broker = null;
        try {
            broker = Broker.start(
                    brokerConfig,
                    BrokerSecurity.NONE,
                    eventLoop -> storeStarted.thenCompose(unused -> RaftStoreClient.connect(
                            eventLoop, TransportSecurity.PLAINTEXT, List.of(storeAddress), NODE_NAME)),
                    onFatalError);
            var server = new EmbeddedServer(awaitStore(storeStart), broker);
            storeStarted.complete(true);
            server.waitUntilReady();
            return server;
        } catch (IOException | InterruptedException | RuntimeException e) {
            if (broker != null) broker.close();
            awaitStore(storeStart).close();
            throw e;
        }
    }

    /** Returns host:port for gRPC and HTTP clients. */
    public String getAddress() {
        return broker.getHttpAddress();
    }

    /** Stops the server and keeps its data. */
    @Override
    public void close() {
        broker.close();
        store.close();
    }

    private static StoreNode startStore(Path dataDirectory, String address, Consumer<Throwable> onFatalError)
            throws IOException, InterruptedException {
        StoreNodeOptions options = StoreNodeOptions.newBuilder(dataDirectory, NODE_NAME, Map.of(NODE_NAME, address))
                .setSingleReplica(true)
                .setQueuePauser(ReplayStart::pauseQueues)
                .setShardCount(SHARD_COUNT)
                .setMemoryBudgetBytes(STORE_MEMORY_BYTES)
                .build();
        StoreNode store = StoreNode.start(options, TransportSecurity.PLAINTEXT, onFatalError);
        try {
            new StoreAdmin(TransportSecurity.PLAINTEXT).initializeCluster(address, START_TIMEOUT);
            return store;
        } catch (IOException | RuntimeException e) {
            store.close();
            throw e;
        }
    }

    private static StoreNode awaitStore(FutureTask<StoreNode> storeStart) throws IOException, InterruptedException {
        try {
            return storeStart.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
        }
    }

    private void waitUntilReady() throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        while (!isReady()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("the server was not ready within " + START_TIMEOUT.toSeconds() + " s");
            }
            Thread.sleep(POLL_MILLIS);
        }
    }

    private boolean isReady() throws IOException {
        var connection = (HttpURLConnection)
                URI.create("http://" + getAddress() + "/readyz").toURL().openConnection(Proxy.NO_PROXY);
        connection.setReadTimeout((int) START_TIMEOUT.toMillis());
        connection.setRequestProperty("Connection", "close");
        try {
            return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
        } finally {
            connection.disconnect();
        }
    }
}
