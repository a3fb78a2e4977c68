package io.fenceq.broker.sqs;

import static io.fenceq.broker.sqs.SqsException.createInvalidParameter;
import static io.fenceq.broker.sqs.SqsException.quoteText;
import static io.fenceq.broker.sqs.SqsException.requireParameter;

import com.google.common.base.CharMatcher;
import io.fenceq.protocol.SqsQueues;
import org.jspecify.annotations.Nullable;

/** The syntax of queue names, URLs, ARNs and IDs. A URL or ARN names its queue by its last component alone. */
final class SqsNames {
    static final String ACCOUNT_ID = "000000000000";
    static final int MAX_NAME_LENGTH = 80;

    static final CharMatcher NAME_CHARACTERS = CharMatcher.inRange('A', 'Z')
            .or(CharMatcher.inRange('a', 'z'))
            .or(CharMatcher.inRange('0', '9'))
            .or(CharMatcher.anyOf("_-"))
            .precomputed();

    private static final int MAX_ID_LENGTH = 128;
    private static final CharMatcher ID_CHARACTERS = CharMatcher.inRange('!', '~');

    private SqsNames() {}

    static boolean isFifoName(String name) {
        int stemLength = name.length() - SqsQueues.NAME_SUFFIX.length();
        return stemLength > 0
                && name.length() <= MAX_NAME_LENGTH
                && name.endsWith(SqsQueues.NAME_SUFFIX)
                && NAME_CHARACTERS.matchesAllOf(name.substring(0, stemLength));
    }

    /** Returns {@code name} if a FIFO queue can have it. */
    static String checkQueueName(String name) {
        if (isFifoName(name)) return name;
        throw new SqsException(
                SqsError.QUEUE_DOES_NOT_EXIST,
                "queue " + quoteText(name) + " does not exist; only FIFO queues, named *.fifo, are supported");
    }

    static String parseQueueUrl(@Nullable String queueUrl) {
        String url = CharMatcher.is('/').trimTrailingFrom(requireParameter("QueueUrl", queueUrl));
        return checkQueueName(url.substring(url.lastIndexOf('/') + 1));
    }

    static String parseQueueArn(String arn) {
        return arn.substring(arn.lastIndexOf(':') + 1);
    }

    static String formatQueueArn(String queue) {
        return "arn:aws:sqs:us-east-1:" + ACCOUNT_ID + ":" + queue;
    }

    /** Checks a message group, deduplication or attempt ID. */
    static String checkId(String parameter, String id) {
        if (id.isEmpty() || id.length() > MAX_ID_LENGTH || !ID_CHARACTERS.matchesAllOf(id)) {
            throw createInvalidParameter(parameter + "=" + quoteText(id) + " must be 1 to " + MAX_ID_LENGTH
                    + " ASCII letters, digits and punctuation marks");
        }
        return id;
    }
}
