package io.fenceq.compatibility;

import static io.fenceq.store.testing.KnownIssue.expectFailure;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class SqsKnownIssuesTest extends SqsTestBase {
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
