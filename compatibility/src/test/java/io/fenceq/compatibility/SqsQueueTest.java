package io.fenceq.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.client.FenceqClient;
import io.fenceq.client.StepRequest;
import io.fenceq.client.TaskRequest;
import io.fenceq.client.WorkerOptions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.QueueDoesNotExistException;
import software.amazon.awssdk.services.sqs.model.QueueNameExistsException;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;

class SqsQueueTest extends SqsTestBase {
    private static final String NO_QUEUE = "AWS.SimpleQueueService.NonExistentQueue";
    private static final String UNSUPPORTED = "AWS.SimpleQueueService.UnsupportedOperation";

    @Test
    void countsTheSuccessorsOfADelayedMessageAsDelayed() {
        String url = createQueue("delayed-group", "DelaySeconds", "600", "DeduplicationScope", "messageGroup");
        for (int index = 0; index < 20; index++) sendMessage(url, "g" + index % 4, "d" + index, "m");

        Map<String, String> attributes = getAttributes(url);
        assertEquals("20", attributes.get("ApproximateNumberOfMessagesDelayed"));
        assertEquals("0", attributes.get("ApproximateNumberOfMessages"));
    }

    @Test
    void returnsAUrlWithTheSchemeThatAProxyReports() {
        String url = createQueue("proxied");
        assertEquals("https" + url.substring("http".length()), getProxiedUrl("X-Forwarded-Proto", "HTTPS, http"));
        assertEquals(
                "https" + url.substring("http".length()),
                getProxiedUrl("Forwarded", "for=a;proto=\"https\", proto=http"));
        assertEquals(url, getProxiedUrl("Forwarded", "for=a, proto=https"));
        assertEquals(url, getProxiedUrl("X-Forwarded-Proto", "ftp"));
    }

    private String getProxiedUrl(String headerName, String value) {
        return sqs.getQueueUrl(request -> request.queueName("proxied.fifo")
                        .overrideConfiguration(call -> call.putHeader(headerName, value)))
                .queueUrl();
    }

    @Test
    void acceptsAQueueUrlWithAnyAccountOrAFinalSlashAsPathAndParameter() throws Exception {
        createQueue("path");
        for (String path : List.of("/123456789012/path.fifo", "/000000000000/path.fifo/", "/queue/path.fifo")) {
            var response = cluster.sendRequest(
                    "POST", path, "{\"QueueUrl\": \"" + path + "\"}", "X-Amz-Target", "AmazonSQS.ListQueueTags");
            assertEquals(200, response.statusCode(), response.body());
        }
    }

    @Test
    void confirmsAnExistingQueueUnlessAGivenAttributeDiffers() {
        String url = createQueue("created", "VisibilityTimeout", "45", "DeduplicationScope", "messageGroup");
        assertEquals(url, createQueue("created"));
        assertEquals(url, createQueue("created", "VisibilityTimeout", "45", "DelaySeconds", "0"));
        assertEquals(
                url,
                sqs.getQueueUrl(request -> request.queueName("created.fifo")).queueUrl());
        assertError("QueueAlreadyExists", () -> createQueue("created", "DelaySeconds", "1"));
        assertInstanceOf(
                QueueNameExistsException.class,
                assertError("QueueAlreadyExists", () -> createQueue("created", "VisibilityTimeout", "46")));
        assertInstanceOf(
                QueueDoesNotExistException.class,
                assertError(NO_QUEUE, () -> sqs.getQueueUrl(request -> request.queueName("absent.fifo"))));
    }

    @Test
    void reportsAConflictWithTheOrderingGroupOfTheName() throws Exception {
        callNativeApi("PUT", "/v1/queues/native", "{\"orderingGroup\": \"taken.fifo\", \"partitionCount\": 3}");

        String message =
                assertError("QueueAlreadyExists", () -> createQueue("taken")).getMessage();

        assertTrue(message.contains("partitionCount=3"), message);
    }

    @Test
    void appliesChangedAttributesAndTags() {
        String url = sqs.createQueue(request -> request.queueName("changed.fifo")
                        .attributesWithStrings(Map.of("FifoQueue", "true"))
                        .tags(Map.of("team", "payments", "tier", "1")))
                .queueUrl();
        setAttributes(url, Map.of("ContentBasedDeduplication", "true", "VisibilityTimeout", "0"));
        sqs.tagQueue(request -> request.queueUrl(url).tags(Map.of("tier", "2")));
        sqs.untagQueue(request -> request.queueUrl(url).tagKeys("team"));
        sendMessage(url, "g", null, "m");

        assertEquals(
                Map.of("tier", "2"),
                sqs.listQueueTags(request -> request.queueUrl(url)).tags());
        assertEquals(
                Map.of("VisibilityTimeout", "0", "ApproximateNumberOfMessages", "1"),
                sqs.getQueueAttributes(request -> request.queueUrl(url)
                                .attributeNamesWithStrings(
                                        "VisibilityTimeout", "ApproximateNumberOfMessages", "Policy"))
                        .attributesAsStrings());
        receiveMessage(url, "m");
        receiveMessage(url, "m");
    }

