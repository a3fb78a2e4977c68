package io.fenceq.client.connection;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.ServerFrame;
import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.util.SelfSignedCertificate;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the SDK's HTTP/2 client against the server of grpc-java, which enforces the protocol. */
@Timeout(120)
class GrpcLinkTest {
    private static final String CLOSED = "closed";
    private static final InetAddress LOOPBACK = InetAddresses.forString("127.0.0.1");
    private static final Problem PROBLEM = Problems.create(ErrorCode.PERMISSION_DENIED, "the token may not consume");

    private final EventLoops eventLoops = new EventLoops(1);
    private ClientEnvironment environment =
            eventLoops.createEnvironment(new ChannelSecurity(null, Map::of), /* sharesConnections= */ true);
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final BlockingQueue<Object> serverEvents = new LinkedBlockingQueue<>();
    private final List<Server> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(Server::shutdownNow);
        eventLoops.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 65_535, 1 << 20})
    void carriesMessagesOfAnySizeBeyondAllWindowsOnOneConnection(int windowBytes) throws Exception {
        String address = startServer(builder -> builder.flowControlWindow(windowBytes));
        List<Call> calls = List.of(new Call(address), new Call(address), new Call(address));
        var random = new Random(windowBytes);
        List<ByteString> payloads = new ArrayList<>();
        for (long totalBytes = 0; totalBytes < Math.min(10 << 20, 200L * windowBytes); ) {
            byte[] payload = new byte[random.nextInt(2 << random.nextInt(19))];
            random.nextBytes(payload);
            payloads.add(ByteString.copyFrom(payload));
            totalBytes += payload.length;
        }

        for (ByteString payload : payloads) calls.forEach(call -> call.send(createFrame(payload)));

        for (Call call : calls) {
            for (ByteString payload : payloads) assertEquals(payload, call.takePayload());
        }
        assertEquals(1, connectionCount.get());
    }

    @Test
    void sendsQueuedFramesBeforeTheEndOfTheStream() throws Exception {
        var call = new Call(startServer(builder -> builder.flowControlWindow(65_535)));
        call.echoPayload("first");

        environment.execute(() -> {
            call.link.join().send(createFrame(ByteString.copyFrom(new byte[100_000])));
            call.link.join().close();
        });

        assertEquals(100_005, serverEvents.take());
    }

    @Test
    void deliversTheProblemOfTheTrailersAndKeepsTheOtherStreams() throws Exception {
        String address = startServer(UnaryOperator.identity());
        var refusedCall = new Call(address);
        var otherCall = new Call(address);

        refusedCall.send(ClientFrame.newBuilder().setUnsubscribe(true).build());

        assertEquals(ServerFrame.newBuilder().setProblem(PROBLEM).build(), refusedCall.events.take());
        assertEquals(CLOSED, refusedCall.events.take());
        otherCall.echoPayload("after the refusal");
        new Call(address).echoPayload("on a new connection");
        assertEquals(2, connectionCount.get());
    }

    @Test
    void usesANewConnectionAfterAStreamBeyondTheServersLimit() throws Exception {
        String address = startServer(builder -> builder.maxConcurrentCallsPerConnection(1));
        var firstCall = new Call(address);
        firstCall.echoPayload("first");

        assertEquals(CLOSED, new Call(address).events.take());

        new Call(address).echoPayload("second");
        firstCall.echoPayload("still open");
    }

    /** The server sends GOAWAY and a ping, and closes the connection once the ping is answered and the stream has ended. */
    @Test
    void finishesItsStreamAfterGoAway() throws Exception {
        var call = new Call(startServer(UnaryOperator.identity()));
        call.echoPayload("before");

        Server server = servers.get(0).shutdown();

        call.echoPayload("after");
        environment.execute(() -> call.link.join().close());
        server.awaitTermination();
        assertEquals(11, serverEvents.take());
    }

    @Test
    void resolvesAHostName() throws Exception {
        startServer(UnaryOperator.identity());

        new Call("localhost:" + servers.get(0).getPort()).echoPayload("resolved");
    }

    @Test
    @SuppressWarnings("deprecation") // The successor of SelfSignedCertificate is not in gRPC's copy of Netty.
    void verifiesTheHostNameOfTheCertificate() throws Exception {
        var certificate = new SelfSignedCertificate("localhost");
        String address = startServer(
                builder -> builder.useTransportSecurity(certificate.certificate(), certificate.privateKey()));
        var tlsContext =
                GrpcSslContexts.forClient().trustManager(certificate.cert()).build();
        certificate.delete();
        environment = eventLoops.createEnvironment(new ChannelSecurity(tlsContext, Map::of), false);

        new Call("localhost:" + servers.get(0).getPort()).echoPayload("verified");
        Object refusal = new Call(address).events.take();

        String detail =
                assertInstanceOf(ServerFrame.class, refusal).getProblem().getDetail();
        assertTrue(detail.startsWith("TLS failed: No subject alternative names"), detail);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "127.0.0.1", "127.0.0.1:port", "[::1"})
    void closesALinkToAnInvalidAddress(String address) throws Exception {
        assertEquals(CLOSED, new Call(address).events.take());
    }

    @Test
    void closesALinkToAnHttp1Server() throws Exception {
        try (var server = new ServerSocket(0, 1, LOOPBACK)) {
            var call = new Call("127.0.0.1:" + server.getLocalPort());
            try (Socket socket = server.accept()) {
                socket.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(US_ASCII));

                assertEquals(CLOSED, call.events.take());
            }
        }
    }

    @Test
    void continuesOtherTicksAfterOneHasThrown() throws Exception {
        var result = new CompletableFuture<Boolean>();

        environment.execute(() -> {
            environment.scheduleTick(() -> {
                throw new IllegalStateException("expected by the test");
            });
            environment.scheduleTick(() -> environment.scheduleTick(() -> result.complete(true)));
        });

        assertEquals(true, result.get(60, SECONDS));
    }

    private static ClientFrame createFrame(ByteString payload) {
        return ClientFrame.newBuilder()
                .addRequests(Request.newBuilder()
                        .setEnqueueTask(EnqueueTaskRequest.newBuilder().setPayload(payload)))
                .build();
    }

    private String startServer(UnaryOperator<NettyServerBuilder> configurer) throws IOException {
        Server server = configurer
                .apply(NettyServerBuilder.forAddress(new InetSocketAddress(LOOPBACK, 0)))
                .addService(new EchoService())
                .addTransportFilter(new ServerTransportFilter() {
                    @Override
                    public Attributes transportReady(Attributes attributes) {
                        connectionCount.incrementAndGet();
                        return attributes;
                    }
                })
                .build()
                .start();
        servers.add(server);
        return "127.0.0.1:" + server.getPort();
    }

    private final class Call implements LinkListener<ServerFrame> {
        final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
        final CompletableFuture<Link<ClientFrame>> link;

        Call(String address) {
            link = CompletableFuture.supplyAsync(() -> environment.connect(address, this), environment::execute);
        }

        void send(ClientFrame frame) {
            environment.execute(() -> link.join().send(frame));
        }

        ByteString takePayload() throws InterruptedException {
            return assertInstanceOf(ServerFrame.class, events.take())
                    .getTasks(0)
                    .getPayload();
        }

        void echoPayload(String text) throws InterruptedException {
            send(createFrame(ByteString.copyFromUtf8(text)));
            assertEquals(text, takePayload().toStringUtf8());
        }

        @Override
        public void onFrame(ServerFrame frame) {
            events.add(frame);
        }

        @Override
        public void onClosed() {
            events.add(CLOSED);
        }
    }

    /** Returns each payload, refuses an unsubscription, and reports the payload bytes of each stream that ends normally. */
    private final class EchoService extends FenceqGrpc.FenceqImplBase {
        @Override
        public StreamObserver<ClientFrame> openStream(StreamObserver<ServerFrame> output) {
            return new StreamObserver<>() {
                private int payloadBytes;

                @Override
                public void onNext(ClientFrame frame) {
                    if (frame.getUnsubscribe()) {
                        var trailers = new Metadata();
                        trailers.put(Problems.TRAILER, PROBLEM);
                        output.onError(Status.PERMISSION_DENIED.asException(trailers));
                        return;
                    }
                    ByteString payload = frame.getRequests(0).getEnqueueTask().getPayload();
                    payloadBytes += payload.size();
                    output.onNext(ServerFrame.newBuilder()
                            .addTasks(LeasedTask.newBuilder().setPayload(payload))
                            .build());
                }

                @Override
                public void onError(Throwable cause) {}

                @Override
                public void onCompleted() {
                    serverEvents.add(payloadBytes);
                    output.onCompleted();
                }
            };
        }
    }
}
