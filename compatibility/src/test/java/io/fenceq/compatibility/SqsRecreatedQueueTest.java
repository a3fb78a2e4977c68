package io.fenceq.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.fenceq.client.FenceqClient;
import io.fenceq.client.TaskRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.sqs.model.Message;

/** Has a cluster of its own, because only unused shards issue equal task IDs. */
class SqsRecreatedQueueTest extends SqsTestBase {
    private static final String POLICY =
            "{\"maxReceiveCount\": 1, \"deadLetterTargetArn\": \"arn:aws:sqs:eu-west-1:1:target.fifo\"}";

    @Test
    void distinguishesNativeTasksWithEqualIds() {
        String target = createQueue("target");
        List<Message> messages = new ArrayList<>();
        try (var client = FenceqClient.connect(cluster.getAddress())) {
            for (String taskKey : List.of("first", "second")) {
                String source = createQueue("source", "RedrivePolicy", POLICY);
                client.enqueueTask("source.fifo", TaskRequest.of(taskKey, "poison"));
                Message message = receiveMessage(source, "poison");
                messages.add(message);
                changeVisibility(source, message, 0);
                assertEquals(List.of(), receiveMessages(source, 0));
                sqs.deleteQueue(request -> request.queueUrl(source));
            }
        }
        assertEquals(
                messages.get(0).attributesAsStrings().get("SequenceNumber"),
                messages.get(1).attributesAsStrings().get("SequenceNumber"));
        assertNotEquals(messages.get(0).messageId(), messages.get(1).messageId());
        assertEquals(List.of("poison", "poison"), drainBodies(target));
    }
}
