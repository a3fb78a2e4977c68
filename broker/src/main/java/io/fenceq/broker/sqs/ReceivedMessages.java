package io.fenceq.broker.sqs;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import io.fenceq.broker.sqs.SqsModel.AttributeValue;
import io.fenceq.broker.sqs.SqsModel.Message;
import io.fenceq.broker.sqs.SqsModel.ReceiveInput;
import io.fenceq.protocol.TaskHeaders;
import io.fenceq.protocol.v1.LeasedTask;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts leased tasks to messages, including the tasks of native producers. */
final class ReceivedMessages {
    private static final int SEQUENCE_NUMBER_DIGITS = 20;
    private static final String ENCODING_ATTRIBUTE = "fenceq.bodyEncoding";

    private final List<String> systemAttributeNames = new ArrayList<>();
    private final List<String> attributeSelectors;

    ReceivedMessages(ReceiveInput input) {
        systemAttributeNames.addAll(requireNonNullElse(input.attributeNames(), List.of()));
        systemAttributeNames.addAll(requireNonNullElse(input.messageSystemAttributeNames(), List.of()));
        attributeSelectors = requireNonNullElse(input.messageAttributeNames(), List.of());
    }

    /** Has a fixed length, as in SQS, so that it also increases as text. */
    static String formatSequenceNumber(long taskId) {
        return Strings.padStart(Long.toUnsignedString(taskId), SEQUENCE_NUMBER_DIGITS, '0');
    }

    Message convertTask(LeasedTask task) {
        Map<String, AttributeValue> attributes =
                MessageContent.readAttributes(task.getHeadersMap(), attributeSelectors);
        byte[] body = task.getPayload().toByteArray();
        if (!task.getPayload().isValidUtf8()) {
            body = Base64.getEncoder().encode(body);
            attributes.put(ENCODING_ATTRIBUTE, MessageContent.createTextValue(MessageContent.STRING_TYPE, "base64"));
        }
        MessageSignals.addAttributes(task, attributes);
        MessageKey key = MessageKey.readKey(task);
        return new Message(
                key.messageId(),
                ReceiptActions.formatHandle(task),
                new SqsModel.Utf8Text(body),
                MessageContent.digestBody(body),
                selectSystemAttributes(task, key),
                attributes.isEmpty() ? null : attributes,
                MessageContent.digestAttributes(attributes));
    }

    private @Nullable Map<String, String> selectSystemAttributes(LeasedTask task, MessageKey key) {
        if (systemAttributeNames.isEmpty()) return null;
        Map<String, String> attributes = new HashMap<>();
        attributes.put("ApproximateFirstReceiveTimestamp", Long.toString(System.currentTimeMillis()));
        attributes.put("ApproximateReceiveCount", Long.toString(getTotalReceiveCount(task)));
        // Unlike the receive count, it does not repeat after a restore, so it is part of the fencing token.
        attributes.put("FenceqAttempt", Integer.toString(task.getAttempt()));
        attributes.put("FenceqIdempotencyKey", task.getIdempotencyKey());
        attributes.put("MessageDeduplicationId", key.deduplicationId());
        attributes.put("MessageGroupId", task.hasOrderingKey() ? task.getOrderingKey() : key.messageId());
        attributes.put("SenderId", SqsNames.ACCOUNT_ID);
        attributes.put("SentTimestamp", Long.toString(task.getEnqueuedAt()));
        attributes.put("SequenceNumber", formatSequenceNumber(task.getTaskId()));
        String trace = task.getHeadersMap().get(TaskHeaders.TRACE);
        if (trace != null) attributes.put(MessageContent.TRACE_ATTRIBUTE, trace);
        String source = task.getHeadersMap().get(TaskHeaders.SOURCE_QUEUE);
        if (source != null) attributes.put("DeadLetterQueueSourceArn", SqsNames.formatQueueArn(source));
        if (!systemAttributeNames.contains("All")) attributes.keySet().retainAll(systemAttributeNames);
        return attributes;
    }

    /** Includes the receives in the queues from which a dead letter came. A native producer can set any header. */
    static long getTotalReceiveCount(LeasedTask task) {
        Integer sourceCount = Ints.tryParse(task.getHeadersOrDefault(TaskHeaders.SOURCE_RECEIVE_COUNT, ""));
        return (long) getReceiveCount(task) + Math.max(0, requireNonNullElse(sourceCount, 0));
    }

    /** Counts the hand-outs in the task's present queue. */
    static int getReceiveCount(LeasedTask task) {
        return task.getAttempt() - task.getSkippedAttemptCount();
    }
}
