package io.fenceq.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.client.FenceqClient;
import io.fenceq.client.TaskRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.sqs.model.Message;

class SqsRecreatedQueueTest extends SqsTestBase {
    private static final String POLICY =
            "{\"maxReceiveCount\": 1, \"deadLetterTargetArn\": \"arn:aws:sqs:eu-west-1:1:target.fifo\"}";

    @Test
    void distinguishesNativeTasksWithEqualKeys() {
        String target = createQueue("target");
        List<Message> messages = new ArrayList<>();
        try (var client = FenceqClient.connect(cluster.getAddress())) {
            for (int index = 0; index < 3; index++) {
                String source = createQueue("source", "RedrivePolicy", POLICY);
                client.enqueueTask("source.fifo", TaskRequest.of("task", "poison"));
                Message message = receiveMessage(source, "poison");
                messages.add(message);
                changeVisibility(source, message, 0);
                assertEquals(List.of(), receiveMessages(source, 0));
                sqs.deleteQueue(request -> request.queueUrl(source));
            }
        }
        assertEquals(
                messages.size(),
                messages.stream().map(Message::messageId).distinct().count());
        assertEquals(Collections.nCopies(messages.size(), "poison"), drainBodies(target));
    }
}
