package io.fenceq.broker;

import static io.fenceq.broker.TestBroker.parseJson;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Seeded mutations of one value of an SQS request, receipt handles included: each succeeds or is the client's error. */
class SqsInputPropertyTest {
    private static final int CASE_COUNT = 1_000;
    private static final String VALUES = """
            [null, "", 0, -1, 2147483648, 9223372036854775808, 1e308, true, [], {}, [null], {"a": null}, "\\u0000", "*", "-1"]""";
    private static final List<String> FRAGMENTS = List.of("", "A", "9", "-", "_", "/", ":", "\"", "é", "x".repeat(700));
    private static final String QUEUE = "\"QueueUrl\": \"http://localhost/000000000000/source.fifo\"";
    private static final String MESSAGE = """
            "MessageBody": "b", "MessageGroupId": "g", "MessageDeduplicationId": "d",
            "MessageAttributes": {"a": {"DataType": "Number", "StringValue": "1"}, "b": {"DataType": "Binary", "BinaryValue": "AA=="}},
            "MessageSystemAttributes": {"AWSTraceHeader": {"DataType": "String", "StringValue": "x"}}""";

    /** Pairs of an action and its input. */
    private static final String CALLS = """
            [["SendMessage", {QUEUE, MESSAGE}],
             ["SendMessageBatch", {QUEUE, "Entries": [{"Id": "1", MESSAGE}]}],
             ["ReceiveMessage", {QUEUE, "MaxNumberOfMessages": 2, "AttributeNames": ["All"], "MessageAttributeNames": ["a.*"]}],
             ["ChangeMessageVisibility", {QUEUE, "ReceiptHandle": "HANDLE", "VisibilityTimeout": 1}],
             ["DeleteMessageBatch", {QUEUE, "Entries": [{"Id": "1", "ReceiptHandle": "HANDLE"}]}],
             ["SetQueueAttributes", {QUEUE, "Attributes": {"VisibilityTimeout": "5", "RedrivePolicy":
                 "{\\"deadLetterTargetArn\\": \\"arn:aws:sqs:r:000000000000:target.fifo\\", \\"maxReceiveCount\\": 2}"}}],
             ["ListQueues", {"QueueNamePrefix": "s", "MaxResults": 1, "NextToken": "source.fifo"}],
             ["TagQueue", {QUEUE, "Tags": {"a": "b"}}]]""".replace("QUEUE", QUEUE).replace("MESSAGE", MESSAGE);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void answersEveryMutationWithASuccessOrAClientError() throws Exception {
        try (TestBroker broker = TestBroker.start()) {
            broker.createQueue("source.fifo");
            broker.createQueue("target.fifo");
            assertEquals(
                    200,
                    sendAction(broker, "SendMessage", "{" + QUEUE + ", " + MESSAGE + "}")
                            .statusCode());
            String received = sendAction(broker, "ReceiveMessage", "{" + QUEUE + ", \"WaitTimeSeconds\": 20}")
                    .body();
            JsonNode calls = parseJson(CALLS.replace(
                    "HANDLE",
                    parseJson(received).at("/Messages/0/ReceiptHandle").asText()));

            int successCount = 0;
            for (int index = 0; index < CASE_COUNT; index++) {
                JsonNode call = calls.get(random.nextInt(calls.size()));
                String input = mutateValue(call.get(1).deepCopy()).toString();
                HttpResponse<String> response = sendAction(broker, call.get(0).asText(), input);
                assertTrue(response.statusCode() < 500, () -> call.get(0) + " " + input + " got " + response.body());
                if (response.statusCode() == 200) successCount++;
            }
            assertTrue(successCount > 0 && successCount < CASE_COUNT, "successCount=" + successCount);
        }
    }

    private JsonNode mutateValue(JsonNode value) throws IOException {
        if (random.nextInt(5) > 0) {
            if (value instanceof ObjectNode object) {
                String name = Lists.newArrayList(object.fieldNames()).get(random.nextInt(object.size()));
                return object.set(name, mutateValue(object.get(name)));
            }
            if (value instanceof ArrayNode array) return array.add(mutateValue(array.remove(0)));
            if (value.isTextual()) {
                int start = random.nextInt(value.asText().length());
                String fragment = FRAGMENTS.get(random.nextInt(FRAGMENTS.size()));
                int end = random.nextInt(4) == 0 ? value.asText().length() : start + 1;
                return new TextNode(new StringBuilder(value.asText())
                        .replace(start, end, fragment)
                        .toString());
            }
        }
        JsonNode values = parseJson(VALUES);
        return values.get(random.nextInt(values.size()));
    }

    private static HttpResponse<String> sendAction(TestBroker broker, String action, String input) throws Exception {
        return broker.send(HttpRequest.newBuilder(broker.getUri("/"))
                .header("X-Amz-Target", "AmazonSQS." + action)
                .POST(HttpRequest.BodyPublishers.ofString(input)));
    }
}
