package io.fenceq.broker;

import static io.fenceq.broker.TestBroker.assertProblem;
import static io.fenceq.broker.TestBroker.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.broker.auth.Token;
import io.fenceq.broker.auth.TokenFile;
import io.fenceq.broker.auth.TokenRegistry;
import io.fenceq.broker.config.BrokerSecurity;
import io.fenceq.core.access.Action;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.fenceq.protocol.v1.GetQueueRequest;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.Subscription;
import io.fenceq.store.memory.InMemoryCluster;
import io.fenceq.transport.TransportSecurity;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthenticationTest {
    private static final Token.Issued ADMIN =
            Token.issueToken("admin", EnumSet.allOf(Action.class), List.of("*"), true, null);
    private static final Token.Issued BILLING =
            Token.issueToken("billing", Set.of(Action.CONSUME, Action.READ), List.of("billing.*"), false, null);
    private static final Token.Issued RISK =
            Token.issueToken("risk", Set.of(Action.CONSUME), List.of("risk.*"), false, null);
    private static final String QUEUE_PATH = "/v1/queues/billing.charges";

    @TempDir
    Path directory;

    private Path tokensFile;
    private TokenRegistry tokens;
    private TestBroker broker;

    @BeforeEach
    void startBroker() throws Exception {
        tokensFile = directory.resolve("tokens.json");
        writeTokens(ADMIN.token(), BILLING.token(), RISK.token());
        tokens = new TokenRegistry(tokensFile);
        var store = new InMemoryCluster(TestBroker.SHARD_COUNT);
        broker = new TestBroker(
                "broker-0",
                TestBroker.BUFFER_BUDGET_BYTES,
                new BrokerSecurity(TransportSecurity.PLAINTEXT, tokens, List.of("Queue.example")),
                eventLoop -> CompletableFuture.completedFuture(store.connect(eventLoop)));
        waitUntil(() -> broker.send("GET", "/readyz", "").statusCode() == 200);
        waitUntil(() ->
                send(ADMIN.text(), "PUT", QUEUE_PATH, "{'orderingGroup':'g'}").statusCode() == 200);
    }

    @AfterEach
    void stopBroker() {
        broker.close();
        tokens.close();
    }

    @Test
    void refusesHttpRequestsWithoutValidToken() throws Exception {
        for (String path : List.of(QUEUE_PATH, "/v1/status", "/v1/unknown", "/metrics")) {
            HttpResponse<String> response = broker.send("GET", path, "");
            assertProblem(401, "UNAUTHENTICATED", response);
            assertEquals(List.of("Bearer"), response.headers().allValues("www-authenticate"));
        }
        String id = ADMIN.token().id();
        for (String text : List.of(
                id, id + ".", ADMIN.text() + "0", id + "." + ADMIN.token().secretSha256(), ".")) {
            String detail = assertProblem(401, "UNAUTHENTICATED", send(text, "GET", QUEUE_PATH, ""));
            assertFalse(detail.contains(id), detail);
        }
        for (String path : List.of("/v1/status", "/metrics")) {
            assertProblem(403, "PERMISSION_DENIED", send(BILLING.text(), "GET", path, ""));
            assertEquals(200, send(ADMIN.text(), "GET", path, "").statusCode());
        }
    }

    @Test
    void refusesGrpcCallsAndStreamsWithoutValidToken() throws Exception {
        var request = GetQueueRequest.newBuilder().setQueue("billing.charges").build();
        var failure = assertThrows(
                StatusRuntimeException.class,
                () -> FenceqGrpc.newBlockingStub(broker.openChannel()).getQueue(request));
        assertEquals(Status.Code.UNAUTHENTICATED, failure.getStatus().getCode());
        assertEquals(
                ErrorCode.UNAUTHENTICATED,
                failure.getTrailers().get(Problems.TRAILER).getCode());
        assertEquals(
                "g",
                FenceqGrpc.newBlockingStub(openChannel(BILLING.text()))
                        .getQueue(request)
                        .getOrderingGroup());

        TestStream stream = subscribe(BILLING.text() + "0", "billing.*");
        assertEquals(ErrorCode.UNAUTHENTICATED, stream.waitForProblem().getCode());
        assertEquals(
                ErrorCode.PERMISSION_DENIED,
                subscribe(BILLING.text(), "*").waitForProblem().getCode());
    }

    @Test
    void keepsSessionsOfDifferentNamesApart() throws Exception {
        TestStream billing = subscribe(BILLING.text(), "billing.*");
        enqueueTask("first");
        billing.waitForFrame(frame -> frame.getTasksCount() == 1);

        // With the same session ID, this would end the first stream and get a notice with the receipt of its lease.
        TestStream risk = subscribe(RISK.text(), "risk.*");
        for (int index = 0; index < 3; index++) {
            assertEquals(
                    ServerFrame.getDefaultInstance(),
                    risk.waitForFrame(frame -> true).toBuilder()
                            .clearBroker()
                            .clearClusterId()
                            .clearHistoryId()
                            .build());
        }
        enqueueTask("second");
        billing.waitForFrame(frame -> frame.getTasksCount() == 1);

        subscribe(BILLING.text(), "billing.*").waitForFrame(frame -> frame.getLeaseNoticesCount() > 0);
    }

    @Test
    void endsOpenStreamWhenItsTokenIsRevokedOrExpires() throws Exception {
        TestStream billing = subscribe(BILLING.text(), "billing.*");
        TestStream risk = subscribe(RISK.text(), "risk.*");
        TestStream admin = subscribe(ADMIN.text(), "*");
        for (TestStream stream : List.of(billing, risk, admin)) stream.waitForFrame(frame -> true);

        writeTokens(
                ADMIN.token().withExpiry(Instant.now().plusSeconds(3600)),
                RISK.token().withExpiry(Instant.now().plusSeconds(2)));
        assertEquals(ErrorCode.UNAUTHENTICATED, billing.waitForProblem().getCode());
        assertEquals(ErrorCode.UNAUTHENTICATED, risk.waitForProblem().getCode());
        assertProblem(401, "UNAUTHENTICATED", send(BILLING.text(), "GET", QUEUE_PATH, ""));
        enqueueTask("first");
        admin.waitForFrame(frame -> frame.getTasksCount() == 1);
    }

    @Test
    void withholdsTasksFromPollWhoseTokenWasRevoked() throws Exception {
        var poll = new FutureTask<>(
                () -> send(BILLING.text(), "POST", "/v1/leases", "{'queues':['billing.*'],'waitMillis':50000}"));
        new Thread(poll).start();
        writeTokens(ADMIN.token());
        waitUntil(() -> tokens.findEntry(BILLING.token().id()) == null);
        enqueueTask("first");
        assertProblem(401, "UNAUTHENTICATED", poll.get());
        // The wait is shorter than the lease, so only a release makes the task available.
        String leases = send(ADMIN.text(), "POST", "/v1/leases", "{'queues':['billing.*'],'waitMillis':20000}")
                .body();
        assertTrue(leases.contains("first"), leases);
    }

    @Test
    void refusesRequestWhoseTokenWasRevokedBeforeItsBodyEnded() throws Exception {
        try (Socket socket = new Socket()) {
            socket.connect(broker.getSocketAddress());
            String head = "DELETE " + QUEUE_PATH + " HTTP/1.1\r\nauthorization: Bearer " + ADMIN.text()
                    + "\r\nexpect: 100-continue\r\ncontent-length: 2\r\n\r\n";
            socket.getOutputStream().write(head.getBytes(UTF_8));
            var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            assertEquals("HTTP/1.1 100 Continue", reader.readLine() + reader.readLine());
            writeTokens(BILLING.token());
            waitUntil(() -> tokens.findEntry(ADMIN.token().id()) == null);
            socket.getOutputStream().write("{}".getBytes(UTF_8));
            assertEquals("HTTP/1.1 401 Unauthorized", reader.readLine());
        }
        assertEquals(200, send(BILLING.text(), "GET", QUEUE_PATH, "").statusCode());
    }

    @Test
    void keepsTokensWhileTheFileIsInvalidAndQuotesNoSecret() throws Exception {
        String valid = Files.readString(tokensFile);
        String secret = ADMIN.token().signingSecret();
        assertFalse(valid.contains(BILLING.text().substring(BILLING.token().id().length() + 1)));
        for (List<String> edit : List.of(
                List.of('"' + secret + '"', "x" + secret, "is not valid JSON"),
                List.of("\"signingSecret\"", "\"secret\"", "$.tokens[0].secret is an unknown field"),
                List.of("\"produce\"", '"' + secret + '"', "$.tokens[0].actions[0] has the wrong type or an unknown"),
                List.of("billing.*", "*billing", "$.tokens[1]: queues must be names"),
                List.of("\"formatVersion\" : 1", "\"formatVersion\" : 2", "must have formatVersion 1, not 2"))) {
            Files.writeString(tokensFile, valid.replace(edit.get(0), edit.get(1)));
            String message = assertThrows(IOException.class, () -> TokenFile.readTokens(tokensFile))
                    .getMessage();
            assertTrue(message.contains(edit.get(2)) && !message.contains(secret), message);
        }
        waitUntil(tokens::isReloadFailing);
        assertEquals(200, send(BILLING.text(), "GET", QUEUE_PATH, "").statusCode());
    }

    @Test
    void refusesForeignHostAndOriginOnEveryPath() throws Exception {
        for (String path : List.of("/healthz", "/metrics", QUEUE_PATH, "/fenceq.v1.Fenceq/GetQueue", "/")) {
            assertEquals("403", fetchStatusCode(path, "rebound.example:7400", ""), path);
            for (String origin : List.of("http://other.example", "http://localhost:1", "null")) {
                assertEquals("403", fetchStatusCode(path, "localhost:7400", "origin: " + origin + "\r\n"), path);
            }
        }
        for (String host : List.of("localhost:7400", "127.0.0.1", "[::1]:7400", "queue.EXAMPLE:443")) {
            assertEquals("200", fetchStatusCode("/healthz", host, "origin: https://" + host + "\r\n"), host);
        }
    }

    @Test
    void readsExpiryWithSpaceAndOffset() throws Exception {
        writeTokens(ADMIN.token().withExpiry(Instant.parse("2030-01-01T00:00:00Z")));
        Files.writeString(tokensFile, Files.readString(tokensFile).replace("T00:00:00Z", " 05:30:00+05:30"));
        Token token = TokenFile.readTokens(tokensFile).get(0);
        assertFalse(token.hasExpired(Instant.parse("2029-12-31T23:59:59Z")));
        assertTrue(token.hasExpired(Instant.parse("2030-01-01T00:00:00Z")));
    }

    private String fetchStatusCode(String path, String host, String headers) throws IOException {
        try (Socket socket = new Socket()) {
            socket.connect(broker.getSocketAddress());
            String head = "GET " + path + " HTTP/1.1\r\nhost: " + host + "\r\n" + headers + "\r\n";
            socket.getOutputStream().write(head.getBytes(UTF_8));
            return new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9);
        }
    }

    private void writeTokens(Token... content) throws IOException {
        TokenFile.writeTokens(tokensFile, Stream.of(content).toList());
    }

    private void enqueueTask(String taskKey) throws Exception {
        var response = send(ADMIN.text(), "POST", QUEUE_PATH + "/tasks", "{'taskKey':'" + taskKey + "','payload':''}");
        assertEquals(200, response.statusCode(), response.body());
    }

    private HttpResponse<String> send(String token, String method, String target, String body) throws Exception {
        return broker.send(HttpRequest.newBuilder(broker.getUri(target))
                .header("authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"'))));
    }

    private Channel openChannel(String token) {
        Metadata headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "bearer " + token);
        return ClientInterceptors.intercept(broker.openChannel(), MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    private TestStream subscribe(String token, String selector) {
        TestStream stream = new TestStream(openChannel(token)).startReading();
        stream.sendFrame(ClientFrame.newBuilder()
                .setCredits(10)
                .setSubscription(Subscription.newBuilder()
                        .addQueues(selector)
                        .setSessionId(7)
                        .setResumed(true)));
        return stream;
    }
}
