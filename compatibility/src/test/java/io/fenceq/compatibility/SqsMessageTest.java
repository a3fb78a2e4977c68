package io.fenceq.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.client.FenceqClient;
import io.fenceq.client.TaskRequest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.services.sqs.model.BatchEntryIdsNotDistinctException;
import software.amazon.awssdk.services.sqs.model.ChangeMessageVisibilityBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.DeleteMessageBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageAttributeValue;
import software.amazon.awssdk.services.sqs.model.MessageSystemAttributeValue;
import software.amazon.awssdk.services.sqs.model.ReceiptHandleIsInvalidException;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchResponse;
import software.amazon.awssdk.services.sqs.model.SendMessageResponse;

class SqsMessageTest extends SqsTestBase {
    private static final String INVALID_PARAMETER = "InvalidParameterValue";
    private static final String LEGACY_PREFIX = "AWS.SimpleQueueService.";

    @Test
    void carriesBodyAndAttributesUnchanged() {
        String url = createQueue("content");
        String body = "12.50 € \"\\\t\r\n \uD83D\uDCB3";
        Map<String, MessageAttributeValue> attributes = Map.of(
                "order.id", createAttribute("String", "ö-1"),
                "order.total", createAttribute("Number.float", "-1.50e3"),
                "Raw",
                        MessageAttributeValue.builder()
                                .dataType("Binary")
                                .binaryValue(SdkBytes.fromByteArray(new byte[] {0, -1}))
                                .build());
        var trace = MessageSystemAttributeValue.builder().dataType("String").stringValue("Root=1-a");
        SendMessageResponse sent = sqs.sendMessage(request -> request.queueUrl(url)
                .messageGroupId("g")
                .messageDeduplicationId("d")
                .messageBody(body)
                .messageAttributes(attributes)
                .messageSystemAttributesWithStrings(Map.of("AWSTraceHeader", trace.build())));

        Message message = receiveMessage(url, body);
        assertEquals(sent.messageId(), message.messageId());
        assertEquals(attributes, message.messageAttributes());
        assertEquals(sent.md5OfMessageAttributes(), message.md5OfMessageAttributes());
        assertEquals(
                List.of("g", "d", sent.sequenceNumber(), "1", "Root=1-a"),
                List.of(
                                "MessageGroupId",
                                "MessageDeduplicationId",
                                "SequenceNumber",
                                "ApproximateReceiveCount",
                                "AWSTraceHeader")
                        .stream()
                        .map(message.attributesAsStrings()::get)
                        .toList());

        changeVisibility(url, message, 0);
        Message selected = sqs.receiveMessage(
                        request -> request.queueUrl(url).waitTimeSeconds(20).messageAttributeNames("order.*"))
                .messages()
                .get(0);
        assertEquals(
                Set.of("order.id", "order.total"), selected.messageAttributes().keySet());
        assertEquals(Map.of(), selected.attributes());
    }

    @Test
    void carriesTheLargestMessage() {
        String url = createQueue("largest");
        String body = "\"".repeat(1 << 20);
        assertError(INVALID_PARAMETER, () -> sendMessage(url, "g", "d", body + "x"));
        sendMessage(url, "g", "d", body);
        receiveMessage(url, body);
    }

    @Test
    void acceptsARepeatedIdWithAnotherBodyOrGroupAndDeliversTheFirst() {
        String url = createQueue("deduplication");
        SendMessageResponse first = sendMessage(url, "g", "d", "first");
        SendMessageResponse repeat = sendMessage(url, "other", "d", "repeat");
        assertEquals(first.messageId(), repeat.messageId());
        assertEquals(first.sequenceNumber(), repeat.sequenceNumber());
        assertEquals(List.of("first"), drainBodies(url));
        sendMessage(url, "g", "d", "after deletion");
        assertEquals(List.of(), drainBodies(url));
    }

