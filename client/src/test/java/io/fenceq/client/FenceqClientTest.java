package io.fenceq.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.net.HostAndPort;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.ServerFrame;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Tests the SDK's threads and its gRPC binding over real sockets. */
@Timeout(120)
class FenceqClientTest {
    @Test
    void carriesTaskToBlockingHandlerDespiteOneStoppedBroker() throws Exception {
        try (var broker = new LoopbackBroker();
                var client = FenceqClient.connect(createStoppedAddress() + ", " + broker.getAddress())) {
            var payload = new CompletableFuture<String>();
            client.enqueueTask(
                    "payments", TaskRequest.of("capture-81", "12.50 EUR").withOrderingKey("account-7"));
            client.startWorker(
                    "payments",
                    WorkerOptions.getDefaults(),
                    task -> payload.complete(task.payload().toStringUtf8()));

            assertEquals("12.50 EUR", payload.get());
            assertEquals("capture-81", broker.outcomes.take().getCompleteTask().getReceipt());
        }
    }

    @Test
    void sharesAConnectionAmongWorkersAndKeepsItWhenOneStops() throws Exception {
        try (var broker = new LoopbackBroker();
                var client = FenceqClient.connect(
                        ClientOptions.of(List.of(broker.getAddress())).withWorkersPerConnection(3))) {
            var payload = new CompletableFuture<String>();
            List<Worker> workers = IntStream.range(0, 5)
                    .mapToObj(index -> client.startWorker(
                            "payments",
                            WorkerOptions.getDefaults(),
                            task -> payload.complete(task.payload().toStringUtf8())))
                    .toList();
            for (Worker worker : workers) worker.whenConnected().get();
            assertEquals(2, broker.acceptedConnectionCount.get());

            for (Worker worker : workers.subList(0, 4)) worker.shutdown().get();
            client.enqueueTask("payments", TaskRequest.of("capture-81", "12.50 EUR"));

            assertEquals("12.50 EUR", payload.get());
            // The producer has opened the only further connection.
            assertEquals(3, broker.acceptedConnectionCount.get());
        }
    }

    @Test
    void interruptsBlockingHandlerAtAttemptTimeout() throws Exception {
        try (var broker = new LoopbackBroker();
                var client = FenceqClient.connect(broker.getAddress())) {
            var options = WorkerOptions.getDefaults().withAttemptTimeout(Duration.ofMillis(50));
            client.startWorker("payments", options, task -> new CountDownLatch(1).await());
            client.enqueueTask("payments", TaskRequest.of("capture-81", ""));

            assertTrue(broker.outcomes.take().getFailTask().getError().contains("attemptTimeout"));
        }
    }

    @Test
    void closeWaitsForAsynchronousEnqueuesAndRefusesLaterOnes() throws Exception {
        try (var broker = new LoopbackBroker()) {
            var client = FenceqClient.connect(broker.getAddress());
            var results = IntStream.range(0, 40_000)
                    .mapToObj(index -> client.enqueueTaskAsync(
                            "q", TaskRequest.of("t" + index, "").withOrderingKey("k" + index % 100)))
                    .toList();
            client.close();

            assertTrue(results.stream().allMatch(result -> result.getNow(null) != null));
            assertThrows(IllegalStateException.class, () -> client.getQueue("q"));
        }
    }

    @Test
    void concurrentCloseAlsoWaitsForPendingCalls() throws Exception {
        var client = FenceqClient.connect(
                ClientOptions.of(List.of(createStoppedAddress())).withCallTimeout(Duration.ofSeconds(1)));
        var result = client.enqueueTaskAsync("q", TaskRequest.of("task", ""));
        Callable<Boolean> closeClient = () -> {
            client.close();
            return result.isDone();
        };
        var concurrentClose = new FutureTask<>(closeClient);
        new Thread(concurrentClose).start();

        assertTrue(closeClient.call());
        assertTrue(concurrentClose.get());
    }

    @Test
    void closeInAHandlerDoesNotWaitForTheCloseThatAwaitsIt() throws Exception {
        try (var broker = new LoopbackBroker()) {
            var client = FenceqClient.connect(broker.getAddress());
            var handlerStart = new CountDownLatch(1);
            var closingThread = new Thread(client::close);
            client.startWorker("q", WorkerOptions.getDefaults(), task -> {
                handlerStart.countDown();
                while (closingThread.getState() != Thread.State.WAITING) Thread.sleep(1);
                client.close();
            });
            client.enqueueTask("q", TaskRequest.of("task", ""));
            handlerStart.await();
            closingThread.start();
            closingThread.join();

            assertEquals(1, broker.outcomes.size(), "the worker was aborted before the handler's completion");
        }
    }

