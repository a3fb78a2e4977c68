package io.fenceq.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.net.HostAndPort;
import io.fenceq.cli.FenceqCommand;
import io.fenceq.cli.cluster.ClusterOptions;
import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.cli.cluster.files.ClusterFile;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.cli.cluster.files.LocalSecurity;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.ClientSecurity;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.client.TaskRequest;
import io.fenceq.client.WorkerOptions;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.store.raft.client.RaftStoreExporter;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.testing.KnownIssue;
import io.fenceq.transport.CertificateAuthority;
import io.fenceq.transport.PemFiles;
import io.fenceq.transport.TransportSecurity;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** Real processes with TLS on every port, at the most verbose log level. */
@ExtendWith(NodeClassArchive.class)
class SecureClusterTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static ClientSecurity adminSecurity;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.start(
                new ClusterOptions(directory, 2, 2, 0, 0, 1),
                node -> LocalSecurity.configureNode(directory, node).withOption("--log-level", "TRACE"));
        adminSecurity = LocalSecurity.loadClientSecurity(directory);
    }

    @AfterAll
    static void stopCluster() {
        cluster.killAllNodes();
        cluster.close();
    }

    @Test
    void workerFollowsRotationAndStopsAtRevocation() throws Exception {
        Path tokenFile = directory.resolve("billing.token");
        Files.writeString(tokenFile, runTokenCommand("create", "billing", "--actions=consume", "--queues=billing.*"));
        ClientSecurity security = adminSecurity.withTokenFile(tokenFile);
        BlockingQueue<String> taskKeys = new LinkedBlockingQueue<>();
        try (FenceqClient admin = connect(adminSecurity);
                FenceqClient billing = connect(security)) {
            admin.createQueue("billing.charges", "billing.charges");
            waitForStatusCode(200, security);
            var denial = assertThrows(
                    FenceqException.class, () -> billing.enqueueTask("billing.charges", TaskRequest.of("t", "")));
            assertEquals(ErrorCode.PERMISSION_DENIED, denial.getCode());
            var worker = billing.startWorker(
                    List.of("billing.*"), WorkerOptions.getDefaults(), task -> taskKeys.add(task.taskKey()));
            worker.whenConnected().get(TIMEOUT.toSeconds(), SECONDS);

            ClientSecurity oldSecurity = adminSecurity.withToken(Files.readString(tokenFile));
            String newToken = runTokenCommand("rotate", "billing");
            waitForStatusCode(200, adminSecurity.withToken(newToken));
            waitForStatusCode(200, oldSecurity);
            String oldId = Files.readString(tokenFile).replaceFirst("(?s)\\..*", "");
            Files.writeString(tokenFile, newToken);
            runTokenCommand("revoke", oldId);
            waitForStatusCode(401, oldSecurity);
            admin.enqueueTask("billing.charges", TaskRequest.of("after-rotation", ""));
            assertEquals("after-rotation", taskKeys.poll(TIMEOUT.toSeconds(), SECONDS));

            runTokenCommand("revoke", "billing");
            var refusal = assertTimeoutPreemptively(
                    TIMEOUT, () -> assertThrows(FenceqException.class, worker::awaitTermination));
            assertEquals(ErrorCode.UNAUTHENTICATED, refusal.getCode());
        }
    }

    @Test
    void commandsNeedOnlyTheScopesOfTheirRequests() throws Exception {
        try (FenceqClient admin = connect(adminSecurity)) {
            admin.createQueue("payouts", "payouts");
            admin.enqueueTask("payouts", TaskRequest.of("payout-81", "9 EUR").withOrderingKey("account-7"));
        }
        String onCall = createToken("on-call", "read,administer", "payouts");
        String repairer = createToken("repairer", "administer", "payouts");

        assertEquals(0, runWithToken(onCall, "search", "account-7", "--queue=payouts"));
        assertEquals(5, runWithToken(onCall, "backup", "resume"));
        assertEquals(
                5,
                runWithToken(repairer, "task", "cancel", "payouts", "payout-81", "--successors=release", "--dry-run"));
        assertEquals(0, runWithToken(onCall, "key", "retry", "payouts", "account-7", "--dry-run"));
        assertEquals(
                0, runWithToken(repairer, "task", "cancel", "payouts", "payout-81", "--successors=release", "--yes"));
        assertEquals(3, runWithToken(onCall, "key", "retry", "payouts", "account-7", "--dry-run"));
    }

    @Test
    void refusesClientsWithoutTokenOrTrust() throws Exception {
        try (FenceqClient client = connect(ClientSecurity.NONE.withTls(LocalSecurity.getAuthorityFile(directory)))) {
            assertEquals(
                    ErrorCode.UNAUTHENTICATED,
                    assertThrows(FenceqException.class, () -> client.getQueue("q"))
                            .getCode());
        }
        Path foreign = directory.resolve("foreign");
        CertificateAuthority.openOrCreate(foreign);
        var options = ClientOptions.of(cluster.getHttpAddresses())
                .withSecurity(adminSecurity.withTls(foreign.resolve("ca.crt")))
                .withCallTimeout(Duration.ofSeconds(1));
        try (FenceqClient client = FenceqClient.connect(options)) {
            waitUntil(() -> assertThrows(FenceqException.class, () -> client.getQueue("q"))
                    .getMessage()
                    .contains("TLS failed"));
        }
        String storeAddress = cluster.getStores().get(0).address();
        assertThrows(
                IOException.class,
                () -> new StoreAdmin(TransportSecurity.PLAINTEXT).getStatus(storeAddress, Duration.ofSeconds(1)));
    }

    @Test
    void presentsRenewedCertificateToClients() throws Exception {
        Path tlsDirectory = directory.resolve("tls");
        runCommand("certificates", "--dir=" + tlsDirectory, "broker-0=127.0.0.1");
        var renewed =
                PemFiles.readCertificates(tlsDirectory.resolve("broker-0.crt")).get(0);
        HostAndPort address = HostAndPort.fromString(cluster.getHttpAddresses().get(0));
        waitUntil(() -> {
            try (var socket = (SSLSocket) adminSecurity
                    .getHttpSslContext()
                    .getSocketFactory()
                    .createSocket(address.getHost(), address.getPort())) {
                return socket.getSession().getPeerCertificates()[0].equals(renewed);
            }
        });
    }

    @Test
    void auditsOperatorsAndRevealsNoPayloadHeaderOrToken() throws Exception {
        List<String> storeAddresses =
                ClusterFile.readFrom(directory).orElseThrow().findNodes(ClusterNode.STORE_ROLE).stream()
                        .map(ClusterNode::address)
                        .toList();
        try (var exporter = new RaftStoreExporter(LocalSecurity.loadTransportSecurity(directory), storeAddresses)) {
            exporter.exportShard(0, rows -> {});
        }
        StringBuilder output = new StringBuilder();
        String content = "'payload':'hunter2','headers':{'hunter2':'hunter2'}}";
        for (HttpClient.Version version : HttpClient.Version.values()) {
            for (List<String> request : List.of(
                    List.of("PUT", "/v1/queues/audited", "{'orderingGroup':'audited'}"),
                    List.of("POST", "/v1/queues/audited/tasks", "{'taskKey':'../t'," + content),
                    List.of("POST", "/v1/queues/audited/tasks", "{'taskKey':'../t','payload':'hunter22'}"),
                    List.of("POST", "/v1/queues/missing/tasks", "{'taskKey':'t'," + content),
                    List.of("POST", "/v1/queues/audited/tasks", "{'payload':hunter2}"),
                    List.of("POST", "/v1/queues/audited/tasks", "{'payloadBase64':'hunter2!','headers':'hunter2'}"),
                    List.of("POST", "/v1/tasks", "{'tasks':['hunter2']}"),
                    List.of("POST", "/fenceq.v1.Fenceq/EnqueueTask", "hunter2"),
                    List.of(
                            "POST",
                            "/v1/queues/audited/tasks/..%2Ft/repair",
                            "{'action':'cancel','successors':'releaseSuccessors','reason':'two\\nlines'}"),
                    List.of("GET", "/metrics", ""))) {
                output.append(send(adminSecurity, version, 0, request).body());
            }
        }
        output.append(send(
                        adminSecurity.withToken("ID.hunter2"),
                        HttpClient.Version.HTTP_2,
                        0,
                        List.of("GET", "/metrics", ""))
                .body());

        List<String> records = new ArrayList<>();
        for (String name : List.of("broker-0", "broker-1", "store-0", "store-1")) {
            String log = Files.readString(Path.of(cluster.findNode(name).logFile()));
            output.append(log);
            // Other lines are the JVM's own warnings.
            for (String line :
                    log.lines().filter(text -> text.contains("io.fenceq.audit")).toList()) {
                JsonNode record = new ObjectMapper().readTree(line);
                records.add(String.join(
                        " ",
                        record.path("node").asText(),
                        record.path("actor").asText(),
                        record.path("operation").asText(),
                        record.path("outcome").asText(),
                        record.path("reason").asText()));
            }
        }
        for (String expected : List.of(
                "broker-0 admin repairTask STARTED two\nlines",
                "broker-0 admin repairTask OK two\nlines",
                "broker-0 admin repairTask TASK_STATE_CONFLICT two\nlines",
                "store-0 CN=admin initializeCluster OK ")) {
            assertTrue(records.contains(expected), records + "\n" + output);
        }
        assertTrue(
                records.stream().anyMatch(record -> record.endsWith(" CN=admin exportData OK ")), records.toString());
        String secret = Files.readString(LocalSecurity.getAdminTokenFile(directory))
                .strip()
                .replaceFirst(".*\\.", "");
        assertFalse(output.indexOf("hunter2") >= 0 || output.indexOf(secret) >= 0, output.toString());
    }

    @Test
    void javaSdkLogsNoPayloadHeaderOrTokenAtAnyLevel() throws Exception {
        var root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
        BlockingQueue<String> records = new LinkedBlockingQueue<>();
        var appender = new AppenderBase<ILoggingEvent>() {
            @Override
            protected void append(ILoggingEvent event) {
                records.add(event.getLoggerName() + " " + event.getFormattedMessage());
            }
        };
        appender.start();
        root.addAppender(appender);
        Level previousLevel = root.getLevel();
        root.setLevel(Level.TRACE);
        BlockingQueue<String> taskKeys = new LinkedBlockingQueue<>();
        try (FenceqClient client = connect(adminSecurity)) {
            client.createQueue("q", "g");
            client.enqueueTask("q", TaskRequest.of("t", "hunter2").withHeader("h", "hunter2"));
            try (var worker =
                    client.startWorker("q", WorkerOptions.getDefaults(), task -> taskKeys.add(task.taskKey()))) {
                worker.whenConnected().get(TIMEOUT.toSeconds(), SECONDS);
                assertEquals("t", taskKeys.poll(TIMEOUT.toSeconds(), SECONDS));
            }
        } finally {
            root.setLevel(previousLevel);
            root.detachAppender(appender);
        }

        String log = String.join("\n", records);
        assertTrue(log.contains("io.grpc.netty.shaded"), "the appender must receive the records of gRPC's Netty");
        String token =
                Files.readString(LocalSecurity.getAdminTokenFile(directory)).strip();
        for (String secret : List.of(token, "hunter2", HexFormat.of().formatHex("hunter2".getBytes(UTF_8))))
            assertFalse(log.contains(secret), log);
    }

    @Test
    void auditsOperatorCallsThatAreRefusedBeforeExecution() throws Exception {
        ClientSecurity invalidSecurity = adminSecurity.withToken("ID.invalid");
        var version = HttpClient.Version.HTTP_1_1;
        send(invalidSecurity, version, 0, List.of("DELETE", "/v1/queues/refused", ""));
        send(invalidSecurity, version, 0, List.of("GET", "/v1/%71ueues/refused/tasks/t/payload", ""));
        send(invalidSecurity, version, 0, List.of("GET", "/v1/queues/refused", ""));
        send(invalidSecurity, version, 0, List.of("POST", "/fenceq.v1.Fenceq/RepairTasks", ""));
        send(adminSecurity, version, 0, List.of("PATCH", "/v1/queues/refused", "{'unknown':1}"));

        List<String> records = new ArrayList<>();
        for (String line :
                Files.readAllLines(Path.of(cluster.findNode("broker-0").logFile()))) {
            if (!line.contains("\"clientAddress\"")) continue;
            JsonNode record = new ObjectMapper().readTree(line);
            records.add(Stream.of("actor", "operation", "outcome")
                    .map(name -> record.path(name).asText())
                    .collect(Collectors.joining(":")));
        }
        assertEquals(
                List.of(
                        ":deleteQueue:UNAUTHENTICATED",
                        ":getTaskPayload:UNAUTHENTICATED",
                        ":repairTasks:UNAUTHENTICATED",
                        "admin:updateQueue:INVALID_ARGUMENT"),
                records);
    }

    @Test
    void auditsOperatorCallWhoseBodyNeverEnds() throws Exception {
        try (Socket socket = connectToSecondBroker()) {
            String head = "DELETE /v1/queues/unfinished HTTP/1.1\r\nauthorization: "
                    + adminSecurity.getHttpHeaders().values().iterator().next()
                    + "\r\ntransfer-encoding: chunked\r\n\r\nnot a size\r\n";
            socket.getOutputStream().write(head.getBytes(UTF_8));
            assertEquals("HTTP/1.1 400", new String(socket.getInputStream().readNBytes(12), UTF_8));
        }

        waitUntil(() -> countSecondBrokerRecords("/v1/queues/unfinished") == 1);
    }

    @Test
    void auditsEveryCallOfAFloodWithoutAToken() throws Exception {
        String request = "DELETE /v1/queues/flooded HTTP/1.1\r\n";
        int sentCount = 0;
        for (; sentCount < 10_000 && countSecondBrokerRecords("/v1/queues/flooded") == sentCount; sentCount += 500) {
            try (Socket socket = connectToSecondBroker()) {
                String requests = (request + "\r\n").repeat(499) + request + "connection: close\r\n\r\n";
                socket.getOutputStream().write(requests.getBytes(UTF_8));
                String responses = new String(socket.getInputStream().readAllBytes(), UTF_8);
                assertEquals(501, responses.split("HTTP/1.1 401", -1).length);
            }
        }

        long missingCount = sentCount - countSecondBrokerRecords("/v1/queues/flooded");
        waitUntil(() -> countOmittedDeletions() == missingCount);
        KnownIssue.expectFailure(
                "calls without a record", () -> assertEquals(0, missingCount, "calls without a record"));
    }

    private static long countOmittedDeletions() throws Exception {
        long callCount = 0;
        for (String line :
                Files.readAllLines(Path.of(cluster.findNode("broker-1").logFile()))) {
            if (!line.contains("\"clientHost\":\"127.0.0.1\"") || !line.endsWith("}")) continue;
            JsonNode record = new ObjectMapper().readTree(line);
            if (record.path("operation").asText().equals("deleteQueue"))
                callCount += record.path("omittedRecordCount").asLong();
        }
        return callCount;
    }

    private static Socket connectToSecondBroker() throws Exception {
        var address = HostAndPort.fromString(cluster.getHttpAddresses().get(1));
        return adminSecurity.getHttpSslContext().getSocketFactory().createSocket(address.getHost(), address.getPort());
    }

    private static long countSecondBrokerRecords(String resource) throws Exception {
        return Files.readAllLines(Path.of(cluster.findNode("broker-1").logFile())).stream()
                .filter(line -> line.contains('"' + resource + '"'))
                .count();
    }

    private static void waitForStatusCode(int expected, ClientSecurity security) throws Exception {
        List<String> request = List.of("GET", "/v1/queues/billing.charges", "");
        waitUntil(() -> send(security, HttpClient.Version.HTTP_1_1, 0, request).statusCode() == expected
                && send(security, HttpClient.Version.HTTP_1_1, 1, request).statusCode() == expected);
    }

    /** {@code request} is the method, the path and a body in JSON with single quotes. */
    private static HttpResponse<String> send(
            ClientSecurity security, HttpClient.Version version, int brokerIndex, List<String> request)
            throws Exception {
        HttpRequest.Builder builder = HttpRequest.newBuilder(
                        security.createHttpUri(cluster.getHttpAddresses().get(brokerIndex), request.get(1)))
                .method(
                        request.get(0),
                        HttpRequest.BodyPublishers.ofString(request.get(2).replace('\'', '"')));
        security.getHttpHeaders().forEach(builder::header);
        return HttpClient.newBuilder()
                .sslContext(security.getHttpSslContext())
                .version(version)
                .build()
                .send(builder.timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
    }

    private static FenceqClient connect(ClientSecurity security) {
        return FenceqClient.connect(ClientOptions.of(cluster.getHttpAddresses())
                .withSecurity(security)
                .withCallTimeout(TIMEOUT));
    }

    /** Returns the token's file, once the first broker accepts it. */
    private static String createToken(String name, String actions, String queues) throws Exception {
        Path file = Files.writeString(
                directory.resolve(name + ".token"),
                runTokenCommand("create", name, "--actions=" + actions, "--queues=" + queues));
        List<String> request = List.of("GET", "/v1/queues", "");
        waitUntil(() -> send(adminSecurity.withTokenFile(file), HttpClient.Version.HTTP_1_1, 0, request)
                        .statusCode()
                != 401);
        return file.toString();
    }

    private static int runWithToken(String tokenFile, String... arguments) {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addAll(List.of(
                "--address=" + cluster.getHttpAddresses().get(0),
                "--tls-ca=" + directory.resolve("tls/ca.crt"),
                "--token-file=" + tokenFile));
        return FenceqCommand.createCommandLine().execute(command.toArray(String[]::new));
    }

    private static String runTokenCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of("token"));
        command.addAll(List.of(arguments));
        command.add("--tokens=" + directory.resolve("tokens.json"));
        return runCommand(command.toArray(String[]::new));
    }

    private static String runCommand(String... arguments) {
        PrintStream original = System.out;
        var output = new ByteArrayOutputStream();
        System.setOut(new PrintStream(output, true, UTF_8));
        try {
            assertEquals(0, FenceqCommand.createCommandLine().execute(arguments));
        } finally {
            System.setOut(original);
        }
        return output.toString(UTF_8);
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.call()) {
            assertTrue(System.nanoTime() - deadlineNanos < 0, "the condition was not met within " + TIMEOUT);
            Thread.sleep(100);
        }
    }
}