    @Test
    void deduplicatesByContentUnlessThereIsAnId() {
        String url = createQueue("by-content", "ContentBasedDeduplication", "true");
        for (String body : List.of("a", "b", "a")) sendMessage(url, "g", null, body);
        sendMessage(url, "g", "d", "a");
        assertEquals(List.of("a", "b", "a"), drainBodies(url));
        assertError(INVALID_PARAMETER, () -> sendMessage(createQueue("by-id"), "g", null, "a"));
    }

    @Test
    void deduplicatesPerGroupWithMessageGroupScope() {
        String url = createQueue("by-group", "DeduplicationScope", "messageGroup");
        // More groups than partitions, so that some share a partition.
        for (int index = 0; index < 40; index++) sendMessage(url, "g" + index % 20, "d", "m" + index % 20);
        List<String> bodies = drainBodies(url);
        assertEquals(20, bodies.size());
        assertEquals(20, Set.copyOf(bodies).size());
    }

    @Test
    void deliversEachGroupInBatchOrderAndReportsInvalidEntries() {
        String url = createQueue("batch");
        SendMessageBatchResponse sent = sendBatch(
                url,
                List.of(
                        createEntry("a", "first"),
                        createEntry("b", "nul \0").toBuilder()
                                .messageGroupId("other")
                                .build(),
                        createEntry("c", "second"),
                        createEntry("d", "duplicate").toBuilder()
                                .messageDeduplicationId("a")
                                .build(),
                        createEntry("e", "third")));
        assertEquals(
                List.of("a", "c", "d", "e"),
                sent.successful().stream().map(entry -> entry.id()).toList());
        assertEquals(
                List.of("b InvalidMessageContents true"),
                sent.failed().stream()
                        .map(entry -> entry.id() + " " + entry.code() + " " + entry.senderFault())
                        .toList());
        assertTrue(sent.successful()
                        .get(0)
                        .sequenceNumber()
                        .compareTo(sent.successful().get(1).sequenceNumber())
                < 0);
        assertEquals(List.of("first", "second", "third"), drainBodies(url));
    }

    @Test
    void sendsNoSuccessorOfAnInvalidEntry() {
        SendMessageBatchRequestEntry charge = createEntry("charge", "charge");
        var invalidCharges = List.of(
                charge.toBuilder().messageBody("nul \0"),
                charge.toBuilder().messageBody(""),
                charge.toBuilder().messageBody("x".repeat(1025)),
                charge.toBuilder().delaySeconds(1),
                charge.toBuilder().messageDeduplicationId("a b"),
                charge.toBuilder().messageAttributes(Map.of("name", createAttribute("Number", "v"))));
        for (int index = 0; index < invalidCharges.size(); index++) {
            String url = createQueue("successor-" + index, "MaximumMessageSize", "1024");
            var refund = createEntry("refund", "refund");
            var other = createEntry("other", "other").toBuilder()
                    .messageGroupId("other")
                    .build();
            var sent = sendBatch(
                    url,
                    List.of(
                            createEntry("hold", "hold"),
                            invalidCharges.get(index).build(),
                            refund,
                            other));
            assertEquals(
                    List.of("charge", "refund"),
                    sent.failed().stream().map(entry -> entry.id()).toList());
            // A client would repeat an entry alone if it were the server's fault.
            assertTrue(sent.failed().get(1).senderFault());

            sendBatch(url, List.of(charge, refund));
            List<String> bodies = drainBodies(url);
            assertTrue(bodies.remove("other"));
            assertEquals(List.of("hold", "charge", "refund"), bodies);
        }
    }

    @Test
    void refusesABatchWithAMissingIdAsAWhole() {
        String url = createQueue("missing-id");
        SendMessageBatchRequestEntry charge = createEntry("charge", "charge");
        for (var invalid : List.of(
                charge.toBuilder().messageDeduplicationId(null),
                charge.toBuilder().messageGroupId(null),
                charge.toBuilder().messageGroupId("g "))) {
            assertError(
                    INVALID_PARAMETER,
                    () -> sendBatch(
                            url,
                            List.of(createEntry("hold", "hold"), invalid.build(), createEntry("refund", "refund"))));
        }
        assertEquals(List.of(), drainBodies(url));
    }

