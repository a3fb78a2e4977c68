package io.fenceq.broker.sqs;

import static io.fenceq.broker.sqs.SqsException.createInvalidParameter;
import static io.fenceq.broker.sqs.SqsException.quoteText;
import static io.fenceq.broker.sqs.SqsException.requireParameter;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fenceq.broker.sqs.SqsModel.CreateQueueInput;
import io.fenceq.broker.sqs.SqsModel.GetAttributesInput;
import io.fenceq.broker.sqs.SqsModel.GetQueueUrlInput;
import io.fenceq.broker.sqs.SqsModel.QueueInput;
import io.fenceq.broker.sqs.SqsModel.SetAttributesInput;
import io.fenceq.broker.sqs.SqsModel.TagInput;
import io.fenceq.broker.sqs.SqsModel.UntagInput;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.DeleteQueueRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.UpdateQueueRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The actions that create, describe, change and delete one queue. */
final class QueueActions {
    /** Of a queue that is created with DeduplicationScope=messageGroup. Any other has one partition. */
    private static final int PARTITION_COUNT = 8;

    /** A task key contains a message ID, which no producer repeats. It is kept for retries and for the task's history. */
    private static final Duration TASK_KEY_RETENTION = Duration.ofHours(1);

    private static final String TAG_PREFIX = "sqs:tag:";
    private static final int MAX_TAG_KEY_LENGTH = 128;
    private static final int MAX_TAG_VALUE_LENGTH = 256;

    private final QueueConfigs configs;

    QueueActions(QueueConfigs configs) {
        this.configs = configs;
    }

    CompletableFuture<?> createQueue(SqsCall call, CreateQueueInput input) {
        String name = requireParameter("QueueName", input.queueName());
        Map<String, String> requested = requireNonNullElse(input.attributes(), Map.of());
        if (!Boolean.parseBoolean(requested.get(QueueAttributes.FIFO_QUEUE))) {
            throw new SqsException(
                    SqsError.UNSUPPORTED_OPERATION,
                    "standard queues are not supported; set the attribute FifoQueue=true and end the name with .fifo");
        }
        if (!SqsNames.isFifoName(name)) {
            throw createInvalidParameter("QueueName=" + quoteText(name) + " must be characters of A-Z a-z 0-9 _ -"
                    + " followed by .fifo, at most " + SqsNames.MAX_NAME_LENGTH + " in all");
        }
        Map<String, String> attributes = QueueAttributes.normalizeAttributes(requested);
        boolean hasGroupScope =
                QueueAttributes.MESSAGE_GROUP_SCOPE.equals(attributes.get(QueueAttributes.DEDUPLICATION_SCOPE));
        var creation = CreateQueueRequest.newBuilder()
                .setQueue(name)
                .setRequestId(call.getInvocationId())
                .setOrderingGroup(name)
                .setPartitionCount(hasGroupScope ? PARTITION_COUNT : 1)
                .setSettings(QueueAttributes.createSettings(attributes)
                        .setTaskKeyRetentionMillis(TASK_KEY_RETENTION.toMillis()))
                .putAllLabels(QueueAttributes.createLabels(attributes))
                .putAllLabels(createTimestampLabel(QueueAttributes.CREATED_TIMESTAMP))
                .putAllLabels(createTimestampLabel(QueueAttributes.LAST_MODIFIED_TIMESTAMP))
                .putAllLabels(createTagLabels(requireNonNullElse(input.tags(), Map.of())));
        return checkRedriveTarget(call, name, attributes)
                .thenCompose(checked -> call.submitRequest(Request.newBuilder().setCreateQueue(creation)))
                // SQS compares only the attributes that the request has; the native API also compares defaults.
                .thenCompose(response -> response.getProblem().getCode() == ErrorCode.QUEUE_CONFLICT
                        ? call.getQueue(name).exceptionally(failure -> {
                            SqsException exception = SqsException.unwrapFailure(failure);
                            // The conflict can be with the ordering group of that name.
                            throw exception.error == SqsError.QUEUE_DOES_NOT_EXIST
                                    ? SqsException.convertProblem(response.getProblem())
                                    : exception;
                        })
                        : completedFuture(SqsCall.checkResponse(response).getCreateQueue()))
                .thenApply(queue -> {
                    checkSameAttributes(queue, attributes);
                    configs.removeConfig(name);
                    return Map.of("QueueUrl", call.formatQueueUrl(name));
                });
    }

