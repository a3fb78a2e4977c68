package io.fenceq.broker.sqs;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.fenceq.protocol.v1.LeasedTask;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MessageKeyTest {
    private static final LeasedTask FIRST_STEP = LeasedTask.newBuilder()
            .setQueue("q.fifo")
            .setQueueId(7)
            .setTaskId(9)
            .setTaskKey("charge")
            .build();
    private static final List<LeasedTask> STEPS = List.of(FIRST_STEP, createStep(2), createStep(3));

    @Test
    void givesEachStepAMessageIdOfItsOwn() {
        assertEquals(
                3,
                STEPS.stream()
                        .map(step -> MessageKey.readKey(step).messageId())
                        .distinct()
                        .count());
    }

    @Test
    void givesEachStepADeadLetterKeyOfItsOwn() {
        assertEquals(
                List.of("q.fifo/7/0/9", "q.fifo/7/0/9/2", "q.fifo/7/0/9/3"),
                STEPS.stream()
                        .map(step -> MessageKey.createDeadLetterKey(step).deduplicationId())
                        .toList());
    }

    @Test
    void distinguishesEqualTaskIdsOfAQueueThatWasCreatedAgain() {
        LeasedTask later = FIRST_STEP.toBuilder().setQueueId(8).build();
        assertNotEquals(
                MessageKey.readKey(FIRST_STEP).messageId(),
                MessageKey.readKey(later).messageId());
        assertEquals("q.fifo/8/0/9", MessageKey.createDeadLetterKey(later).deduplicationId());
    }

    @Test
    void createsDistinctUuidsOfVersion4() {
        Set<UUID> ids = new HashSet<>();
        for (int index = 0; index < 1_000; index++) {
            UUID id = UUID.fromString(MessageKey.createKey("charge").messageId());
            assertEquals(List.of(4, 2), List.of(id.version(), id.variant()));
            ids.add(id);
        }
        assertEquals(1_000, ids.size());
    }

    private static LeasedTask createStep(int step) {
        return FIRST_STEP.toBuilder()
                .setStep(step)
                .setTaskKey("fenceq:q.fifo/step-" + step + "/q.fifo/charge")
                .build();
    }
}
