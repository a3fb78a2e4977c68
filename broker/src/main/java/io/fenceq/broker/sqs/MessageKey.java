package io.fenceq.broker.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceq.broker.runtime.BufferedSecureRandom;
import io.fenceq.protocol.v1.LeasedTask;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * The task key of a message: {@code sqs/MESSAGE_ID/DEDUPLICATION_ID}. The deduplication ID alone cannot be the key,
 * because it denotes a new message after 5 minutes, even while the first is queued (journal/sqs-adapter.md).
 *
 * @param messageId a UUID, which Spring Cloud AWS requires
 */
record MessageKey(String messageId, String deduplicationId) {
    private static final String PREFIX = "sqs/";
    private static final int SEPARATOR_INDEX = PREFIX.length() + 36;

    /** All threads that call {@link UUID#randomUUID} share one lock. */
    private static final ThreadLocal<RandomGenerator> RANDOM = ThreadLocal.withInitial(BufferedSecureRandom::new);

    /** The message ID is a random UUID of version 4. */
    static MessageKey createKey(String deduplicationId) {
        RandomGenerator random = RANDOM.get();
        long highBits = (random.nextLong() & ~0xf000L) | 0x4000L;
        long lowBits = (random.nextLong() >>> 2) | Long.MIN_VALUE;
        return new MessageKey(new UUID(highBits, lowBits).toString(), deduplicationId);
    }

    /** Returns the key of a task's copy in a dead-letter queue. It is the same for each try, and for no other task. */
    static MessageKey createDeadLetterKey(LeasedTask task) {
        return new MessageKey(readKey(task).messageId, formatIdentity(task));
    }

    static MessageKey readKey(LeasedTask task) {
        String taskKey = task.getTaskKey();
        return isMessageKey(taskKey)
                ? new MessageKey(
                        taskKey.substring(PREFIX.length(), SEPARATOR_INDEX), taskKey.substring(SEPARATOR_INDEX + 1))
                : new MessageKey(deriveMessageId(formatIdentity(task)), taskKey);
    }

    String formatTaskKey() {
        return PREFIX + messageId + "/" + deduplicationId;
    }

    /** False for the task of a native producer. */
    private static boolean isMessageKey(String taskKey) {
        return taskKey.startsWith(PREFIX) && taskKey.startsWith("/", SEPARATOR_INDEX);
    }

    private static String deriveMessageId(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
    }

    /** Includes the queue's ID, because a queue that is deleted and created again can repeat task IDs. The steps of a task share its ID, and each is a message of its own. */
    private static String formatIdentity(LeasedTask task) {
        return task.getQueue() + "/" + task.getQueueId() + "/" + task.getPartition() + "/" + task.getTaskId()
                + (task.hasStep() ? "/" + task.getStep() : "");
    }
}
