package io.fenceq.broker.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.http.HttpResponses;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Http1HandlerTest {
    private final TestConnection connection = new TestConnection();

    @Test
    void pausesUnauthenticatedConnectionForAsLongAsItsCallsTook() {
        connection.publicServicesByPath.put("/page", exchange -> {
            connection.channel.advanceTimeBy(1, TimeUnit.SECONDS);
            exchange.sendResponse(HttpResponses.createTextResponse("ok"));
        });
        int callCount = ReadThrottle.MAX_UNTHROTTLED_CALLS_PER_READ + 1;
        connection.sendText("GET /page HTTP/1.1\r\n\r\n".repeat(callCount));
        assertTrue(connection.readOutput().isReadable());
        connection.advanceTime(Duration.ofSeconds(callCount - 1));
        assertFalse(connection.channel.config().isAutoRead());
        connection.advanceTime(Duration.ofSeconds(1));
        assertTrue(connection.channel.config().isAutoRead());
    }

    @Test
    void reportsSuccessOnlyForCompletelyWrittenResponse() {
        var successCount = new AtomicInteger();
        connection.publicServicesByPath.put("/page", exchange -> {
            exchange.addSuccessListener(successCount::incrementAndGet);
            exchange.sendResponse(HttpResponses.createTextResponse("ok"));
        });
        connection.sendText("GET /page HTTP/1.1\r\n\r\n");
        assertEquals(1, successCount.get());

        connection.channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {}
        });
        connection.sendText("GET /page HTTP/1.1\r\n\r\n");
        connection.channel.close().syncUninterruptibly();

        assertTrue(connection.exchanges.get(1).isEnded());
        assertEquals(1, successCount.get());
    }

    @Test
    void collectsBodyThatArrivesByteByByte() {
        String request = "POST /echo HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n2\r\nab\r\n3\r\ncde\r\n0\r\n\r\n";
        request.chars().forEach(character -> connection.sendText(Character.toString(character)));

        assertTrue(readText().endsWith("\r\n\r\nabcde"));
        assertEquals(0, connection.inputBudget.getUsedBytes());
    }

    @Test
    void startsPipelinedRequestOnlyAfterPreviousResponse() {
        connection.sendText(formatPost("/wait", "a") + formatPost("/refuse", "b") + formatPost("/echo", "c"));
        assertEquals(1, connection.exchanges.size());
        assertFalse(connection.channel.config().isAutoRead());

        connection.exchanges.get(0).sendProblem(Problems.create(ErrorCode.OVERLOADED, ""));

        assertEquals(List.of("429", "400", "200"), readStatusCodes());
        assertTrue(connection.channel.config().isAutoRead());
    }

    @Test
    void discardsBodyOfRefusedRequestInsteadOfParsingIt() {
        connection.sendText(formatPost("/refuse", formatPost("/echo", "inner")) + formatPost("/echo", "outer"));

        assertTrue(readText().endsWith("outer"));
        assertEquals(2, connection.exchanges.size());
    }

    @Test
    void requestsBodyOnlyForAcceptedRequest() {
        String headers = " HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: 1\r\n\r\n";
        connection.sendText("POST /echo" + headers);
        assertEquals(List.of("100"), readStatusCodes());
        connection.sendText("a");
        assertEquals(List.of("200"), readStatusCodes());

        connection.sendText("POST /refuse" + headers);
        assertTrue(readText().matches("(?s)HTTP/1.1 400.*connection: close.*"));
        connection.advanceTime(Duration.ofSeconds(3));
        assertFalse(connection.channel.isOpen());
    }

    @ParameterizedTest
    @ValueSource(strings = {"HTTP/1.0", "HTTP/1.1\r\nconnection: close", "HTTP/1.1\r\ncontent-length: x"})
    void servesNothingAfterLastRequestOfConnection(String headers) {
        connection.sendText("GET /echo " + headers + "\r\n\r\n" + formatPost("/echo", ""));
        connection.advanceTime(Duration.ofSeconds(3));

        assertEquals(1, readStatusCodes().size());
        assertFalse(connection.channel.isOpen());
    }

    @Test
    void takesPathAndAuthorityFromAbsoluteTarget() {
        connection.sendText("GET http://a.example:1/echo?b HTTP/1.1\r\nhost: localhost\r\n\r\n");

        assertEquals("/echo?b", connection.exchanges.get(0).target);
        assertEquals("a.example:1", connection.exchanges.get(0).authority);
    }

    @Test
    void closesConnectionAtInvalidChunkOfAnsweredRequest() {
        connection.sendText("POST /refuse HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\nx\r\n");
        connection.advanceTime(Duration.ofSeconds(3));

        assertEquals(List.of("400"), readStatusCodes());
        assertFalse(connection.channel.isOpen());
    }

    @Test
    void answersUpgradeRequestThatHasBodyOverHttp1() {
        connection.sendText("POST /echo HTTP/1.1\r\nconnection: upgrade, http2-settings\r\nupgrade: h2c\r\n"
                + "http2-settings: \r\ncontent-length: 1\r\n\r\na");

        assertEquals(List.of("200"), readStatusCodes());
    }

    @Test
    void reportsUnexpectedExceptionAsUnknownOutcomeWithoutItsMessage() {
        connection.sendText(formatPost("/fail", ""));

        String response = readText();
        assertTrue(response.contains("OUTCOME_UNKNOWN") && !response.contains("SECRET"), response);
    }

    @Test
    void endsIncompleteUploadAtCallTimeoutAndThenClosesIdleConnection() {
        connection.advanceTime(ClientLimits.IDLE_TIMEOUT.minusSeconds(1));
        connection.sendText("POST /echo HTTP/1.1\r\ncontent-length: 2\r\n\r\na");
        connection.advanceTime(ClientLimits.CALL_TIMEOUT.minusSeconds(1));
        assertEquals(1, connection.inputBudget.getUsedBytes());

        connection.advanceTime(Duration.ofSeconds(1));
        assertEquals(List.of("503"), readStatusCodes());
        assertEquals(0, connection.inputBudget.getUsedBytes());

        connection.advanceTime(ClientLimits.IDLE_TIMEOUT.minusSeconds(1));
        assertTrue(connection.channel.isOpen());
        connection.advanceTime(Duration.ofSeconds(1));
        assertFalse(connection.channel.isOpen());
    }

    private static String formatPost(String path, String body) {
        return "POST " + path + " HTTP/1.1\r\ncontent-length: " + body.length() + "\r\n\r\n" + body;
    }

    private String readText() {
        return connection.readOutput().toString(UTF_8);
    }

    private List<String> readStatusCodes() {
        return Pattern.compile("HTTP/1.1 (\\d+)")
                .matcher(readText())
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
