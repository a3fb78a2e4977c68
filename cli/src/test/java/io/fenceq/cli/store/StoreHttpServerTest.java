package io.fenceq.cli.store;

import static io.fenceq.transport.CertificateFiles.getCertificateFile;
import static io.fenceq.transport.CertificateFiles.getKeyFile;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.cli.node.PageServer;
import io.fenceq.store.raft.NodeReport;
import io.fenceq.store.raft.consensus.CatchUpStatus;
import io.fenceq.store.raft.rpc.NodeStatus;
import io.fenceq.transport.CertificateAuthority;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class StoreHttpServerTest {
    private volatile CompletableFuture<NodeReport> report = createReport();
    private SocketFactory socketFactory = SocketFactory.getDefault();
    private int port;

    @BeforeEach
    void reservePort() throws IOException {
        port = LoopbackPorts.reservePorts(1);
    }

    @Test
    void answersProbesAndScrapes() throws Exception {
        try (var unused = startServer(TransportSecurity.PLAINTEXT)) {
            assertResponse("GET /readyz?verbose", 200, "ready\n");
            assertResponse("GET /metrics", 200, "fenceq_store_node_ready 1.0\n");
            assertResponse("GET /metrics", 200, "fenceq_store_group_applied_index{group=\"0\"} 9.0\n");
            assertResponse("GET /metrics", 200, "fenceq_store_node_fsync_seconds_sum 0.002\n");

            report = createReport("group 0: no leader is reachable");
            assertResponse("GET /healthz", 200, "ok\n");
            assertResponse("GET /readyz", 503, "group 0: no leader is reachable\n");
            assertResponse("GET /metrics", 200, "fenceq_store_node_ready 0.0\n");

            report = CompletableFuture.failedFuture(new TimeoutException());
            assertResponse("GET /healthz", 503, "stalled");
        }
    }

    @Test
    void refusesOtherRequestsAndAPortInUse() throws Exception {
        try (var unused = startServer(TransportSecurity.PLAINTEXT)) {
            assertResponse("GET /%zz", 404, "/readyz");
            assertResponse("POST /readyz", 405, "allow: GET, HEAD");
            assertResponse("GET", 400, "malformed");
            assertTrue(sendRequest("HEAD /readyz").endsWith("\r\n\r\n"));

            var failure = assertThrows(IOException.class, () -> startServer(TransportSecurity.PLAINTEXT));
            assertTrue(failure.getMessage().startsWith("cannot listen on 127.0.0.1:" + port), failure.getMessage());
        }
    }

    @Test
    void answersAProbeBesideIdleConnections() throws Exception {
        List<Socket> idleSockets = new ArrayList<>();
        try (var unused = startServer(TransportSecurity.PLAINTEXT)) {
            for (int index = 0; index < PageServer.MAX_CONNECTIONS; index++)
                idleSockets.add(socketFactory.createSocket(LoopbackPorts.HOST, port));

            assertResponse("GET /readyz", 200, "ready\n");
            assertEquals(-1, idleSockets.get(0).getInputStream().read());
        } finally {
            for (Socket socket : idleSockets) socket.close();
        }
    }

    @Test
    void servesTlsToAClientWithoutACertificate(@TempDir Path directory) throws Exception {
        CertificateAuthority.openOrCreate(directory)
                .issueNodeCertificate("s0", List.of(LoopbackPorts.HOST), Duration.ofDays(1));
        Path authorityFile = getCertificateFile(directory, CertificateAuthority.NAME);
        try (var security = TransportSecurity.loadMutualTls(
                        authorityFile, getCertificateFile(directory, "s0"), getKeyFile(directory, "s0"));
                var unused = startServer(security)) {
            socketFactory = createTlsSocketFactory(authorityFile);
            assertResponse("GET /metrics", 200, "fenceq_certificate_expiry_timestamp_seconds ");
        }
    }

    private PageServer startServer(TransportSecurity security) throws IOException {
        return new PageServer(LoopbackPorts.HOST + ":" + port, security, new StorePages(() -> report, security));
    }

    private void assertResponse(String methodAndPath, int expectedStatus, String expectedText) throws IOException {
        String response = sendRequest(methodAndPath);
        assertTrue(response.startsWith("HTTP/1.1 " + expectedStatus) && response.contains(expectedText), response);
    }

    private String sendRequest(String methodAndPath) throws IOException {
        try (Socket socket = socketFactory.createSocket(LoopbackPorts.HOST, port)) {
            socket.getOutputStream().write((methodAndPath + " HTTP/1.1\r\nHost: store\r\n\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static SocketFactory createTlsSocketFactory(Path authorityFile) throws Exception {
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        try (var input = Files.newInputStream(authorityFile)) {
            trustStore.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
        }
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
        trustManagers.init(trustStore);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trustManagers.getTrustManagers(), null);
        return context.getSocketFactory();
    }

    private static CompletableFuture<NodeReport> createReport(String... unmetConditions) {
        var group =
                new NodeStatus.GroupStatus(true, 3, "s0", 9, true, new CatchUpStatus(true, 0, 0), List.of("s0"), null);
        var status = new NodeStatus("s0", 1, false, new NodeStatus.DiskSpace(1, 2), List.of(group));
        return CompletableFuture.completedFuture(new NodeReport(status, List.of(unmetConditions), 2, 2_000_000));
    }
}
