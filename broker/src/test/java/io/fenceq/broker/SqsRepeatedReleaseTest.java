package io.fenceq.broker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceq.store.memory.InMemoryCluster;
import java.net.http.HttpRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An AWS SDK repeats ChangeMessageVisibility with a timeout of 0, because the owner has stopped before its response. */
@Timeout(120)
class SqsRepeatedReleaseTest {
    private static final String RECEIVE_FIELDS = "'VisibilityTimeout': 3600, 'WaitTimeSeconds': 10";

    private final InMemoryCluster store = new InMemoryCluster(TestBroker.SHARD_COUNT);

    @Test
    void keepsTheMessageVisibleAtTheNextOwner() throws Exception {
        String releaseFields;
        try (TestBroker broker = TestBroker.start("broker-0", store, TestBroker.BUFFER_BUDGET_BYTES)) {
            broker.createQueue("q.fifo");
            broker.call("POST", "/v1/queues/q.fifo/tasks", "{'taskKey': 'payout', 'payload': 'payout'}");
            JsonNode handle =
                    callSqs(broker, "ReceiveMessage", "first", RECEIVE_FIELDS).at("/Messages/0/ReceiptHandle");
            releaseFields = "'VisibilityTimeout': 0, 'ReceiptHandle': " + handle;
            callSqs(broker, "ChangeMessageVisibility", "release", releaseFields);
        }
        try (TestBroker broker = TestBroker.start("broker-1", store, TestBroker.BUFFER_BUDGET_BYTES)) {
            callSqs(broker, "ChangeMessageVisibility", "release", releaseFields);
            assertEquals(
                    List.of("payout"),
                    callSqs(broker, "ReceiveMessage", "second", RECEIVE_FIELDS).findValuesAsText("Body"));
        }
    }

    private static JsonNode callSqs(TestBroker broker, String action, String invocationId, String fields)
            throws Exception {
        String input = "{'QueueUrl': 'q.fifo', " + fields + "}";
        var response = broker.send(HttpRequest.newBuilder(broker.getUri("/"))
                .headers("X-Amz-Target", "AmazonSQS." + action, "amz-sdk-invocation-id", invocationId)
                .POST(HttpRequest.BodyPublishers.ofString(input.replace('\'', '"'))));
        assertEquals(200, response.statusCode(), response.body());
        return TestBroker.JSON.readTree(response.body());
    }
}
