package io.fenceq.compatibility;

import static io.fenceq.store.testing.KnownIssue.expectFailure;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.services.sqs.model.MessageAttributeValue;

class SqsKnownIssuesTest extends SqsTestBase {
    @Test
    void acceptsABinaryAttributeBelow64KiB() {
        String url = createQueue("binary");
        var attribute = MessageAttributeValue.builder()
                .dataType("Binary")
                .binaryValue(SdkBytes.fromByteArray(new byte[50_000]))
                .build();
        expectFailure(
                "with binary values in Base64",
                () -> assertDoesNotThrow(() -> sqs.sendMessage(request -> request.queueUrl(url)
                        .messageGroupId("a")
                        .messageDeduplicationId("1")
                        .messageBody("payout")
                        .messageAttributes(Map.of("a", attribute)))));
    }

    @Test
    void keepsTheIdempotencyKeyOfAReplayedMessage() {
        String firstKey = sendAndForgetMessage();
        String replayKey = sendAndForgetMessage();
        expectFailure(
                "FenceqIdempotencyKey of the replay",
                () -> assertEquals(firstKey, replayKey, "FenceqIdempotencyKey of the replay"));
    }

    /** Returns the message's idempotency key. The deletion removes the record of the send, as a restore does. */
    private String sendAndForgetMessage() {
        String url = createQueue("replay");
        sendMessage(url, "a", "1", "payout");
        String key = receiveMessage(url, "payout").attributesAsStrings().get("FenceqIdempotencyKey");
        sqs.deleteQueue(request -> request.queueUrl(url));
        return key;
    }
}
