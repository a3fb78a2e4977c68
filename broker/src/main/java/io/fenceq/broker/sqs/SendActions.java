package io.fenceq.broker.sqs;

import static io.fenceq.broker.sqs.SqsException.createInvalidParameter;
import static io.fenceq.broker.sqs.SqsException.requireParameter;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import com.google.protobuf.UnsafeByteOperations;
import io.fenceq.broker.sqs.QueueConfigs.QueueConfig;
import io.fenceq.broker.sqs.SqsModel.AttributeValue;
import io.fenceq.broker.sqs.SqsModel.BatchInput;
import io.fenceq.broker.sqs.SqsModel.SendEntry;
import io.fenceq.broker.sqs.SqsModel.SendResult;
import io.fenceq.core.gateway.request.RequestValidator;
import io.fenceq.protocol.TaskHeaders;
import io.fenceq.protocol.v1.Deduplication;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.EnqueueTasksRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** SendMessage and its batch form. */
final class SendActions {
    private static final Duration DEDUPLICATION_WINDOW = Duration.ofMinutes(5);

    /** A valid message. {@code byteCount} is its size as SQS counts it. */
    private record PendingMessage(
            SendEntry entry, EnqueueTaskRequest task, String messageId, String bodyDigest, int byteCount) {
        SendResult createResult(QueueConfig config, EnqueueTaskResponse response) {
            // The SDKs compare the digests with their request, so a duplicate does not get those of the original.
            return new SendResult(
                    entry.id(),
                    response.hasOriginal() ? readOriginalKey(config, response).messageId() : messageId,
                    ReceivedMessages.formatSequenceNumber(response.getTaskId()),
                    bodyDigest,
                    MessageContent.digestAttributes(requireNonNullElse(entry.messageAttributes(), Map.of())),
                    MessageContent.digestAttributes(requireNonNullElse(entry.messageSystemAttributes(), Map.of())));
        }
    }

    private final QueueConfigs configs;

    SendActions(QueueConfigs configs) {
        this.configs = configs;
    }

    CompletableFuture<?> sendMessage(SqsCall call, SendEntry input) {
        return configs.runWithConfig(call, SqsNames.parseQueueUrl(input.queueUrl()), config -> {
            PendingMessage message = prepareMessage(call, config, input);
            return call.executeRequest(Request.newBuilder()
                            .setExpectedQueueId(config.queueId())
                            .setEnqueueTask(message.task))
                    .thenApply(response -> message.createResult(config, response.getEnqueueTask()));
        });
    }

    CompletableFuture<?> sendBatch(SqsCall call, BatchInput<SendEntry> input) {
        List<SendEntry> entries = Batches.checkEntries(input);
        return configs.runWithConfig(
                call,
                SqsNames.parseQueueUrl(input.queueUrl()),
                config -> new SendBatch(call, config).sendEntries(entries));
    }

    /**
     * The entries become one native batch, which commits the messages of a group atomically and in order. An invalid entry
     * fails with the later entries of its group, which would otherwise overtake its corrected repeat.
     */
    private final class SendBatch {
        private final SqsCall call;
        private final QueueConfig config;
        private final EnqueueTasksRequest.Builder tasks = EnqueueTasksRequest.newBuilder();
        private final CompletableFuture<Response> response = new CompletableFuture<>();
        private final Map<String, SendEntry> invalidEntriesByGroupId = new HashMap<>();
        private long byteCount;

        SendBatch(SqsCall call, QueueConfig config) {
            this.call = call;
            this.config = config;
        }

        CompletableFuture<SqsModel.BatchResult> sendEntries(List<SendEntry> entries) {
            entries.forEach(this::checkRequiredIds);
            var result = Batches.runEntries(entries, this::addEntry);
            if (byteCount > QueueAttributes.MAX_MESSAGE_BYTES) {
                throw new SqsException(
                        SqsError.BATCH_REQUEST_TOO_LONG,
                        "the messages have " + byteCount + " bytes; the limit is " + QueueAttributes.MAX_MESSAGE_BYTES);
            }
            if (tasks.getTasksCount() == 0) {
                // No enqueue verifies that the entries were refused by the attributes of the present queue.
                return configs.loadConfig(call, config.queue())
                        .thenCompose(current -> current.queueId() == config.queueId()
                                ? result
                                : new SendBatch(call, current).sendEntries(entries));
            }
            return call.executeRequest(Request.newBuilder()
                            .setExpectedQueueId(config.queueId())
                            .setEnqueueTasks(tasks))
                    .thenCompose(enqueued -> {
                        response.complete(enqueued);
                        return result;
                    });
        }

        /** As in SQS, a missing ID fails the whole batch. So does an invalid group ID: the successors are unknown. */
        private void checkRequiredIds(SendEntry entry) {
            try {
                getGroupId(entry);
                checkDeduplicationIsDefined(config, entry);
            } catch (SqsException e) {
                throw createInvalidParameter("entry Id=" + entry.id() + ": " + e.getMessage());
            }
        }

