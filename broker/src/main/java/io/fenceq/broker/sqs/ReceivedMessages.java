package io.fenceq.broker.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import io.fenceq.broker.sqs.SqsModel.AttributeValue;
import io.fenceq.broker.sqs.SqsModel.Message;
import io.fenceq.broker.sqs.SqsModel.ReceiveInput;
import io.fenceq.protocol.v1.LeasedTask;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts leased tasks to messages, including the tasks of native producers. */
final class ReceivedMessages {
    private static final int SEQUENCE_NUMBER_DIGITS = 20;
    private static final String ENCODING_ATTRIBUTE = "fenceq.bodyEncoding";
    private static final Pattern MESSAGE_ID_PATTERN = Pattern.compile("[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}");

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

    /** Returns a UUID, which Spring Cloud AWS requires. The key of a task that the adapter enqueued begins with it. */
    static String getMessageId(LeasedTask task) {
        Matcher matcher = MESSAGE_ID_PATTERN.matcher(task.getTaskKey());
        if (task.containsHeaders(MessageContent.DEDUPLICATION_ID_HEADER) && matcher.lookingAt()) return matcher.group();
        return UUID.nameUUIDFromBytes(formatTaskIdentity(task).getBytes(UTF_8)).toString();
    }

    static String formatTaskIdentity(LeasedTask task) {
        return task.getQueue() + "/" + task.getPartition() + "/" + task.getTaskId();
    }

    Message convertTask(LeasedTask task) {
        Map<String, AttributeValue> attributes =
                MessageContent.readAttributes(task.getHeadersMap(), attributeSelectors);
        byte[] body = task.getPayload().toByteArray();
        if (!task.getPayload().isValidUtf8()) {
            body = Base64.getEncoder().encode(body);
            attributes.put(ENCODING_ATTRIBUTE, MessageContent.createTextValue(MessageContent.STRING_TYPE, "base64"));
        }
        String messageId = getMessageId(task);
        return new Message(
                messageId,
                ReceiptActions.formatHandle(task),
                new String(body, UTF_8),
                MessageContent.digestBody(body),
                selectSystemAttributes(task, messageId),
                attributes.isEmpty() ? null : attributes,
                MessageContent.digestAttributes(attributes));
    }

    private @Nullable Map<String, String> selectSystemAttributes(LeasedTask task, String messageId) {
        if (systemAttributeNames.isEmpty()) return null;
        Map<String, String> attributes = new HashMap<>();
        attributes.put("ApproximateFirstReceiveTimestamp", Long.toString(System.currentTimeMillis()));
        attributes.put("ApproximateReceiveCount", Integer.toString(task.getAttempt()));
        attributes.put(
                "MessageDeduplicationId",
                task.getHeadersOrDefault(MessageContent.DEDUPLICATION_ID_HEADER, task.getTaskKey()));
        attributes.put("MessageGroupId", task.hasOrderingKey() ? task.getOrderingKey() : messageId);
        attributes.put("SenderId", SqsNames.ACCOUNT_ID);
        attributes.put("SentTimestamp", Long.toString(task.getEnqueuedAt()));
        attributes.put("SequenceNumber", formatSequenceNumber(task.getTaskId()));
        String trace = task.getHeadersMap().get(MessageContent.TRACE_HEADER);
        if (trace != null) attributes.put(MessageContent.TRACE_ATTRIBUTE, trace);
        String source = task.getHeadersMap().get(MessageContent.SOURCE_QUEUE_HEADER);
        if (source != null) attributes.put("DeadLetterQueueSourceArn", SqsNames.formatQueueArn(source));
        if (!systemAttributeNames.contains("All")) attributes.keySet().retainAll(systemAttributeNames);
        return attributes;
    }
}
