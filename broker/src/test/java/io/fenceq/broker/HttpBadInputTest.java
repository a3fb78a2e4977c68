package io.fenceq.broker;

import static io.fenceq.broker.TestBroker.assertProblem;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.grpc.StreamApi;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Scanner;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpBadInputTest {
    private static final String TASKS = "/v1/queues/q/tasks";
    private static TestBroker broker;

    @BeforeAll
    static void startBroker() throws Exception {
        broker = TestBroker.start();
        broker.createQueue("q");
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    @AfterEach
    void checkThatBrokerServesAndHasNoTask() throws Exception {
        assertEquals(0, broker.countTasks("q"));
    }

    static Stream<Arguments> listInvalidRequests() {
        return Stream.of(
                arguments("POST", TASKS, "{'taskKey':'a','payload':SECRET}", "not valid JSON"),
                arguments("POST", TASKS, "{'taskKey':'a','payload':'SECRET'", "not valid JSON"),
                arguments("POST", TASKS, "{'taskKey':'a','payload':''} {}", "continues"),
                arguments("POST", TASKS, "['SECRET']", "JSON object"),
                arguments("POST", TASKS, "{'headers':" + "[".repeat(100_000), "headers"),
                arguments("POST", TASKS, "", "taskKey"),
                arguments("POST", TASKS, "{'taskKey':'a'}", "payload"),
                arguments("POST", TASKS, "{'taskKey':'','payload':''}", "taskKey"),
                arguments("POST", TASKS, "{'taskKey':'" + "é".repeat(257) + "','payload':''}", "taskKey"),
                arguments(
                        "POST",
                        TASKS,
                        "{'taskKey':'a','payload':'','orderingKey':'" + "k".repeat(513) + "'}",
                        "orderingKey"),
                arguments("POST", TASKS, "{'taskKey':'a','payload':'','fairnessKey':''}", "fairnessKey"),
                arguments(
                        "POST",
                        TASKS,
                        "{'taskKey':'a','payload':'','fairnessKey':'" + "k".repeat(513) + "'}",
                        "fairnessKey"),
                arguments("POST", TASKS, "{'taskKey':'a','payload':'','orderKey':'k'}", "orderKey"),
                arguments("POST", TASKS, "{'task_key':'a','payload':''}", "task_key"),
                arguments("POST", TASKS, "{'taskKey':'a','taskKey':'b','payload':''}", "taskKey"),
                arguments("POST", TASKS, "{'queue':'other','taskKey':'a','payload':''}", "queue"),
                arguments("POST", TASKS, "{'taskKey':81,'payload':''}", "taskKey must be a string, but is 81"),
                arguments("POST", TASKS, "{'taskKey':'\\ud800','payload':''}", "surrogate"),
                arguments("POST", TASKS, "{'taskKey':'a','payload':'\\udc00SECRET'}", "surrogate"),
                arguments("POST", TASKS, "{'taskKey':'a','payload':'SECRET\\ud800'}", "surrogate"),
                arguments("POST", TASKS, "{'taskKey':'a','payloadBase64':'\\udc00SECRET'}", "surrogate"),
                arguments("POST", TASKS, "{'taskKey':'a','payload':{'card':'SECRET'}}", "payload"),
                arguments("POST", TASKS, "{'taskKey':'a','payload':'','payloadBase64':''}", "only one of"),
                arguments("POST", TASKS, "{'taskKey':'a','payloadBase64':'SECRET!'}", "payloadBase64"),
                arguments("POST", TASKS, "{'taskKey':'a','payload':'','headers':'SECRET'}", "headers"),
                arguments("POST", TASKS, "{'taskKey':'a','payload':'','headers':{'SECRET':1}}", "headers"),
                arguments(
                        "POST", TASKS, "{'taskKey':'a','payload':'','headers':{'SECRET':'1','SECRET':'2'}}", "headers"),
                arguments("POST", TASKS, "{'taskKey':'a','payload':'','delayMillis':-1}", "-1"),
                arguments("POST", TASKS, "{'taskKey':'a','payload':'','delayMillis':'5'}", "delayMillis"),
                arguments("POST", TASKS, "{'taskKey':'a','payload':'','delayMillis':1.5}", "1.5"),
                arguments(
                        "POST",
                        TASKS,
                        "{'taskKey':'a','payload':'','delayMillis':99999999999999999999}",
                        "delayMillis"),
                arguments("POST", TASKS, "{'taskKey':'a','payload':'','delayMillis':31536000001}", "delayMillis"),
                arguments("POST", TASKS + "?delay=1", "{'taskKey':'a','payload':''}", "delay"),
                arguments("GET", TASKS + "?state=READY", "", "deadLettered"),
                arguments("PATCH", "/v1/queues/q", "{'maxDispatchPerSecond':1e999}", "finite"),
                arguments("PATCH", "/v1/queues/q", "{'priority':101}", "priority"),
                arguments("PATCH", "/v1/queues/q", "{'priority':-1}", "priority"),
                arguments("PATCH", "/v1/queues/q", "{'maxLeased':1000001}", "maxLeased"),
                arguments("PUT", "/v1/rate-limits/bank", "{'maxLeased':1000001}", "maxLeased"),
                arguments("PUT", "/v1/rate-limits/bank", "{}", "maxDispatchPerSecond"),
                arguments("GET", TASKS + "/%FF", "", "UTF-8"),
                arguments("GET", TASKS + "/a?orderingKey=a&orderingKey=b", "", "orderingKey"),
                arguments("PUT", "/v1/queues/new", "{}", "orderingGroup"),
                arguments("PUT", "/v1/queues/a%20b", "{'orderingGroup':'g'}", "a b"),
                arguments("PUT", "/v1/queues/" + "q".repeat(256), "{'orderingGroup':'g'}", "queue"),
                arguments("PUT", "/v1/queues/new", "{'orderingGroup':'g','leaseMillis':99}", "leaseMillis"),
                arguments("PUT", "/v1/queues/new", "{'orderingGroup':'g','partitionCount':0}", "partitionCount"),
                arguments("PUT", "/v1/queues/new", "{'orderingGroup':'g','partitionCount':4294967297}", "4294967297"),
                arguments("PUT", "/v1/queues/new", "{'orderingGroup':'g','maxAttempts':-1}", "maxAttempts"),
                arguments("PUT", "/v1/queues/new", "{'orderingGroup':'g','settings':{}}", "settings"),
                arguments(
                        "POST",
                        "/v1/tasks",
                        "{'tasks':[{'queue':'q','taskKey':'a','payload':''},{'x':1}]}",
                        "tasks[1].x"),
                arguments("POST", "/v1/tasks", "{'tasks':[" + "{},".repeat(70_000) + "{}]}", "elements"),
                arguments("POST", "/v1/leases", "{'queues':[]}", "queues"),
                arguments("POST", "/v1/leases", "{'queues':'q'}", "queues must be an array"),
                arguments("POST", "/v1/leases", "{'queues':[null]}", "queues"),
                arguments("POST", "/v1/leases", "{'queues':['q'],'maxTasks':0}", "maxTasks"),
                arguments("POST", "/v1/leases", "{'queues':['q'],'waitMillis':60001}", "waitMillis"),
                arguments("POST", "/v1/leases/complete", "{'receipt':'SECRET'}", "receipt"),
                arguments("POST", "/v1/leases/fail", "{'permanent':'yes'}", "permanent"));
    }

    @ParameterizedTest(name = "{index}: {3}")
    @MethodSource("listInvalidRequests")
    void refusesInvalidRequest(String method, String target, String body, String expectedText) throws Exception {
        String detail = assertProblem(400, "INVALID_ARGUMENT", broker.send(method, target, body));
        assertTrue(detail.contains(expectedText), detail);
        assertFalse(detail.contains("SECRET"), detail);
    }

    /** Each char is one byte: a stray continuation byte, an overlong slash, and an encoded surrogate. */
    @ParameterizedTest
    @ValueSource(strings = {"\200", "\300\257", "\355\240\200"})
    void refusesInvalidUtf8(String bytes) throws Exception {
        byte[] body = ("{\"taskKey\":\"" + bytes + "\",\"payload\":\"\"}").getBytes(ISO_8859_1);
        assertTrue(assertProblem(400, "INVALID_ARGUMENT", broker.send("POST", TASKS, body))
                .contains("UTF-8"));
    }

    @Test
    void refusesOversizedPayload() throws Exception {
        String body = "{'taskKey':'a','payload':'" + "x".repeat((1 << 20) + 1) + "'}";
        assertProblem(413, "PAYLOAD_TOO_LARGE", broker.send("POST", TASKS, body));
    }

    @Test
    void refusesOversizedBodyBeforeItIsSent() throws Exception {
        assertRawProblem(413, "PAYLOAD_TOO_LARGE", "POST " + TASKS + " HTTP/1.1\r\ncontent-length: 9999999999\r\n\r\n");
    }

    @Test
    void refusesOversizedBodyOfUndeclaredLength() throws Exception {
        int length = ClientLimits.MAX_MESSAGE_BYTES + 1;
        assertRawProblem(
                413,
                "PAYLOAD_TOO_LARGE",
                "POST " + TASKS + " HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n" + Integer.toHexString(length)
                        + "\r\n" + " ".repeat(length));
    }

    @Test
    void refusesMalformedHttp() throws Exception {
        assertRawProblem(400, "INVALID_ARGUMENT", "NOT HTTP\r\n\r\n");
        assertRawProblem(400, "INVALID_ARGUMENT", "GET " + TASKS + "/100% HTTP/1.1\r\nconnection: close\r\n\r\n");
        assertRawProblem(414, "INVALID_ARGUMENT", "GET /" + "a".repeat(9_000) + " HTTP/1.1\r\n\r\n");
        assertRawProblem(431, "INVALID_ARGUMENT", "GET / HTTP/1.1\r\nx: " + "a".repeat(17_000) + "\r\n\r\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/unknown", "/v1", "/v1/", "/v1/queues/q/unknown", "/v2/queues/q", "//v1/queues/q"})
    void refusesUnknownRoute(String target) throws Exception {
        assertProblem(404, "INVALID_ARGUMENT", broker.send("GET", target, ""));
    }

    @ParameterizedTest
    @ValueSource(strings = {"-1", "1.5", "99999999999999999999"})
    void refusesInvalidCallAge(String ageMillis) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(broker.getUri(TASKS))
                .header("Fenceq-Call-Age-Millis", ageMillis)
                .POST(HttpRequest.BodyPublishers.ofString("{\"taskKey\": \"a\", \"payload\": \"\"}"));
        assertProblem(400, "INVALID_ARGUMENT", broker.send(request));
    }

    @Test
    void refusesRequestFromPageOfAnotherOrigin() throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(broker.getUri("/v1/queues/q"));
        assertProblem(403, "PERMISSION_DENIED", broker.send(request.setHeader("origin", "http://other.invalid")));
        assertEquals(
                200,
                broker.send(request.setHeader("origin", broker.getUri("").toString()))
                        .statusCode());
    }

    @Test
    void namesAllowedMethods() throws Exception {
        HttpResponse<String> response = broker.send("GET", "/v1/leases/complete", "");
        assertProblem(405, "INVALID_ARGUMENT", response);
        assertEquals("POST", response.headers().firstValue("allow").orElseThrow());
    }

    @Test
    void refusesStreamOverHttp1() throws Exception {
        assertProblem(400, "INVALID_ARGUMENT", broker.send("POST", StreamApi.PATH, ""));
    }

    private static void assertRawProblem(int status, String code, String request) throws IOException {
        try (Socket socket = new Socket()) {
            socket.connect(broker.getSocketAddress());
            socket.setSoTimeout((int) TestBroker.TIMEOUT.toMillis());
            socket.getOutputStream().write(request.getBytes(ISO_8859_1));
            String response = new Scanner(socket.getInputStream(), ISO_8859_1)
                    .useDelimiter("}\n")
                    .next();
            assertTrue(response.startsWith("HTTP/1.1 " + status), response);
            assertTrue(response.contains("\"code\":\"" + code + "\""), response);
        }
    }
}
