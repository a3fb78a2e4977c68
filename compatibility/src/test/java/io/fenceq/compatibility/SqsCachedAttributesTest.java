package io.fenceq.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;

/** The native API replaces each queue, which the SQS API's cache misses as it does a replacement on another broker. */
class SqsCachedAttributesTest extends SqsTestBase {
    private static final String CONTENT_BASED = "'sqs:attribute:ContentBasedDeduplication': 'true'";

    @Test
    void doesNotDeduplicateInTheScopeOfADeletedQueue() throws Exception {
        String url = createQueue("scope");
        replaceQueue(url, "'sqs:attribute:DeduplicationScope': 'messageGroup'");
        sendMessage(url, "a", "x", "payout");
        sendMessage(url, "b", "x", "payout");
        assertEquals(List.of("payout", "payout"), drainBodies(url));
    }

    @Test
    void doesNotDelayABatchAsADeletedQueueDid() throws Exception {
        String url = createQueue("delay", "DelaySeconds", "900", "ContentBasedDeduplication", "true");
        replaceQueue(url, CONTENT_BASED);
        sendBatchWithoutId(url);
        assertEquals(List.of("payout"), drainBodies(url));
    }

    @Test
    void acceptsAMessageThatADeletedQueueRefused() throws Exception {
        String url = createQueue("single");
        replaceQueue(url, CONTENT_BASED);
        sendMessage(url, "a", null, "payout");
        assertEquals(List.of("payout"), drainBodies(url));
    }

    @Test
    void acceptsABatchThatADeletedQueueRefused() throws Exception {
        String url = createQueue("batch");
        replaceQueue(url, CONTENT_BASED);
        sendBatchWithoutId(url);
        assertEquals(List.of("payout"), drainBodies(url));
    }

    private void sendBatchWithoutId(String url) {
        var entry = SendMessageBatchRequestEntry.builder()
                .id("1")
                .messageGroupId("a")
                .messageBody("payout")
                .build();
        assertEquals(
                List.of(),
                sqs.sendMessageBatch(request -> request.queueUrl(url).entries(entry))
                        .failed());
    }

    private void replaceQueue(String url, String labels) throws Exception {
        assertEquals(List.of(), receiveMessages(url, 0));
        String name = url.substring(url.lastIndexOf('/') + 1);
        callNativeApi("DELETE", "/v1/queues/" + name, "");
        callNativeApi("PUT", "/v1/queues/" + name, "{'orderingGroup': '" + name + "', 'labels': {" + labels + "}}");
    }
}