    @Test
    void concurrentCloseInAHandlerOfAnotherClientWaitsForPendingCalls() throws Exception {
        try (var broker = new LoopbackBroker();
                var workerClient = FenceqClient.connect(broker.getAddress())) {
            var isDoneAfterClose = new CompletableFuture<Boolean>();
            workerClient.startWorker("q", WorkerOptions.getDefaults(), task -> {
                var client = FenceqClient.connect(
                        ClientOptions.of(List.of(createStoppedAddress())).withCallTimeout(Duration.ofSeconds(1)));
                var result = client.enqueueTaskAsync("q", TaskRequest.of("pending", ""));
                var closingThread = new Thread(client::close);
                closingThread.start();
                while (closingThread.isAlive() && closingThread.getState() != Thread.State.WAITING) Thread.sleep(1);
                client.close();
                isDoneAfterClose.complete(result.isDone());
            });
            workerClient.enqueueTask("q", TaskRequest.of("task", ""));

            assertTrue(isDoneAfterClose.get());
        }
    }

    @Test
    void linkReportsBytesBeforeFrameAndWritabilityAfterLargeFrame() throws Exception {
        var events = new LinkedBlockingQueue<String>();
        try (var broker = new LoopbackBroker();
                var resources = ClientResources.create(1)) {
            var environment = resources.createEnvironment(
                    ClientOptions.of(List.of(broker.getAddress())).getSecurity(), false);
            var link = new CompletableFuture<Link<ClientFrame>>();
            var listener = new LinkListener<ServerFrame>() {
                private boolean hasReceivedBytes;
                private boolean hasSentFrame;

                @Override
                public void onBytesReceived() {
                    hasReceivedBytes = true;
                }

                @Override
                public void onFrame(ServerFrame frame) {
                    if (hasSentFrame) return;
                    hasSentFrame = true;
                    var task = TaskRequest.of("large", new byte[2 << 20]).toProto("q");
                    link.join()
                            .send(ClientFrame.newBuilder()
                                    .addRequests(Request.newBuilder().setEnqueueTask(task))
                                    .build());
                    events.add("hasReceivedBytes=" + hasReceivedBytes + " isWritable="
                            + link.join().isWritable());
                }

                @Override
                public void onWritable() {
                    if (hasSentFrame && link.join().isWritable()) events.add("writable");
                }

                @Override
                public void onClosed() {
                    events.add("closed");
                }
            };
            environment.execute(() -> link.complete(environment.connect(broker.getAddress(), listener)));

            assertEquals("hasReceivedBytes=true isWritable=false", events.take());
            assertEquals("writable", events.take());
        }
    }

    @Test
    void refusesBlockingCallOnEventLoop() throws Exception {
        try (var broker = new LoopbackBroker();
                var client = FenceqClient.connect(broker.getAddress())) {
            client.startAsyncWorker(
                    List.of("q"),
                    WorkerOptions.getDefaults(),
                    task -> CompletableFuture.completedFuture(client.getQueue("q")));
            client.enqueueTask("q", TaskRequest.of("task", ""));

            assertTrue(broker.outcomes.take().getFailTask().getError().contains("would deadlock"));
        }
    }

    @Test
    void namesAddressesIfNoBrokerIsReachable() throws Exception {
        String address = createStoppedAddress();
        try (var client =
                FenceqClient.connect(ClientOptions.of(List.of(address)).withCallTimeout(Duration.ofMillis(100)))) {
            var failure = assertThrows(FenceqException.class, () -> client.getQueue("q"));
            assertEquals("UNAVAILABLE: no broker was reachable at " + address, failure.getMessage());
        }
    }

    @Test
    void connectsDirectlyDespiteTheProxyOfTheJvm() throws Exception {
        ProxySelector original = ProxySelector.getDefault();
        int proxyPort = HostAndPort.fromString(createStoppedAddress()).getPort();
        ProxySelector.setDefault(ProxySelector.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), proxyPort)));
        try (var broker = new LoopbackBroker();
                var client = FenceqClient.connect(broker.getAddress())) {
            assertFalse(client.enqueueTask("q", TaskRequest.of("task", "")).getDuplicate());
        } finally {
            ProxySelector.setDefault(original);
        }
    }

    @Test
    void rejectsInvalidArguments() {
        assertThrows(IllegalArgumentException.class, () -> FenceqClient.connect("http://localhost:7400"));
        assertThrows(IllegalArgumentException.class, () -> FenceqClient.connect("localhost"));
        assertThrows(
                IllegalArgumentException.class,
                () -> WorkerOptions.getDefaults().withConcurrency(0));
        assertThrows(IllegalArgumentException.class, () -> TaskRequest.of("key-\ud800", ""));
    }

    @Test
    void derivesIdempotencyKeyFromKeysAndNotFromAttempt() {
        var task = LeasedTask.newBuilder().setQueue("q").setOrderingKey("ab").setTaskKey("c");
        String key = new Task(task.build()).idempotencyKey();

        assertEquals(key, new Task(task.setAttempt(2).build()).idempotencyKey());
        assertNotEquals(key, new Task(task.setOrderingKey("a").setTaskKey("bc").build()).idempotencyKey());
    }

    private static String createStoppedAddress() throws IOException {
        try (var broker = new LoopbackBroker()) {
            return broker.getAddress();
        }
    }
}