    @Test
    void carriesAnAttributeWhoseNameHasLettersBeyondAscii() {
        String url = createQueue("letters");
        var attributes =
                Map.of("gebühr", createAttribute("String", "1"), "ß".repeat(256), createAttribute("Number", "2"));
        sendBatch(
                url,
                List.of(createEntry("a", "m").toBuilder()
                        .messageAttributes(attributes)
                        .build()));

        assertEquals(attributes, receiveMessage(url, "m").messageAttributes());
    }

    @Test
    void takesTheTraceHeaderOfTheRequestUnlessTheMessageHasOne() {
        String url = createQueue("trace");
        var ownTrace = MessageSystemAttributeValue.builder()
                .dataType("String")
                .stringValue("Root=own")
                .build();
        var largest = createEntry("a", "largest").toBuilder()
                .messageAttributes(Map.of("a", createAttribute("String", "x".repeat(65_535))));
        var traced = createEntry("b", "traced").toBuilder()
                .messageSystemAttributesWithStrings(Map.of("AWSTraceHeader", ownTrace));
        sqs.sendMessageBatch(request -> request.queueUrl(url)
                .entries(largest.build(), traced.build())
                .overrideConfiguration(call -> call.putHeader("X-Amzn-Trace-Id", "Root=request")));

        Message first = receiveMessage(url, "largest");
        assertEquals("Root=request", first.attributesAsStrings().get("AWSTraceHeader"));
        deleteMessage(url, first);
        assertEquals(
                "Root=own", receiveMessage(url, "traced").attributesAsStrings().get("AWSTraceHeader"));
    }

    @Test
    void refusesAnInvalidBatchAsAWhole() {
        String url = createQueue("invalid-batch");
        String half = "x".repeat(600_000);
        assertError(LEGACY_PREFIX + "EmptyBatchRequest", () -> sendBatch(url, List.of()));
        assertError(LEGACY_PREFIX + "InvalidBatchEntryId", () -> sendBatch(url, List.of(createEntry("a.b", "m"))));
        assertError(
                LEGACY_PREFIX + "TooManyEntriesInBatchRequest",
                () -> sendBatch(
                        url,
                        IntStream.range(0, 11)
                                .mapToObj(index -> createEntry("e" + index, "m"))
                                .toList()));
        assertError(
                LEGACY_PREFIX + "BatchRequestTooLong",
                () -> sendBatch(url, List.of(createEntry("a", half), createEntry("b", half))));
        assertInstanceOf(
                BatchEntryIdsNotDistinctException.class,
                assertError(
                        LEGACY_PREFIX + "BatchEntryIdsNotDistinct",
                        () -> sendBatch(url, List.of(createEntry("a", "m"), createEntry("a", "n")))));
        assertEquals(List.of(), drainBodies(url));
    }

