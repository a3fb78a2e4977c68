package io.fenceq.broker.sqs;

import static io.fenceq.broker.sqs.SqsException.quoteText;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.fenceq.protocol.SqsQueues;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.TaskCounts;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Maps SQS queue attributes to a queue. VisibilityTimeout and DelaySeconds are settings, and the others are labels. */
final class QueueAttributes {
    static final String CONTENT_BASED_DEDUPLICATION = "ContentBasedDeduplication";
    static final String CREATED_TIMESTAMP = SqsQueues.CREATED_TIMESTAMP;
    static final String DEDUPLICATION_SCOPE = "DeduplicationScope";
    static final String DELAY_SECONDS = "DelaySeconds";
    static final String FIFO_QUEUE = "FifoQueue";
    static final String LAST_MODIFIED_TIMESTAMP = SqsQueues.LAST_MODIFIED_TIMESTAMP;
    static final String MAXIMUM_MESSAGE_SIZE = "MaximumMessageSize";
    static final String REDRIVE_POLICY = SqsQueues.REDRIVE_POLICY;
    static final String WAIT_TIME_SECONDS = "ReceiveMessageWaitTimeSeconds";
    static final String MESSAGE_GROUP_SCOPE = "messageGroup";
    static final int MAX_MESSAGE_BYTES = 1 << 20;
    static final int MAX_VISIBILITY_SECONDS = 43_200;
    static final int MAX_WAIT_SECONDS = 20;

    private static final String THROUGHPUT_LIMIT = "FifoThroughputLimit";
    private static final String RETENTION_PERIOD = "MessageRetentionPeriod";
    private static final String MANAGED_ENCRYPTION = "SqsManagedSseEnabled";
    private static final String VISIBILITY_TIMEOUT = "VisibilityTimeout";
    private static final long MIN_LEASE_MILLIS = 100;

    private static final Map<String, String> DEFAULTS = Map.of(
            CONTENT_BASED_DEDUPLICATION, "false",
            DELAY_SECONDS, "0",
            FIFO_QUEUE, "true",
            MAXIMUM_MESSAGE_SIZE, Integer.toString(MAX_MESSAGE_BYTES),
            WAIT_TIME_SECONDS, "0",
            THROUGHPUT_LIMIT, "perQueue",
            DEDUPLICATION_SCOPE, "queue",
            RETENTION_PERIOD, "345600",
            MANAGED_ENCRYPTION, "false");

    /** Attributes that are absent unless they are set; the empty string removes one. */
    private static final Set<String> OPTIONAL_NAMES =
            Set.of(REDRIVE_POLICY, "RedriveAllowPolicy", "Policy", "KmsMasterKeyId", "KmsDataKeyReusePeriodSeconds");

    private QueueAttributes() {}

    /** Validates the attributes of a request, and returns them in canonical form. */
    static Map<String, String> normalizeAttributes(Map<String, String> attributes) {
        Map<String, String> normalized = new HashMap<>();
        attributes.forEach((name, value) -> normalized.put(name, normalizeAttribute(name, value)));
        return normalized;
    }

    static QueueSettings.Builder createSettings(Map<String, String> normalized) {
        String seconds = normalized.get(VISIBILITY_TIMEOUT);
        QueueSettings.Builder settings = QueueSettings.newBuilder();
        if (normalized.containsKey(DELAY_SECONDS)) {
            settings.setSharedDelayMillis(getInteger(normalized, DELAY_SECONDS) * 1000L);
        }
        return seconds == null ? settings : settings.setLeaseMillis(convertToLeaseMillis(Integer.parseInt(seconds)));
    }

    static Map<String, String> createLabels(Map<String, String> normalized) {
        Map<String, String> labels = new HashMap<>();
        normalized.forEach((name, value) -> labels.put(SqsQueues.ATTRIBUTE_PREFIX + name, value));
        labels.remove(SqsQueues.ATTRIBUTE_PREFIX + VISIBILITY_TIMEOUT);
        labels.remove(SqsQueues.ATTRIBUTE_PREFIX + DELAY_SECONDS);
        return labels;
    }

    static long convertToLeaseMillis(int visibilitySeconds) {
        return Math.max(MIN_LEASE_MILLIS, visibilitySeconds * 1000L);
    }