    @Test
    void ignoresADelayedCopyOfARetriedCall() throws Exception {
        String url = createQueue("retried");
        String body = "{\"QueueUrl\": \"" + url + "\", \"Tags\": {\"team\": \"payments\"}}";
        String[] headers = {"X-Amz-Target", "AmazonSQS.TagQueue", "amz-sdk-invocation-id", "first"};
        assertEquals(200, cluster.sendRequest("POST", "/", body, headers).statusCode());
        sqs.untagQueue(request -> request.queueUrl(url).tagKeys("team"));

        assertEquals(200, cluster.sendRequest("POST", "/", body, headers).statusCode());
        assertEquals(
                Map.of(), sqs.listQueueTags(request -> request.queueUrl(url)).tags());
    }

    @Test
    void refusesWhatItCannotHonor() {
        String url = createQueue("refusing", "DeduplicationScope", "messageGroup");
        assertError(UNSUPPORTED, () -> sqs.createQueue(request -> request.queueName("standard")));
        assertError(UNSUPPORTED, () -> createQueue("encrypted", "KmsMasterKeyId", "alias/key"));
        assertError(UNSUPPORTED, () -> setAttributes(url, Map.of("SqsManagedSseEnabled", "true")));
        assertError(UNSUPPORTED, () -> setAttributes(url, Map.of("Policy", "{}")));
        assertError(UNSUPPORTED, () -> setAttributes(url, Map.of("DeduplicationScope", "queue")));
        assertError(UNSUPPORTED, () -> sqs.startMessageMoveTask(request -> request.sourceArn("arn")));
        assertError("InvalidAttributeName", () -> setAttributes(url, Map.of("QueueArn", "arn")));
        assertError("InvalidAttributeValue", () -> setAttributes(url, Map.of("DelaySeconds", "901")));
        assertError("InvalidAttributeValue", () -> setAttributes(url, Map.of("RedrivePolicy", "{}")));
        assertError("InvalidParameterValue", () -> setAttributes(url, Map.of("RedrivePolicy", formatPolicy("absent"))));
        assertError(
                "InvalidParameterValue", () -> setAttributes(url, Map.of("RedrivePolicy", formatPolicy("refusing"))));
        assertError("InvalidParameterValue", () -> createQueue("a.b"));
    }

    @Test
    void listsOnlyFifoQueuesInPages() throws Exception {
        List<String> urls = IntStream.range(0, 5)
                .mapToObj(index -> createQueue("listed-" + index))
                .toList();
        assertEquals(
                200,
                cluster.sendRequest("PUT", "/v1/queues/listed-2", "{\"orderingGroup\": \"g\"}")
                        .statusCode());
        assertEquals(
                List.of(urls.subList(0, 2), urls.subList(2, 4), urls.subList(4, 5)),
                sqs
                        .listQueuesPaginator(
                                request -> request.queueNamePrefix("listed-").maxResults(2))
                        .stream()
                        .map(page -> page.queueUrls())
                        .toList());
    }

    @Test
    void purgesWaitingAndInFlightMessagesButNoLaterOne() {
        String url = createQueue("purged", "DeduplicationScope", "messageGroup");
        for (int batch = 0; batch < 120; batch++) {
            var entries = IntStream.range(10 * batch, 10 * batch + 10)
                    .mapToObj(index -> SendMessageBatchRequestEntry.builder()
                            .id("e" + index)
                            .messageDeduplicationId("d" + index)
                            .messageGroupId("g" + index % 20)
                            .messageBody("m")
                            .build())
                    .toList();
            sqs.sendMessageBatch(request -> request.queueUrl(url).entries(entries));
        }
        assertFalse(receiveMessages(url, 20).isEmpty());
        sqs.purgeQueue(request -> request.queueUrl(url));
        assertEquals("0", getAttributes(url).get("ApproximateNumberOfMessagesNotVisible"));
        sendMessage(url, "g0", "later", "later");
        assertEquals(List.of("later"), drainBodies(url));
    }

    @Test
    void purgesScheduledTasksAndEachStepInItsOwnQueue() {
        String url = createQueue("steps");
        sendMessage(url, "g", "1", "first");
        try (var client = FenceqClient.connect(cluster.getAddress())) {
            client.createQueue("next.fifo", client.getQueue("steps.fifo").getOrderingGroup());
            client.enqueueTask(
                    "steps.fifo",
                    TaskRequest.of("scheduled", "").withScheduleAt(Instant.now().plusSeconds(3_600)));
            client.startWorker(
                    "steps.fifo",
                    WorkerOptions.getDefaults(),
                    task -> task.continueWith("next.fifo", StepRequest.of("second")));
            String nextUrl = url.replace("steps.fifo", "next.fifo");
            receiveMessage(nextUrl, "second");

            sqs.purgeQueue(request -> request.queueUrl(url));
            assertEquals("0", getAttributes(url).get("ApproximateNumberOfMessagesDelayed"));
            assertEquals("1", getAttributes(nextUrl).get("ApproximateNumberOfMessagesNotVisible"));
            sqs.purgeQueue(request -> request.queueUrl(nextUrl));
            assertEquals("0", getAttributes(nextUrl).get("ApproximateNumberOfMessagesNotVisible"));
        }
    }