    @Test
    void refusesInvalidMessages() {
        String url = createQueue("invalid-message", "MaximumMessageSize", "1024");
        assertError("MissingParameter", () -> sendMessage(url, null, "d", "m"));
        assertError("MissingParameter", () -> sendMessage(url, "g", "d", ""));
        assertError(INVALID_PARAMETER, () -> sendMessage(url, "a b", "d", "m"));
        assertError(INVALID_PARAMETER, () -> sendMessage(url, "g", "d".repeat(129), "m"));
        assertError(INVALID_PARAMETER, () -> sendMessage(url, "g", "d", "m".repeat(1025)));
        SendMessageBatchRequestEntry valid = createEntry("a", "m");
        for (SendMessageBatchRequestEntry.Builder invalid : List.of(
                valid.toBuilder().delaySeconds(1),
                valid.toBuilder().messageAttributes(Map.of("a§b", createAttribute("String", "v"))),
                valid.toBuilder().messageAttributes(Map.of("name", createAttribute("String", "a\bb"))),
                valid.toBuilder().messageAttributes(Map.of("sqs:sourceQueue", createAttribute("String", "v"))),
                valid.toBuilder().messageAttributes(Map.of("AWS.name", createAttribute("String", "v"))),
                valid.toBuilder().messageAttributes(Map.of("name", createAttribute("Number", "v"))),
                valid.toBuilder().messageAttributes(Map.of("name", createAttribute("Binary", "v"))),
                valid.toBuilder().messageAttributes(Map.of("name", createAttribute("Text", "v"))),
                valid.toBuilder().messageAttributes(Map.of("name", createAttribute("String", "v".repeat(1024)))))) {
            assertEquals(
                    INVALID_PARAMETER,
                    sendBatch(url, List.of(invalid.build())).failed().get(0).code());
        }
        assertEquals(List.of(), drainBodies(url));
    }

    @Test
    void redeliversAfterTheVisibilityTimeoutAndRejectsTheOldHandle() {
        String url = createQueue("visibility", "VisibilityTimeout", "600");
        sendMessage(url, "g", "1", "first");
        sendMessage(url, "g", "2", "second");
        Message first = receiveMessage(url, "first");
        assertEquals(List.of(), receiveMessages(url, 0));
        changeVisibility(url, first, 1);
        Message again = receiveMessage(url, "first");
        assertEquals("2", again.attributesAsStrings().get("ApproximateReceiveCount"));
        assertEquals("2", again.attributesAsStrings().get("FenceqAttempt"));
        String idempotencyKey = first.attributesAsStrings().get("FenceqIdempotencyKey");
        assertEquals(64, idempotencyKey.length());
        assertEquals(idempotencyKey, again.attributesAsStrings().get("FenceqIdempotencyKey"));
        assertError(INVALID_PARAMETER, () -> deleteMessage(url, first));
        assertError(INVALID_PARAMETER, () -> changeVisibility(url, first, 0));
        deleteMessage(url, again);
        deleteMessage(url, again);
        receiveMessage(url, "second");
    }

    @Test
    void reportsInvalidHandlesPerEntry() {
        String url = createQueue("handles");
        sendMessage(url, "g", "d", "m");
        Message message = receiveMessage(url, "m");
        assertInstanceOf(
                ReceiptHandleIsInvalidException.class,
                assertError("ReceiptHandleIsInvalid", () -> deleteMessage(createQueue("other"), message)));
        var change = ChangeMessageVisibilityBatchRequestEntry.builder().receiptHandle(message.receiptHandle());
        var changed = sqs.changeMessageVisibilityBatch(request -> request.queueUrl(url)
                .entries(
                        change.id("valid").visibilityTimeout(600).build(),
                        change.id("invalid").visibilityTimeout(43_201).build()));
        assertEquals("valid", changed.successful().get(0).id());
        assertEquals(INVALID_PARAMETER, changed.failed().get(0).code());
        var deletion = DeleteMessageBatchRequestEntry.builder();
        var deleted = sqs.deleteMessageBatch(request -> request.queueUrl(url)
                .entries(
                        deletion.id("invalid").receiptHandle("handles.fifo:x").build(),
                        deletion.id("valid")
                                .receiptHandle(message.receiptHandle())
                                .build()));
        assertEquals("valid", deleted.successful().get(0).id());
        assertEquals("ReceiptHandleIsInvalid", deleted.failed().get(0).code());
        assertEquals("0", getAttributes(url).get("ApproximateNumberOfMessagesNotVisible"));
    }

    @Test
    void endsALongPollWhenTheQueuesDelayHasPassed() throws Exception {
        String url = createQueue("delay", "DelaySeconds", "1", "ReceiveMessageWaitTimeSeconds", "20");
        var receive = CompletableFuture.supplyAsync(() -> sqs.receiveMessage(request -> request.queueUrl(url)));
        long startNanos = System.nanoTime();
        sendMessage(url, "g", "d", "m");
        assertEquals("m", receive.get().messages().get(0).body());
        assertTrue(System.nanoTime() - startNanos >= 1_000_000_000L);
    }