    CompletableFuture<?> getQueueUrl(SqsCall call, GetQueueUrlInput input) {
        String name = SqsNames.checkQueueName(requireParameter("QueueName", input.queueName()));
        return call.getQueue(name).thenApply(queue -> Map.of("QueueUrl", call.formatQueueUrl(name)));
    }

    CompletableFuture<?> getAttributes(SqsCall call, GetAttributesInput input) {
        List<String> names = requireNonNullElse(input.attributeNames(), List.of());
        return call.getQueue(SqsNames.parseQueueUrl(input.queueUrl()))
                .thenApply(queue -> Map.of("Attributes", QueueAttributes.selectAttributes(queue, names)));
    }

    CompletableFuture<?> setAttributes(SqsCall call, SetAttributesInput input) {
        String name = SqsNames.parseQueueUrl(input.queueUrl());
        Map<String, String> attributes =
                QueueAttributes.normalizeAttributes(requireParameter("Attributes", input.attributes()));
        var update = UpdateQueueRequest.newBuilder()
                .setQueue(name)
                .setSettings(QueueAttributes.createSettings(attributes))
                .putAllLabels(QueueAttributes.createLabels(attributes))
                .putAllLabels(createTimestampLabel(QueueAttributes.LAST_MODIFIED_TIMESTAMP));
        return call.getQueue(name)
                .thenCompose(queue -> {
                    if (queue.getPartitionCount() > 1
                            && "queue".equals(attributes.get(QueueAttributes.DEDUPLICATION_SCOPE))) {
                        throw new SqsException(
                                SqsError.UNSUPPORTED_OPERATION,
                                "DeduplicationScope=queue needs a queue with one partition; create a new queue");
                    }
                    return checkRedriveTarget(call, name, attributes);
                })
                .thenCompose(checked -> updateQueue(call, update));
    }

    CompletableFuture<?> tagQueue(SqsCall call, TagInput input) {
        return updateQueue(
                call,
                UpdateQueueRequest.newBuilder()
                        .setQueue(SqsNames.parseQueueUrl(input.queueUrl()))
                        .putAllLabels(createTagLabels(requireParameter("Tags", input.tags()))));
    }

    CompletableFuture<?> untagQueue(SqsCall call, UntagInput input) {
        var update = UpdateQueueRequest.newBuilder().setQueue(SqsNames.parseQueueUrl(input.queueUrl()));
        requireParameter("TagKeys", input.tagKeys()).forEach(key -> update.addRemovedLabels(formatTagLabel(key)));
        return updateQueue(call, update);
    }

    CompletableFuture<?> listTags(SqsCall call, QueueInput input) {
        return call.getQueue(SqsNames.parseQueueUrl(input.queueUrl())).thenApply(queue -> {
            Map<String, String> tags = new TreeMap<>();
            queue.getLabelsMap().forEach((label, value) -> {
                if (label.startsWith(TAG_PREFIX)) tags.put(label.substring(TAG_PREFIX.length()), value);
            });
            return tags.isEmpty() ? Map.of() : Map.of("Tags", tags);
        });
    }

    CompletableFuture<?> purgeQueue(SqsCall call, QueueInput input) {
        String name = SqsNames.parseQueueUrl(input.queueUrl());
        return QueuePurge.purgeQueue(call, QueuePurge.createRequest(name, call.getInvocationId()))
                .thenApply(done -> Map.of());
    }

    /**
     * The first deletion has the same outcome in every try of the call. All further requests name the queue ID of its refusal,
     * so none reaches a later queue of that name.
     */
    CompletableFuture<?> deleteQueue(SqsCall call, QueueInput input) {
        return deleteQueue(call, SqsNames.parseQueueUrl(input.queueUrl()), /* queueId= */ 0, /* purgeCount= */ 0);
    }

