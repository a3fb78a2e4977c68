package io.fenceq.protocol;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How the SQS API represents its queues in the native API. These rules hold whichever API has set a name or label. */
public final class SqsQueues {
    public static final String NAME_SUFFIX = ".fifo";

    /** Followed by an attribute's name, it names the label with that attribute. */
    public static final String ATTRIBUTE_PREFIX = "sqs:attribute:";

    public static final String CREATED_TIMESTAMP = "CreatedTimestamp";
    public static final String LAST_MODIFIED_TIMESTAMP = "LastModifiedTimestamp";
    public static final String REDRIVE_POLICY = "RedrivePolicy";
    public static final String REDRIVE_POLICY_LABEL = ATTRIBUTE_PREFIX + REDRIVE_POLICY;

    private static final Set<String> TIMESTAMP_LABELS =
            Set.of(ATTRIBUTE_PREFIX + CREATED_TIMESTAMP, ATTRIBUTE_PREFIX + LAST_MODIFIED_TIMESTAMP);

    /** Matches the last part of an ARN in a JSON string without escapes. */
    private static final Pattern QUEUE_OF_ARN = Pattern.compile("[:\"]([\\w-]++\\.fifo)(?=\")");

    private SqsQueues() {}

    /** The SQS API names a queue's ordering group after the queue, and deduplicates each message. */
    public static boolean mayDeduplicateMessages(String orderingGroup) {
        return orderingGroup.endsWith(NAME_SUFFIX);
    }

    /** Returns whether {@code label} holds the time of a request's try, so that its value differs in a retry. */
    public static boolean isTimestampLabel(String label) {
        return TIMESTAMP_LABELS.contains(label);
    }

    public static boolean hasRedrivePolicy(Map<String, String> labels) {
        return labels.containsKey(REDRIVE_POLICY_LABEL);
    }

    /** Returns every queue that the redrive policy in {@code labels} names, or null if a JSON escape could hide one. */
    public static @Nullable List<String> findRedriveTargets(Map<String, String> labels) {
        String policy = labels.getOrDefault(REDRIVE_POLICY_LABEL, "");
        return policy.contains("\\")
                ? null
                : QUEUE_OF_ARN
                        .matcher(policy)
                        .results()
                        .map(name -> name.group(1))
                        .toList();
    }
}