    @Test
    void appliesAChangedDelayToMessagesThatWereAlreadySent() {
        String url = createQueue("changed-delay");
        sendMessage(url, "g", "d", "m");
        sqs.setQueueAttributes(request -> request.queueUrl(url).attributesWithStrings(Map.of("DelaySeconds", "900")));
        assertEquals(List.of(), receiveMessages(url, 0));
        assertEquals("900", getAttributes(url).get("DelaySeconds"));
        sqs.setQueueAttributes(request -> request.queueUrl(url).attributesWithStrings(Map.of("DelaySeconds", "0")));
        receiveMessage(url, "m");
    }

    @Test
    void identifiesEachResponseAndErrorByARequestId() {
        String url = createQueue("request-id");
        String successId = sendMessage(url, "g", "d", "m").responseMetadata().requestId();
        String errorId = assertError(INVALID_PARAMETER, () -> sendMessage(url, "g g", "d", "m"))
                .requestId();
        assertNotEquals(UUID.fromString(successId), UUID.fromString(errorId));
    }

    @Test
    void repeatsAReceiveByItsAttemptIdUntilItsMessagesAreDeleted() {
        String url = createQueue("attempt", "VisibilityTimeout", "600");
        sendMessage(url, "g", "1", "first");
        sendMessage(url, "g", "2", "second");
        Message first = receiveWithAttemptId(url);
        assertEquals(first, receiveWithAttemptId(url));
        deleteMessage(url, first);
        assertEquals("second", receiveWithAttemptId(url).body());
    }

    @Test
    void acceptsOnlyTheLatestHandleAfterATakeover() throws Exception {
        String url = createQueue("takeover", "VisibilityTimeout", "600");
        sendMessage(url, "g", "1", "deleted");
        Message superseded = receiveMessage(url, "deleted");
        changeVisibility(url, superseded, 0);
        Message latest = receiveMessage(url, "deleted");
        sendMessage(url, "h", "2", "released");
        Message released = receiveMessage(url, "released");

        sqs.close();
        cluster.replaceBroker();
        sqs = createClient();
        assertError(INVALID_PARAMETER, () -> deleteMessage(url, superseded));
        changeVisibility(url, latest, 700);
        deleteMessage(url, latest);
        changeVisibility(url, released, 0);
        sendMessage(url, "g", "1", "duplicate");
        assertEquals(List.of("released"), drainBodies(url));
        assertEquals("0", getAttributes(url).get("ApproximateNumberOfMessagesNotVisible"));
    }

    @Test
    void keepsAHandleValidAfterAVisibilityTimeoutOfZero() {
        String url = createQueue("zero-visibility");
        sendMessage(url, "g", "1", "payout");
        Message message = receiveMessage(url, "payout");
        changeVisibility(url, message, 0);
        deleteMessage(url, message);
        assertEquals(List.of(), drainBodies(url));
    }

    @Test
    void failsOnlyTheEntryWhoseAttributesAreTooLarge() {
        String url = createQueue("large-attributes");
        var valid = SendMessageBatchRequestEntry.builder()
                .id("valid")
                .messageGroupId("g")
                .messageDeduplicationId("1")
                .messageBody("payout")
                .build();
        var attribute = MessageAttributeValue.builder()
                .dataType("String")
                .stringValue("x".repeat(70_000))
                .build();
        var invalid = valid.toBuilder()
                .id("invalid")
                .messageDeduplicationId("2")
                .messageAttributes(Map.of("a", attribute))
                .build();
        assertEquals(
                List.of("invalid"),
                sqs.sendMessageBatch(request -> request.queueUrl(url).entries(valid, invalid)).failed().stream()
                        .map(failure -> failure.id())
                        .toList());
        assertEquals(List.of("payout"), drainBodies(url));
    }

