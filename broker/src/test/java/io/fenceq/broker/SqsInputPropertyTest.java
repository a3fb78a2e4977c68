package io.fenceq.broker;

import static io.fenceq.broker.TestBroker.parseJson;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Seeded mutations of one value of an SQS request, receipt handles included: each succeeds or is the client's error. */
class SqsInputPropertyTest {
    private static final int CASE_COUNT = 1_000;
    private static final List<String> FRAGMENTS = List.of("", "A", "9", "-", "_", "/", ":", "\"", "é", "x".repeat(700));
    private static final String QUEUE = "\"QueueUrl\": \"http://localhost/000000000000/source.fifo\"";
    private static final String MESSAGE = """
            "MessageBody": "b", "MessageGroupId": "g", "MessageDeduplicationId": "d",
            "MessageAttributes": {"a": {"DataType": "Number", "StringValue": "1"}, "b": {"DataType": "Binary", "BinaryValue": "AA=="}},
            "MessageSystemAttributes": {"AWSTraceHeader": {"DataType": "String", "StringValue": "x"}}""";

    /** Pairs of an action and its input. */
    static final String CALLS = """
            [["SendMessage", {QUEUE, MESSAGE}],
             ["SendMessageBatch", {QUEUE, "Entries": [{"Id": "1", MESSAGE}]}],
             ["ReceiveMessage", {QUEUE, "MaxNumberOfMessages": 2, "AttributeNames": ["All"], "MessageAttributeNames": ["a.*"]}],
             ["ChangeMessageVisibility", {QUEUE, "ReceiptHandle": "HANDLE", "VisibilityTimeout": 1}],
             ["DeleteMessageBatch", {QUEUE, "Entries": [{"Id": "1", "ReceiptHandle": "HANDLE"}]}],
             ["SetQueueAttributes", {QUEUE, "Attributes": {"VisibilityTimeout": "5", "RedrivePolicy":
                 "{\\"deadLetterTargetArn\\": \\"arn:aws:sqs:r:000000000000:target.fifo\\", \\"maxReceiveCount\\": 2}"}}],
             ["ListQueues", {"QueueNamePrefix": "s", "MaxResults": 1, "NextToken": "source.fifo"}],
             ["TagQueue", {QUEUE, "Tags": {"a": "b"}}]]""".replace("QUEUE", QUEUE).replace("MESSAGE", MESSAGE);

    private final JsonMutator mutator = new JsonMutator(1, FRAGMENTS);

    @Test
    void answersEveryMutationWithASuccessOrAClientError() throws Exception {
        try (TestBroker broker = TestBroker.start()) {
            broker.createQueue("source.fifo");
            broker.createQueue("target.fifo");
            assertEquals(
                    200,
                    broker.sendSqsAction("SendMessage", "{" + QUEUE + ", " + MESSAGE + "}")
                            .statusCode());
            String received = broker.sendSqsAction("ReceiveMessage", "{" + QUEUE + ", \"WaitTimeSeconds\": 20}")
                    .body();
            JsonNode calls = parseJson(CALLS.replace(
                    "HANDLE",
                    parseJson(received).at("/Messages/0/ReceiptHandle").asText()));

            int successCount = 0;
            for (int index = 0; index < CASE_COUNT; index++) {
                JsonNode call = mutator.selectElement(calls);
                String input = mutator.mutateValue(call.get(1).deepCopy()).toString();
                HttpResponse<String> response = broker.sendSqsAction(call.get(0).asText(), input);
                assertTrue(response.statusCode() < 500, () -> call.get(0) + " " + input + " got " + response.body());
                if (response.statusCode() == 200) successCount++;
            }
            assertTrue(successCount > 0 && successCount < CASE_COUNT, "successCount=" + successCount);
        }
    }
}