    @Test
    void deletesAQueueWithMessagesAndForgetsItsDeduplicationIds() {
        String url = createQueue("deleted");
        sendMessage(url, "g", "d", "old");
        receiveMessage(url, "old");
        sqs.deleteQueue(request -> request.queueUrl(url));
        assertError(NO_QUEUE, () -> sendMessage(url, "g", "d", "m"));
        assertError(NO_QUEUE, () -> receiveMessages(url, 0));
        createQueue("deleted");
        sendMessage(url, "g", "d", "new");
        assertEquals(List.of("new"), drainBodies(url));
    }

    @Test
    void movesAMessageToItsDeadLetterQueueEachTimeItIsExhausted() {
        String target = createQueue("target");
        String source = createQueue("source", "RedrivePolicy", formatPolicy("target"));
        setAttributes(target, Map.of("RedrivePolicy", formatPolicy("source")));
        assertEquals(
                List.of(source),
                sqs.listDeadLetterSourceQueues(request -> request.queueUrl(target))
                        .queueUrls());
        String messageId = sendMessage(source, "g", "1", "poison").messageId();
        sendMessage(source, "g", "2", "successor");

        exhaustMessage(source);
        deleteMessage(source, receiveMessage(source, "successor"));
        Message deadLetter = exhaustMessage(target);
        assertEquals(messageId, deadLetter.messageId());
        assertTrue(
                deadLetter.attributesAsStrings().get("DeadLetterQueueSourceArn").endsWith(":source.fifo"));

        // A second move to the same target must not be taken for a repeat of the first.
        assertEquals(List.of(), receiveMessages(target, 0));
        exhaustMessage(source);
        assertEquals(List.of(), receiveMessages(source, 0));
        assertEquals(List.of("poison"), drainBodies(target));
    }

    @Test
    void keepsDeliveringAMessageWhoseDeadLetterQueueWasDeleted() {
        String target = createQueue("removed");
        String source = createQueue("orphan", "RedrivePolicy", formatPolicy("removed"));
        sqs.deleteQueue(request -> request.queueUrl(target));
        sendMessage(source, "g", "d", "poison");
        exhaustMessage(source);
        receiveMessage(source, "poison");
    }

    @Test
    void answersMalformedRequestsWithSqsErrors() throws Exception {
        String url = "\"QueueUrl\": \"" + createQueue("malformed", "ContentBasedDeduplication", "true") + "\"";
        String message = "{" + url + ", \"MessageGroupId\": \"g\", \"MessageBody\": ";
        assertRawError("SendMessage", message + "\"\\ud800\"}", "InvalidMessageContents");
        assertRawError("SendMessage", message + "\"m\", \"Priority\": 1}", "Priority\\\" is not supported");
        assertRawError("SendMessage", message + "\"m\", \"MessageAttributes\": {\"a\": null}}", "is malformed");
        assertRawError("SendMessage", message + "[]}", "MessageBody\\\" is malformed");
        assertRawError("SendMessage", message + "\"" + "m".repeat(8 << 20) + "\"}", "InvalidParameterValue");
        assertRawError("SendMessageBatch", "{" + url + ", \"Entries\": [null]}", "is malformed");
        assertRawError("SendMessageBatch", "{\"Entries\": [" + "{},".repeat(9999) + "{}]}", "too many elements");
        assertRawError("ReceiveMessage", "{" + url + ", \"MaxNumberOfMessages\": 11}", "must be 1 to 10");
        assertRawError("ReceiveMessage", "{}", "QueueUrl");
        for (String body : List.of("", "null", "[]", "{} {}")) assertRawError("ListQueues", body, "one JSON object");
        assertRawError("Publish", "{}", "InvalidAction");

        var queryResponse = cluster.sendRequest("POST", "/000000000000/malformed.fifo", "Action=ReceiveMessage");
        assertEquals(400, queryResponse.statusCode());
        assertTrue(queryResponse.body().contains("<Code>" + UNSUPPORTED + "</Code>"), queryResponse.body());
    }

    private void assertRawError(String action, String body, String expectedText) throws Exception {
        var response = cluster.sendRequest("POST", "/", body, "X-Amz-Target", "AmazonSQS." + action);
        assertEquals(400, response.statusCode(), response.body());
        assertTrue(response.body().contains(expectedText), response.body());
    }

    /** Receives the message as often as {@link #formatPolicy} allows. */
    private Message exhaustMessage(String url) {
        changeVisibility(url, receiveMessage(url, "poison"), 0);
        Message message = receiveMessage(url, "poison");
        changeVisibility(url, message, 0);
        return message;
    }

    private static String formatPolicy(String targetStem) {
        return "{\"maxReceiveCount\": \"2\", \"deadLetterTargetArn\": \"arn:aws:sqs:eu-west-1:1:" + targetStem
                + ".fifo\"}";
    }
}
