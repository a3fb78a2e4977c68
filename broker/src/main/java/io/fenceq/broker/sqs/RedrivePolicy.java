package io.fenceq.broker.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Ints;

/** A message that has been received {@code maxReceiveCount} times moves to the target instead of being received again. */
record RedrivePolicy(String targetArn, int maxReceiveCount) {
    private static final String TARGET_FIELD = "deadLetterTargetArn";
    private static final String COUNT_FIELD = "maxReceiveCount";
    private static final int DEFAULT_MAX_RECEIVE_COUNT = 10;
    private static final int MAX_RECEIVE_COUNT = 1000;

    static RedrivePolicy parsePolicy(String text) {
        JsonNode json;
        try {
            json = SqsJson.MAPPER.readTree(text);
        } catch (JsonProcessingException e) {
            throw QueueAttributes.createInvalidValue(QueueAttributes.REDRIVE_POLICY, text, "is not JSON");
        }
        String targetArn = json.path(TARGET_FIELD).asText();
        boolean hasCount = json.has(COUNT_FIELD);
        Integer count = Ints.tryParse(hasCount ? json.path(COUNT_FIELD).asText() : "" + DEFAULT_MAX_RECEIVE_COUNT);
        if (json.size() != (hasCount ? 2 : 1)
                || !SqsNames.isFifoName(SqsNames.parseQueueArn(targetArn))
                || !UTF_8.newEncoder().canEncode(targetArn)
                || count == null
                || count < 1
                || count > MAX_RECEIVE_COUNT) {
            throw QueueAttributes.createInvalidValue(
                    QueueAttributes.REDRIVE_POLICY,
                    text,
                    "must have only " + TARGET_FIELD + ", the ARN of a FIFO queue, and " + COUNT_FIELD + ", 1 to "
                            + MAX_RECEIVE_COUNT);
        }
        return new RedrivePolicy(targetArn, count);
    }

    String getTargetQueue() {
        return SqsNames.parseQueueArn(targetArn);
    }

    String formatPolicy() {
        return SqsJson.MAPPER
                .createObjectNode()
                .put(TARGET_FIELD, targetArn)
                .put(COUNT_FIELD, maxReceiveCount)
                .toString();
    }
}