    /** Returns the attributes that {@code queue} has, in canonical form. */
    static Map<String, String> readAttributes(Queue queue) {
        Map<String, String> attributes = new TreeMap<>(DEFAULTS);
        queue.getLabelsMap().forEach((label, value) -> {
            if (!label.startsWith(SqsQueues.ATTRIBUTE_PREFIX) || value.isEmpty()) return;
            String name = label.substring(SqsQueues.ATTRIBUTE_PREFIX.length());
            boolean isTimestamp = name.equals(CREATED_TIMESTAMP) || name.equals(LAST_MODIFIED_TIMESTAMP);
            // The native API can set a label to any text.
            attributes.put(name, isTimestamp ? value : normalizeAttribute(name, value));
        });
        // A partition knows only the deduplication IDs of its own message groups.
        if (queue.getPartitionCount() > 1) attributes.put(DEDUPLICATION_SCOPE, MESSAGE_GROUP_SCOPE);
        if (queue.getSettings().hasSharedDelayMillis()) {
            attributes.put(DELAY_SECONDS, Long.toString(queue.getSettings().getSharedDelayMillis() / 1000));
        }
        TaskCounts counts = queue.getCounts();
        attributes.put(VISIBILITY_TIMEOUT, Long.toString(queue.getSettings().getLeaseMillis() / 1000));
        attributes.put("QueueArn", SqsNames.formatQueueArn(queue.getQueue()));
        attributes.put(
                "ApproximateNumberOfMessages",
                Long.toString(counts.getReady()
                        + counts.getWaiting()
                        - queue.getDelayedWaitingCount()
                        + counts.getBlocked()));
        attributes.put("ApproximateNumberOfMessagesNotVisible", Long.toString(counts.getLeased()));
        attributes.put(
                "ApproximateNumberOfMessagesDelayed",
                Long.toString(counts.getDelayed() + queue.getDelayedWaitingCount() + counts.getScheduled()));
        return attributes;
    }

    static Map<String, String> selectAttributes(Queue queue, List<String> names) {
        Map<String, String> attributes = readAttributes(queue);
        for (String name : names) {
            boolean isKnown = attributes.containsKey(name)
                    || OPTIONAL_NAMES.contains(name)
                    || Set.of("All", CREATED_TIMESTAMP, LAST_MODIFIED_TIMESTAMP).contains(name);
            if (!isKnown) throw createUnknownName(name);
        }
        if (!names.contains("All")) attributes.keySet().retainAll(names);
        return attributes;
    }

    /** Returns an attribute that has a default. */
    static int getInteger(Map<String, String> attributes, String name) {
        return Integer.parseInt(requireNonNull(attributes.get(name)));
    }

    static SqsException createInvalidValue(String name, String value, String reason) {
        return new SqsException(SqsError.INVALID_ATTRIBUTE_VALUE, name + "=" + quoteText(value) + " " + reason);
    }

    private static String normalizeAttribute(String name, String value) {
        if (value.isEmpty() && OPTIONAL_NAMES.contains(name)) return value;
        return switch (name) {
            case DELAY_SECONDS -> normalizeInteger(name, value, 0, 900);
            case MAXIMUM_MESSAGE_SIZE -> normalizeInteger(name, value, 1024, MAX_MESSAGE_BYTES);
            case RETENTION_PERIOD -> normalizeInteger(name, value, 60, 1_209_600);
            case WAIT_TIME_SECONDS -> normalizeInteger(name, value, 0, MAX_WAIT_SECONDS);
            case VISIBILITY_TIMEOUT -> normalizeInteger(name, value, 0, MAX_VISIBILITY_SECONDS);
            case CONTENT_BASED_DEDUPLICATION -> checkChoice(name, value.toLowerCase(Locale.ROOT), "true", "false");
            case FIFO_QUEUE -> checkChoice(name, value.toLowerCase(Locale.ROOT), "true");
            case DEDUPLICATION_SCOPE -> checkChoice(name, value, "queue", MESSAGE_GROUP_SCOPE);
            case THROUGHPUT_LIMIT -> checkChoice(name, value, "perQueue", "perMessageGroupId");
            case REDRIVE_POLICY -> RedrivePolicy.parsePolicy(value).formatPolicy();
            case "Policy", "RedriveAllowPolicy" ->
                throw new SqsException(
                        SqsError.UNSUPPORTED_OPERATION,
                        name + " is not supported; the scopes of tokens control access");
            case MANAGED_ENCRYPTION, "KmsMasterKeyId", "KmsDataKeyReusePeriodSeconds" -> {
                if (name.equals(MANAGED_ENCRYPTION) && value.equalsIgnoreCase("false")) yield "false";
                throw new SqsException(
                        SqsError.UNSUPPORTED_OPERATION, name + " is not supported; encrypt the store's volumes");
            }
            default -> throw createUnknownName(name);
        };
    }

    private static String normalizeInteger(String name, String value, int min, int max) {
        Integer number = Ints.tryParse(value);
        if (number == null || number < min || number > max) {
            throw createInvalidValue(name, value, "must be " + min + " to " + max);
        }
        return number.toString();
    }

    private static String checkChoice(String name, String value, String... choices) {
        if (List.of(choices).contains(value)) return value;
        throw createInvalidValue(name, value, "must be " + String.join(" or ", choices));
    }

    private static SqsException createUnknownName(String name) {
        return new SqsException(
                SqsError.INVALID_ATTRIBUTE_NAME, "the attribute " + quoteText(name) + " is unknown or read-only");
    }
}