        private CompletableFuture<SendResult> addEntry(SendEntry entry) {
            String groupId = getGroupId(entry);
            SendEntry predecessor = invalidEntriesByGroupId.get(groupId);
            if (predecessor != null) {
                throw createInvalidParameter("not sent, because the earlier entry Id=" + predecessor.id()
                        + " of MessageGroupId=" + groupId + " is invalid");
            }
            PendingMessage message;
            try {
                message = prepareMessage(call, config, entry);
            } catch (SqsException e) {
                invalidEntriesByGroupId.put(groupId, entry);
                throw e;
            }
            int index = tasks.getTasksCount();
            tasks.addTasks(message.task);
            byteCount += message.byteCount;
            return response.thenApply(enqueued -> {
                EnqueueResult result = enqueued.getEnqueueTasks().getResults(index);
                if (result.hasProblem()) throw SqsException.convertProblem(result.getProblem());
                return message.createResult(config, result.getTask());
            });
        }
    }

    private static MessageKey readOriginalKey(QueueConfig config, EnqueueTaskResponse duplicate) {
        return MessageKey.readKey(LeasedTask.newBuilder()
                .setQueue(config.queue())
                .setQueueId(config.queueId())
                .setPartition(duplicate.getPartition())
                .setTaskId(duplicate.getTaskId())
                .setTaskKey(duplicate.getOriginal().getTaskKey())
                .build());
    }

    private static PendingMessage prepareMessage(SqsCall call, QueueConfig config, SendEntry entry) {
        String text = entry.messageBody();
        text = requireParameter("MessageBody", text == null || text.isEmpty() ? null : text);
        String groupId = getGroupId(entry);
        if (requireNonNullElse(entry.delaySeconds(), 0) != 0) {
            throw createInvalidParameter("a message of a FIFO queue cannot have DelaySeconds; set it on the queue");
        }
        byte[] body = MessageContent.checkBodyCharacters(text).getBytes(UTF_8);
        Map<String, AttributeValue> attributes = requireNonNullElse(entry.messageAttributes(), Map.of());
        int byteCount = body.length + MessageContent.checkAttributes(attributes);
        SqsException.checkRange("the size of the message in bytes", byteCount, 1, config.maxMessageBytes());

        String deduplicationId = getDeduplicationId(config, entry, body);
        Map<String, String> headers = new HashMap<>();
        MessageContent.writeAttributes(attributes, headers);
        String trace = call.findTraceHeader();
        if (trace != null) headers.put(TaskHeaders.TRACE, trace);
        writeSystemAttributes(requireNonNullElse(entry.messageSystemAttributes(), Map.of()), headers);
        // The native batch would refuse the earlier entries of the group too.
        SqsException.checkRange(
                "the size of the attributes in bytes",
                Math.toIntExact(TaskHeaders.countBytes(headers)),
                0,
                RequestValidator.MAX_HEADER_BYTES);
        MessageKey key = MessageKey.createKey(deduplicationId);
        var task = EnqueueTaskRequest.newBuilder()
                .setQueue(config.queue())
                .setTaskKey(key.formatTaskKey())
                .setOrderingKey(groupId)
                .setPayload(UnsafeByteOperations.unsafeWrap(body))
                .setDelayMillis(config.delaySeconds() * 1000L)
                .setUseSharedDelay(true)
                .setDeduplication(createDeduplication(config, groupId, deduplicationId));
        if (!headers.isEmpty()) task.putAllHeaders(headers);
        return new PendingMessage(entry, task.build(), key.messageId(), MessageContent.digestBody(body), byteCount);
    }

    /** The ID of the other scope finds a message that was sent before DeduplicationScope changed. */
    private static Deduplication.Builder createDeduplication(
            QueueConfig config, String groupId, String deduplicationId) {
        // Neither ID can contain a space.
        String groupScopeId = groupId + " " + deduplicationId;
        return Deduplication.newBuilder()
                .setId(config.hasMessageGroupScope() ? groupScopeId : deduplicationId)
                .setAlternateId(config.hasMessageGroupScope() ? deduplicationId : groupScopeId)
                .setWindowMillis(DEDUPLICATION_WINDOW.toMillis());
    }

    private static String getGroupId(SendEntry entry) {
        return SqsNames.checkId("MessageGroupId", requireParameter("MessageGroupId", entry.messageGroupId()));
    }

    private static String getDeduplicationId(QueueConfig config, SendEntry entry, byte[] body) {
        checkDeduplicationIsDefined(config, entry);
        return entry.messageDeduplicationId() != null
                ? SqsNames.checkId("MessageDeduplicationId", entry.messageDeduplicationId())
                : Hashing.sha256().hashBytes(body).toString();
    }

    private static void checkDeduplicationIsDefined(QueueConfig config, SendEntry entry) {
        if (entry.messageDeduplicationId() != null || config.hasContentBasedDeduplication()) return;
        throw createInvalidParameter(
                "MessageDeduplicationId is required, because the queue does not have ContentBasedDeduplication");
    }

    private static void writeSystemAttributes(Map<String, AttributeValue> attributes, Map<String, String> headers) {
        MessageContent.checkAttributes(attributes);
        attributes.forEach((name, value) -> {
            if (!name.equals(MessageContent.TRACE_ATTRIBUTE) || !MessageContent.STRING_TYPE.equals(value.dataType())) {
                throw createInvalidParameter("the only message system attribute is AWSTraceHeader, a String");
            }
            headers.put(TaskHeaders.TRACE, requireNonNull(value.stringValue()));
        });
    }
}
