package io.fenceq.verification.load;

import static io.fenceq.verification.load.SqsConnection.MAX_BATCH_ENTRIES;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.verification.history.AttemptHistory;
import io.fenceq.verification.history.ReceiptChecker;
import io.fenceq.verification.report.Counter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Receives and deletes the messages of one queue. It makes the workload's failureFraction visible again, and deletes its
 * slowFraction late, up to twice the visibility timeout after the receive, with handles that may be stale by then.
 */
final class SqsConsumer {
    private static final String DELETE_ACTION = "DeleteMessageBatch";
    private static final String RELEASE_ACTION = "ChangeMessageVisibilityBatch";

    private record Delivery(AttemptHistory attempt, String handle, long dueNanos) {}

    private final RunContext context;
    private final SqsConnection connection;
    private final String queue;
    private final int workerIndex;
    private final ReceiptChecker receipts;
    private final PriorityQueue<Delivery> heldDeliveries =
            new PriorityQueue<>(Comparator.comparingLong(Delivery::dueNanos));
    private final AtomicBoolean isCrashRequested = new AtomicBoolean();

    SqsConsumer(RunContext context, SqsConnection connection, int queueIndex, int workerIndex) {
        this.context = context;
        this.connection = connection;
        this.workerIndex = workerIndex;
        queue = context.codec().getQueueName(queueIndex);
        receipts = context.checker().getReceipts();
    }

    /** Makes the consumer abandon the messages that it holds after its next receive. Thread-safe. */
    void requestCrash() {
        isCrashRequested.set(true);
    }

    void consumeBatch() throws InterruptedException {
        ObjectNode input = connection
                .createInput()
                .put("MaxNumberOfMessages", MAX_BATCH_ENTRIES)
                .put("WaitTimeSeconds", 1)
                .put("ReceiveRequestAttemptId", UUID.randomUUID().toString());
        input.putArray("MessageSystemAttributeNames").add("All");
        JsonNode messages = connection.callAction("ReceiveMessage", input).path("Messages");

        var settings = context.workload().workers();
        long leaseNanos = context.workload().queues().leaseMillis() * 1_000_000;
        var random = ThreadLocalRandom.current();
        List<Delivery> released = new ArrayList<>();
        for (JsonNode message : messages) {
            AttemptHistory attempt =
                    context.recordHandOut(convertMessage(message), workerIndex, false, connection.getTrySentNanos());
            if (attempt == null) continue;
            long holdNanos = random.nextDouble() < settings.slowFraction() ? random.nextLong(2 * leaseNanos) : 0;
            var delivery =
                    new Delivery(attempt, message.required("ReceiptHandle").asText(), System.nanoTime() + holdNanos);
            (random.nextDouble() < settings.failureFraction() ? released : heldDeliveries).add(delivery);
        }
        if (isCrashRequested.getAndSet(false)) heldDeliveries.clear();

        List<Delivery> deleted = new ArrayList<>();
        while (!heldDeliveries.isEmpty() && heldDeliveries.element().dueNanos <= System.nanoTime()) {
            deleted.add(heldDeliveries.remove());
        }
        for (List<Delivery> batch : Lists.partition(deleted, MAX_BATCH_ENTRIES)) endAttempts(DELETE_ACTION, batch);
        if (!released.isEmpty()) endAttempts(RELEASE_ACTION, released);
    }

    private LeasedTask convertMessage(JsonNode message) {
        JsonNode attributes = message.required("Attributes");
        return LeasedTask.newBuilder()
                .setQueue(queue)
                .setTaskKey(attributes.required("MessageDeduplicationId").asText())
                .setOrderingKey(attributes.required("MessageGroupId").asText())
                .setTaskId(Long.parseLong(attributes.required("SequenceNumber").asText()))
                .setAttempt(attributes.required("ApproximateReceiveCount").asInt())
                .setPayload(ByteString.copyFromUtf8(message.required("Body").asText()))
                .build();
    }

    private void endAttempts(String action, List<Delivery> batch) throws InterruptedException {
        boolean isDeletion = action.equals(DELETE_ACTION);
        ObjectNode input = connection.createInput();
        ArrayNode entries = input.putArray("Entries");
        for (int index = 0; index < batch.size(); index++) {
            Delivery delivery = batch.get(index);
            ObjectNode entry =
                    entries.addObject().put("Id", Integer.toString(index)).put("ReceiptHandle", delivery.handle);
            if (isDeletion) {
                receipts.recordCompletionSent(delivery.attempt);
            } else {
                entry.put("VisibilityTimeout", 0);
                receipts.recordReturnSent(delivery.attempt, 0);
            }
        }
        JsonNode output = connection.callAction(action, input);
        for (JsonNode result : output.path("Successful")) {
            AttemptHistory attempt = batch.get(result.required("Id").asInt()).attempt;
            if (isDeletion) context.statistics().recordCompletion(connection.getTrySentNanos());
            // SQS does not say whether a deletion is a repeat, and its handles stay valid across a takeover.
            if (isDeletion) receipts.recordCompletionAccepted(attempt, connection.getTrySentNanos(), true);
            else receipts.recordReturnAccepted(attempt, connection.getTrySentNanos());
        }
        for (JsonNode failure : output.path("Failed")) {
            if (failure.path("Message").asText().startsWith("The receipt handle has expired")) {
                context.statistics().incrementCounter(Counter.STALE_ATTEMPT);
                if (isDeletion)
                    receipts.recordCompletionRejected(
                            batch.get(failure.required("Id").asInt()).attempt);
            } else {
                connection.reportError(action, failure);
            }
        }
    }
}
