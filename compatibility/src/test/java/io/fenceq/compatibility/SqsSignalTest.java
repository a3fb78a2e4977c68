package io.fenceq.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Maps;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.services.sqs.model.Message;

class SqsSignalTest extends SqsTestBase {
    private static final String LARGEST_PAYLOAD = "x".repeat(16 << 10);

    static Stream<Arguments> listSignals() {
        return Stream.of(
                Arguments.of("text", "'payload': 'REJECTED'", Map.of("fenceq.signalPayload", "REJECTED")),
                Arguments.of("binary", "'payloadBase64': '/wA='", Map.of("fenceq.signalPayload", "ff00")),
                Arguments.of(
                        "large",
                        "'payload': '" + LARGEST_PAYLOAD + "'",
                        Map.of("fenceq.signalPayload", LARGEST_PAYLOAD)),
                Arguments.of("empty", "'payload': ''", Map.of()),
                Arguments.of("absent", "", Map.of("fenceq.signalTimedOut", "true")));
    }

    /** The step's own headers are at their limit, and the consumer asks for no attribute. */
    @ParameterizedTest(name = "{0}")
    @MethodSource("listSignals")
    void deliversTheSignalOfAStepInItsQueueAndInTheDeadLetterQueue(
            String stem, String signalFields, Map<String, String> expected) throws Exception {
        String target = createQueue(stem + "-dead");
        String source = createQueue(
                stem, "RedrivePolicy", "{\"maxReceiveCount\": 1, \"deadLetterTargetArn\": \"" + stem + "-dead.fifo\"}");
        String queue = stem + ".fifo";
        callNativeApi("POST", "/v1/queues/" + queue + "/tasks", "{'taskKey': 't', 'payload': 'payout'}");
        if (!signalFields.isEmpty())
            callNativeApi("POST", "/v1/queues/" + queue + "/tasks/t/signals/settled", "{" + signalFields + "}");
        String receipt = new ObjectMapper()
                .readTree(cluster.sendRequest(
                                "POST", "/v1/leases", "{\"queues\": [\"" + queue + "\"], \"waitMillis\": 20000}")
                        .body())
                .at("/tasks/0/receipt")
                .asText();
        callNativeApi(
                "POST",
                "/v1/leases/complete",
                "{'receipt': '" + receipt + "', 'nextStep': {'queue': '" + queue
                        + "', 'payload': 'step', 'headers': {'a': '" + "x".repeat(65_535)
                        + "'}, 'awaitSignal': {'name': 'settled', 'timeoutMillis': 1}}}");

        changeVisibility(source, assertSignal(source, expected), 0);
        assertEquals(List.of(), receiveMessages(source, 1));
        assertSignal(target, expected);
    }

    private Message assertSignal(String url, Map<String, String> expected) {
        Message message = sqs.receiveMessage(request -> request.queueUrl(url).waitTimeSeconds(20))
                .messages()
                .get(0);
        Map<String, String> attributes = Maps.newHashMap(Maps.transformValues(
                message.messageAttributes(),
                value -> value.stringValue() != null
                        ? value.stringValue()
                        : HexFormat.of().formatHex(value.binaryValue().asByteArray())));
        assertEquals("settled", attributes.remove("fenceq.signalName"));
        assertEquals(expected, attributes);
        return message;
    }
}