    /** The native API deletes only an empty queue. The time limit of the purge ends the repetition. */
    private CompletableFuture<Object> deleteQueue(SqsCall call, String name, long queueId, int purgeCount) {
        String requestId = call.getInvocationId().isEmpty() ? "" : call.getInvocationId() + "/" + purgeCount;
        var deletion = Request.newBuilder()
                .setDeleteQueue(DeleteQueueRequest.newBuilder().setQueue(name).setRequestId(requestId));
        if (purgeCount > 0) deletion.setExpectedQueueId(queueId);
        return call.submitRequest(deletion).thenCompose(response -> {
            configs.removeConfig(name);
            if (response.getProblem().getCode() != ErrorCode.QUEUE_CONFLICT) {
                SqsCall.checkResponse(response);
                return completedFuture(Map.of());
            }
            long refusedId = response.getProblem().getQueueId();
            return QueuePurge.purgeQueue(
                            call, QueuePurge.createRequest(name, requestId).setExpectedQueueId(refusedId))
                    .thenCompose(done -> deleteQueue(call, name, refusedId, purgeCount + 1))
                    .exceptionally(failure -> {
                        SqsException exception = SqsException.unwrapFailure(failure);
                        // The queue existed when the call began, so an earlier try may have deleted it.
                        if (exception.error == SqsError.QUEUE_DOES_NOT_EXIST) return Map.of();
                        throw exception;
                    });
        });
    }

    private CompletableFuture<Object> updateQueue(SqsCall call, UpdateQueueRequest.Builder update) {
        update.setRequestId(call.getInvocationId());
        return call.executeRequest(Request.newBuilder().setUpdateQueue(update)).thenApply(response -> {
            configs.removeConfig(update.getQueue());
            return Map.of();
        });
    }

    private static CompletableFuture<?> checkRedriveTarget(SqsCall call, String name, Map<String, String> attributes) {
        String policy = attributes.getOrDefault(QueueAttributes.REDRIVE_POLICY, "");
        if (policy.isEmpty()) return completedFuture(true);
        String target = RedrivePolicy.parsePolicy(policy).getTargetQueue();
        if (target.equals(name)) throw createInvalidParameter("a queue cannot be its own dead-letter queue");
        return call.getQueue(target).exceptionally(failure -> {
            SqsException exception = SqsException.unwrapFailure(failure);
            throw exception.error == SqsError.QUEUE_DOES_NOT_EXIST
                    ? createInvalidParameter("the dead-letter queue " + target + " does not exist")
                    : exception;
        });
    }

    private static void checkSameAttributes(Queue queue, Map<String, String> requested) {
        Map<String, String> current = QueueAttributes.readAttributes(queue);
        requested.forEach((name, value) -> {
            String currentValue = current.getOrDefault(name, "");
            if (currentValue.equals(value)) return;
            throw new SqsException(
                    SqsError.QUEUE_NAME_EXISTS,
                    "queue " + queue.getQueue() + " exists with " + name + "=" + quoteText(currentValue));
        });
    }

    private static Map<String, String> createTimestampLabel(String attribute) {
        return QueueAttributes.createLabels(
                Map.of(attribute, Long.toString(Instant.now().getEpochSecond())));
    }

    private static Map<String, String> createTagLabels(Map<String, String> tags) {
        Map<String, String> labels = new HashMap<>();
        tags.forEach((key, value) -> {
            SqsException.checkRange("the length of a tag value", value.length(), 0, MAX_TAG_VALUE_LENGTH);
            labels.put(formatTagLabel(key), MessageContent.checkCharacters("a tag value", value));
        });
        return labels;
    }

    private static String formatTagLabel(String key) {
        SqsException.checkRange("the length of a tag key", key.length(), 1, MAX_TAG_KEY_LENGTH);
        return TAG_PREFIX + MessageContent.checkCharacters("a tag key", key);
    }
}
