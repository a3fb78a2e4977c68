package io.fenceq.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.bouncycastle.asn1.x509.GeneralName;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MutualTlsTest {
    private static final Duration VALIDITY = Duration.ofDays(1);
    private static final List<String> HOSTS = List.of("127.0.0.1");
    private static final Handshake HANDSHAKE = new Handshake(Purpose.RAFT, 0, 1, "client");
    private static final int FRAME_BYTES = 3 << 20;

    @TempDir
    Path directory;

    private final EventLoop acceptLoop = EventLoops.createEventLoop("accept");
    private final EventLoop otherLoop = EventLoops.createEventLoop("other");
    private final List<TransportSecurity> securities = new ArrayList<>();
    private final AtomicInteger acceptedCount = new AtomicInteger();
    private CertificateAuthority authority;
    private TransportSecurity serverSecurity;
    private TransportServer server;

    @BeforeEach
    void startServer() throws IOException {
        authority = CertificateAuthority.openOrCreate(directory);
        authority.issueNodeCertificate("server", HOSTS, VALIDITY);
        authority.issueNodeCertificate("client", HOSTS, VALIDITY);
        serverSecurity = loadSecurity(directory, "server");
        server = TransportServer.bind(acceptLoop, serverSecurity, "127.0.0.1:0", () -> 1, "server", peer -> {
            acceptedCount.incrementAndGet();
            return new TransportServer.Assignment(otherLoop, new ConnectionListener() {
                @Override
                public void onFrame(Connection connection, ByteBuf frame) {
                    connection.send(Frames.writeString(
                            Frames.allocateFrame(64), frame.readableBytes() + " from " + connection.getPeerIdentity()));
                }

                @Override
                public void onClose(Connection connection, String reason) {}
            });
        });
    }

    @AfterEach
    void stopServer() {
        server.close();
        securities.forEach(TransportSecurity::close);
        EventLoops.stopEventLoop(acceptLoop);
        EventLoops.stopEventLoop(otherLoop);
    }

    @Test
    void nodesExchangeFramesAndIdentifyEachOther() throws Exception {
        assertEquals("CN=server received " + FRAME_BYTES + " from CN=client", call(loadSecurity(directory, "client")));
        assertEquals(
                "rw-------",
                PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve("client.key"))));
    }

    @Test
    void refusesPlaintextAndNodesOfAnotherAuthority() throws Exception {
        assertContains("requires TLS", call(TransportSecurity.PLAINTEXT));

        Path foreign = directory.resolve("foreign");
        CertificateAuthority.openOrCreate(foreign).issueNodeCertificate("client", HOSTS, VALIDITY);
        assertContains("TLS failed", call(loadSecurity(foreign, "client")));

        // This client trusts the server, so it is the server that refuses.
        Files.write(
                foreign.resolve("ca.crt"), Files.readAllBytes(directory.resolve("ca.crt")), StandardOpenOption.APPEND);
        assertContains("closed: ", call(loadSecurity(foreign, "client")));
        assertEquals(0, acceptedCount.get());
    }

    @Test
    void refusesClientsWithoutNodeCertificate() throws Exception {
        assertThrows(IOException.class, () -> exchangeHandshakes(SslContextBuilder.forClient()));

        authority.issueCertificate("application", List.of(new GeneralName(GeneralName.dNSName, "app")), VALIDITY);
        IOException refusal = assertThrows(IOException.class, () -> exchangeHandshakes(createBuilder("application")));
        assertContains("CN=application lacks the subject alternative name", refusal.getMessage());
        assertEquals(0, acceptedCount.get());

        assertEquals("server", exchangeHandshakes(createBuilder("client")).nodeName());
    }

    @Test
    void reloadsCertificateAndChecksItsHost() throws Exception {
        TransportSecurity client = loadSecurity(directory, "client");
        authority.issueNodeCertificate("server", List.of("elsewhere.example"), VALIDITY);
        waitUntil(() -> call(client).contains("No subject alternative names matching IP address 127.0.0.1"));
        authority.issueNodeCertificate("server", HOSTS, VALIDITY);
        waitUntil(() -> call(client).startsWith("CN=server"));
    }

    @Test
    void issuesAWildcardOnlyForTheFirstOfAtLeastThreeLabels() throws Exception {
        authority.issueNodeCertificate("pods", List.of("*.store.example"), VALIDITY);
        for (String host : List.of("*", "*.example", "a.*.example", "*.*.store.example", "a*.store.example"))
            assertThrows(
                    IllegalArgumentException.class,
                    () -> authority.issueNodeCertificate("pods", List.of(host), VALIDITY));
    }

    @Test
    void keepsCertificateWhileItsReplacementLacksTheKey() throws Exception {
        Files.copy(
                directory.resolve("client.crt"), directory.resolve("server.crt"), StandardCopyOption.REPLACE_EXISTING);
        waitUntil(serverSecurity::isReloadFailing);
        assertContains("CN=server received", call(loadSecurity(directory, "client")));

        Files.copy(
                directory.resolve("client.key"), directory.resolve("server.key"), StandardCopyOption.REPLACE_EXISTING);
        waitUntil(() -> !serverSecurity.isReloadFailing());
        assertContains("CN=client received", call(loadSecurity(directory, "client")));
    }

    @Test
    void refusesOwnCertificateOfAnotherAuthority() throws Exception {
        Path foreign = directory.resolve("foreign");
        CertificateAuthority.openOrCreate(foreign).issueNodeCertificate("renewed", HOSTS, VALIDITY);
        for (String name : List.of("renewed.crt", "renewed.key"))
            Files.copy(foreign.resolve(name), directory.resolve(name));

        assertContains("renewed.crt is not trusted by", describeLoadFailure("renewed"));
    }

    @Test
    void namesTheInvalidFileWithoutQuotingIt() throws Exception {
        authority.issueNodeCertificate("expired", HOSTS, Duration.ofMinutes(-1));
        assertContains("expired.crt is not valid now", describeLoadFailure("expired"));
        Files.writeString(directory.resolve("client.key"), "-----BEGIN PRIVATE KEY-----\nhunter2");
        String failure = describeLoadFailure("client");
        assertContains("client.key must hold an unencrypted private key", failure);
        assertFalse(failure.contains("hunter2"));
    }

    private String describeLoadFailure(String name) {
        return assertThrows(IOException.class, () -> loadSecurity(directory, name))
                .getMessage();
    }

    private TransportSecurity loadSecurity(Path files, String name) throws IOException {
        TransportSecurity security = TransportSecurity.loadMutualTls(
                files.resolve("ca.crt"), files.resolve(name + ".crt"), files.resolve(name + ".key"));
        securities.add(security);
        return security;
    }

    private SslContextBuilder createBuilder(String name) throws IOException {
        var chain = PemFiles.readCertificates(directory.resolve(name + ".crt"));
        return SslContextBuilder.forClient()
                .keyManager(PemFiles.readPrivateKey(directory.resolve(name + ".key"), chain.get(0)), chain);
    }

    private Handshake exchangeHandshakes(SslContextBuilder builder) throws IOException {
        var context = (JdkSslContext) builder.sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("ca.crt").toFile())
                .build();
        ByteBuf frame = HANDSHAKE.encode();
        try (Socket socket = context.context().getSocketFactory().createSocket("127.0.0.1", server.getPort())) {
            socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
            return Handshake.decodeFrame(Handshake.readFrame(socket.getInputStream()));
        } finally {
            frame.release();
        }
    }

    /** Sends one frame, and describes the reply or why there is none. */
    private String call(TransportSecurity security) throws Exception {
        CompletableFuture<String> outcome = new CompletableFuture<>();
        Connection connection = Connection.connect(
                otherLoop,
                security,
                new Endpoint("server", "127.0.0.1:" + server.getPort()),
                HANDSHAKE,
                new ConnectionListener() {
                    @Override
                    public void onFrame(Connection source, ByteBuf frame) {
                        outcome.complete(source.getPeerIdentity() + " received " + Frames.readString(frame));
                        source.close();
                    }

                    @Override
                    public void onClose(Connection source, String reason) {
                        outcome.complete("closed: " + reason);
                    }
                });
        connection.send(Frames.allocateFrame(FRAME_BYTES).writeZero(FRAME_BYTES));
        return outcome.get(60, SECONDS);
    }

    private static void assertContains(String expected, String actual) {
        assertTrue(actual.contains(expected), actual);
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + SECONDS.toNanos(60);
        while (!condition.call()) {
            assertTrue(System.nanoTime() - deadlineNanos < 0, "the condition was not met within 60 s");
            Thread.sleep(100);
        }
    }
}
