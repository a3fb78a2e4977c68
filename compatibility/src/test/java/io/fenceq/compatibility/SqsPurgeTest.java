package io.fenceq.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends several tries of one call, with the invocation ID that an AWS SDK gives all of them. */
class SqsPurgeTest extends SqsTestBase {
    @Test
    void sparesTheMessagesThatWereSentAfterTheFirstTry() throws Exception {
        String url = createQueue("repeated", "DeduplicationScope", "messageGroup");
        sendMessage(url, "g", "old", "old");
        assertEquals(200, sendPurge(url, "call-1"));
        for (int index = 0; index < 16; index++) sendMessage(url, "g" + index, "later", "later");

        assertEquals(200, sendPurge(url, "call-1"));
        assertEquals("16", getAttributes(url).get("ApproximateNumberOfMessages"));
        assertEquals(200, sendPurge(url, "call-2"));
        assertEquals(List.of(), drainBodies(url));
    }

    @Test
    void sparesAQueueThatWasCreatedAgainAfterTheFirstTry() throws Exception {
        String url = createQueue("recreated");
        assertEquals(200, sendPurge(url, "call-1"));
        sqs.deleteQueue(request -> request.queueUrl(url));
        createQueue("recreated");
        sendMessage(url, "g", "new", "new");

        assertEquals(400, sendPurge(url, "call-1"));
        assertEquals(List.of("new"), drainBodies(url));
    }

    @Test
    void deliversAMessageWithTheDeduplicationIdOfAPurgedOneButNotOfADeletedOne() {
        String url = createQueue("corrected");
        sendMessage(url, "g", "paid", "paid");
        deleteMessage(url, receiveMessage(url, "paid"));
        sendMessage(url, "g", "payout", "wrong amount");
        sqs.purgeQueue(request -> request.queueUrl(url));

        sendMessage(url, "g", "paid", "paid");
        sendMessage(url, "g", "payout", "correct amount");
        sendMessage(url, "g", "payout", "repeat");
        assertEquals(List.of("correct amount"), drainBodies(url));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatOfADeletionSucceedsAndSparesALaterQueue(boolean hasMessage) throws Exception {
        String url = createQueue("deleted-" + hasMessage);
        if (hasMessage) sendMessage(url, "g", "old", "old");
        assertEquals(200, sendAction("DeleteQueue", url, "call-1"));
        assertEquals(200, sendAction("DeleteQueue", url, "call-1"));
        assertEquals(400, sendAction("DeleteQueue", url, "call-2"));
        createQueue("deleted-" + hasMessage);
        sendMessage(url, "g", "new", "new");

        assertEquals(200, sendAction("DeleteQueue", url, "call-1"));

        assertEquals(List.of("new"), drainBodies(url));
    }

    private int sendPurge(String url, String invocationId) throws Exception {
        return sendAction("PurgeQueue", url, invocationId);
    }

    /** Returns the HTTP status. */
    private int sendAction(String action, String url, String invocationId) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(cluster.getUri("/"))
                .header("Content-Type", "application/x-amz-json-1.0")
                .header("X-Amz-Target", "AmazonSQS." + action)
                .header("amz-sdk-invocation-id", invocationId)
                .POST(HttpRequest.BodyPublishers.ofString("{\"QueueUrl\": \"" + url + "\"}"))
                .build();
        HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
}
