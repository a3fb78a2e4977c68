package io.fenceq.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SqsMessageIdentityTest extends SqsTestBase {
    @Test
    void answersTheRepeatOfANativeTaskWithItsMessageId() throws Exception {
        String url = createQueue("native");
        callNativeApi(
                "POST",
                "/v1/queues/native.fifo/tasks",
                "{'taskKey': 't', 'orderingKey': 'a', 'payload': 'payout', 'deduplication': {'id': 'x', 'windowMillis': 300000}}");
        assertEquals(
                sendMessage(url, "a", "x", "repeat").messageId(),
                receiveMessage(url, "payout").messageId());
    }

    @Test
    void deduplicatesAcrossChangesOfTheScope() {
        String url = createQueue("scopes");
        String firstId = sendMessage(url, "a", "x", "a-x").messageId();
        setAttributes(url, Map.of("DeduplicationScope", "messageGroup"));
        assertEquals(firstId, sendMessage(url, "a", "x", "repeat").messageId());
        String otherGroupId = sendMessage(url, "b", "x", "b-x").messageId();
        String thirdId = sendMessage(url, "c", "y", "c-y").messageId();
        setAttributes(url, Map.of("DeduplicationScope", "queue"));
        assertEquals(otherGroupId, sendMessage(url, "b", "x", "repeat").messageId());
        assertEquals(thirdId, sendMessage(url, "c", "y", "repeat").messageId());
        assertEquals(
                List.of("a-x", "b-x", "c-y"), drainBodies(url).stream().sorted().toList());
    }
}
