package io.fenceq.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageAttributeValue;

/** Each source queue has maxReceiveCount=1. */
class SqsDeadLetterTest extends SqsTestBase {
    private String source;
    private String target;

    @Test
    void deliversAMessageAgainWhoseHandOutWasNeverConfirmed() throws Exception {
        createQueues("lost");
        sendMessage(source, "a", "1", "charge");
        sendMessage(source, "a", "2", "refund");
        // The poll of a receive whose broker fails before its response.
        callNativeApi(
                "POST",
                "/v1/leases",
                "{'queues': ['lost.fifo'], 'waitMillis': 20000, 'leaseMillis': 100, 'requiresConfirmation': true}");
        Message charge = receiveMessage(source, "charge");
        assertEquals("2", charge.attributesAsStrings().get("ApproximateReceiveCount"));
        changeVisibility(source, charge, 0);
        receiveMessage(source, "refund");
        assertEquals(List.of("charge"), drainBodies(target));
    }

    @Test
    void reportsAMovedMessageAsCancelledWithItsDeadLetterQueue() throws Exception {
        createQueues("reported");
        callNativeApi(
                "POST", "/v1/queues/reported.fifo/tasks", "{'taskKey': 't', 'orderingKey': 'a', 'payload': 'payout'}");
        sendMessage(source, "a", "2", "refund");
        changeVisibility(source, receiveMessage(source, "payout"), 0);
        receiveMessage(source, "refund");

        JsonNode status = new ObjectMapper()
                .readTree(cluster.sendRequest("GET", "/v1/queues/reported.fifo/tasks/t", "")
                        .body());
        JsonNode move = status.get("history").get(status.get("history").size() - 2);
        assertEquals(
                List.of("cancelled", "deadLettered", target.substring(target.lastIndexOf('/') + 1)),
                List.of(
                        status.get("state").asText(),
                        move.get("type").asText(),
                        move.get("detail").asText()));
    }

    @Test
    void continuesTheReceiveCountInEachDeadLetterQueue() {
        createQueues("counted");
        String last = createQueue("counted-last");
        setAttributes(
                target,
                Map.of("RedrivePolicy", "{\"maxReceiveCount\": 1, \"deadLetterTargetArn\": \"counted-last.fifo\"}"));
        sendMessage(source, "a", "1", "poison");
        List<String> receiveCounts = new ArrayList<>();
        for (String url : List.of(source, target, last)) {
            Message message = receiveMessage(url, "poison");
            receiveCounts.add(message.attributesAsStrings().get("ApproximateReceiveCount"));
            // The receive of the successor causes the move.
            sendMessage(url, "a", "2", "successor");
            if (url.equals(last)) break;
            changeVisibility(url, message, 0);
            receiveMessage(url, "successor");
        }
        assertEquals(List.of("1", "2", "3"), receiveCounts);
    }

    @Test
    void movesAMessageWhoseConsumerNeverUsesItsHandle() throws Exception {
        createQueues("silent");
        sendMessage(source, "a", "1", "poison");
        TestCluster.waitUntil(() -> {
            sqs.receiveMessage(request -> request.queueUrl(source).visibilityTimeout(0));
            return getAttributes(target).get("ApproximateNumberOfMessages").equals("1");
        });
        assertEquals(List.of("poison"), drainBodies(target));
    }

    @Test
    void ignoresAPolicyThatWasRemovedDuringALongPoll() throws Exception {
        createQueues("removed");
        sendMessage(source, "a", "1", "charge");
        sendMessage(source, "a", "2", "refund");
        Message charge = receiveMessage(source, "charge");
        var poll = CompletableFuture.supplyAsync(() -> receiveMessages(source, 20));
        Thread.sleep(500); // A poll that begins later must give the same result.
        setAttributes(source, Map.of("RedrivePolicy", ""));
        changeVisibility(source, charge, 0);
        assertEquals(List.of("charge"), poll.get().stream().map(Message::body).toList());
    }

    @Test
    void deliversAMessageWhoseCopyIsRefusedForLackOfDiskSpace() {
        createQueues("full");
        sendMessage(source, "a", "1", "charge");
        changeVisibility(source, receiveMessage(source, "charge"), 0);
        cluster.setSpaceLow(true);
        try {
            receiveMessage(source, "charge");
        } finally {
            cluster.setSpaceLow(false);
        }
    }

    @Test
    void movesAMessageWhoseAttributesReachTheSizeLimit() {
        createQueues("attributes");
        var value = MessageAttributeValue.builder()
                .dataType("String")
                .stringValue("x".repeat(65_535))
                .build();
        sqs.sendMessage(request -> request.queueUrl(source)
                .messageGroupId("a")
                .messageDeduplicationId("1")
                .messageBody("poison")
                .messageAttributes(Map.of("a", value)));

        assertPoisonIsMoved();
    }

    @Test
    void movesANativeTaskWithTheMostHeaders() throws Exception {
        createQueues("headers");
        String headers = IntStream.range(0, 64)
                .mapToObj(index -> "'h" + index + "': 'x'")
                .collect(Collectors.joining(","));
        callNativeApi(
                "POST",
                "/v1/queues/headers.fifo/tasks",
                "{'taskKey': '1', 'orderingKey': 'a', 'payload': 'poison', 'headers': {" + headers + "}}");

        assertPoisonIsMoved();
    }

    private void assertPoisonIsMoved() {
        sendMessage(source, "a", "2", "payout");
        changeVisibility(source, receiveMessage(source, "poison"), 0);
        receiveMessage(source, "payout");
        assertEquals(List.of("poison"), drainBodies(target));
    }

    @Test
    void repeatsAReceiveThatAlsoMovedAMessage() {
        createQueues("repeated");
        sendMessage(source, "a", "1", "poison");
        sendMessage(source, "a", "2", "payout");
        changeVisibility(source, receiveMessage(source, "poison"), 0);
        for (int index = 0; index < 2; index++) {
            List<Message> messages = sqs.receiveMessage(request ->
                            request.queueUrl(source).waitTimeSeconds(20).receiveRequestAttemptId("1"))
                    .messages();
            assertEquals(List.of("payout"), messages.stream().map(Message::body).toList());
        }
    }

    @Test
    void movesMoreBytesInOneReceiveThanTheOutputBudgetHolds() throws Exception {
        createQueues("large");
        setAttributes(source, Map.of("VisibilityTimeout", "600"));
        String body = "x".repeat(1_000_000);
        List<Message> messages = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            sendMessage(source, "group-" + index, "id-" + index, body);
            messages.add(receiveMessage(source, body));
        }
        for (Message message : messages) changeVisibility(source, message, 0);
        // Not through the SDK, whose retries would hide a closed connection.
        TestCluster.waitUntil(() -> {
            assertEquals(
                    "{}",
                    cluster.sendRequest(
                                    "POST",
                                    "/",
                                    "{\"QueueUrl\": \"large.fifo\"}",
                                    "X-Amz-Target",
                                    "AmazonSQS.ReceiveMessage")
                            .body());
            return getAttributes(target).get("ApproximateNumberOfMessages").equals("40");
        });
    }

    private void createQueues(String stem) {
        target = createQueue(stem + "-dead");
        source = createQueue(
                stem, "RedrivePolicy", "{\"maxReceiveCount\": 1, \"deadLetterTargetArn\": \"" + stem + "-dead.fifo\"}");
    }
}