    @Test
    void countsABinaryAttributeByItsDecodedSize() {
        String url = createQueue("binary-attribute");
        sendBinaryAttribute(url, 65_000);
        assertError("InvalidParameterValue", () -> sendBinaryAttribute(url, 65_537));

        assertEquals(
                SdkBytes.fromByteArray(new byte[65_000]),
                receiveMessage(url, "payout").messageAttributes().get("a").binaryValue());
    }

    private void sendBinaryAttribute(String url, int byteCount) {
        var attribute = MessageAttributeValue.builder()
                .dataType("Binary")
                .binaryValue(SdkBytes.fromByteArray(new byte[byteCount]))
                .build();
        sqs.sendMessage(request -> request.queueUrl(url)
                .messageGroupId("a")
                .messageDeduplicationId("size-" + byteCount)
                .messageBody("payout")
                .messageAttributes(Map.of("a", attribute)));
    }

    /** The deletion removes the record of the send, as a restore does. */
    @Test
    void keepsTheIdentityOfAMessageThatIsReplayedWithItsTaskKey() throws Exception {
        String url = createQueue("replay");
        String messageId = sendMessage(url, "a", "1", "payout").messageId();
        String idempotencyKey =
                receiveMessage(url, "payout").attributesAsStrings().get("FenceqIdempotencyKey");
        sqs.deleteQueue(request -> request.queueUrl(url));
        createQueue("replay");
        for (int count = 0; count < 2; count++)
            callNativeApi(
                    "POST",
                    "/v1/queues/replay.fifo/tasks",
                    "{'taskKey':'sqs/" + messageId + "/1','orderingKey':'a','payload':'payout'}");

        Message replay = receiveMessage(url, "payout");
        assertEquals(
                List.of(messageId, idempotencyKey),
                List.of(replay.messageId(), replay.attributesAsStrings().get("FenceqIdempotencyKey")));
        deleteMessage(url, replay);
        assertEquals(List.of(), drainBodies(url));
    }

    @Test
    void receivesTasksOfNativeProducers() {
        String url = createQueue("native");
        try (var client = FenceqClient.connect(cluster.getAddress())) {
            client.enqueueTask(
                    "native.fifo", TaskRequest.of("binary", new byte[] {-1}).withHeader("name", "value"));
            Message binary = receiveMessage(url, "/w==");
            assertEquals(
                    Map.of(
                            "fenceq.bodyEncoding", createAttribute("String", "base64"),
                            "name", createAttribute("String", "value")),
                    binary.messageAttributes());
            client.enqueueTask("native.fifo", TaskRequest.of("text", "m"));
            assertNotEquals(
                    UUID.fromString(binary.messageId()),
                    UUID.fromString(receiveMessage(url, "m").messageId()));

            String messageId = sendMessage(url, "g", "d", "m").messageId();
            assertEquals(
                    "g",
                    client.getTask("native.fifo", "sqs/" + messageId + "/d", "g")
                            .getOrderingKey());
        }
    }

    private Message receiveWithAttemptId(String url) {
        return sqs.receiveMessage(
                        request -> request.queueUrl(url).waitTimeSeconds(20).receiveRequestAttemptId("a"))
                .messages()
                .get(0);
    }

    private SendMessageBatchResponse sendBatch(String url, List<SendMessageBatchRequestEntry> entries) {
        return sqs.sendMessageBatch(request -> request.queueUrl(url).entries(entries));
    }

    private static SendMessageBatchRequestEntry createEntry(String id, String body) {
        return SendMessageBatchRequestEntry.builder()
                .id(id)
                .messageDeduplicationId(id)
                .messageGroupId("g")
                .messageBody(body)
                .build();
    }

    private static MessageAttributeValue createAttribute(String type, String value) {
        return MessageAttributeValue.builder().dataType(type).stringValue(value).build();
    }
}
