package io.fenceq.core.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.call.CallDecoder;
import io.fenceq.core.call.NewTask;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.wire.FieldReader;
import io.fenceq.protocol.wire.FieldWriter;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WaitingEnqueuesTest {
    private final CallDecoder decoder = new CallDecoder();
    private final WaitingEnqueues enqueues = new WaitingEnqueues();
    private long nextId;

    @Test
    void servesFairnessKeysInTurn() {
        for (char key : "--aaaabb".toCharArray()) addEnqueue(String.valueOf(key), "account" + nextId);

        var keys = new StringBuilder();
        while (!enqueues.isEmpty())
            keys.append(getFairnessKey(enqueues.removeFirst().call.tasks.get(0)));

        assertEquals("-ab-abaa", keys.toString());
    }

    @Test
    void keepsOrderOfEachOrderingKeyAndFairnessKey() {
        var random = new Random(1);
        Map<String, Long> lastIdsByKey = new HashMap<>();
        int removedCount = 0;
        for (int step = 0; step < 5_000 || !enqueues.isEmpty(); step++) {
            if (step < 5_000 && (enqueues.isEmpty() || random.nextBoolean())) {
                String[] orderingKeys = random.ints(1 + random.nextInt(3), 0, 20)
                        .distinct()
                        .mapToObj(key -> "account" + key)
                        .toArray(String[]::new);
                addEnqueue(List.of("-", "a", "a", "a", "b").get(random.nextInt(5)), orderingKeys);
                continue;
            }
            Enqueue first = enqueues.getFirst();
            assertEquals(first, enqueues.removeFirst());
            removedCount++;
            for (NewTask task : first.call.tasks) {
                for (String key : List.of(getFairnessKey(task), new String(task.orderingKey, StandardCharsets.UTF_8))) {
                    Long lastId = lastIdsByKey.put(key, first.call.id);
                    assertTrue(lastId == null || lastId <= first.call.id, key);
                }
            }
        }
        assertEquals(nextId, removedCount);
    }

    private static String getFairnessKey(NewTask task) {
        return task.options.hasFairnessKey() ? task.options.getFairnessKey() : "-";
    }

    /** Adds a batch with one task per ordering key. The fairness key "-" stands for none. */
    private void addEnqueue(String fairnessKey, String... orderingKeys) {
        ShardRequest.Builder request = ShardRequest.newBuilder().setId(nextId++);
        for (String orderingKey : orderingKeys) {
            request.addQueueIds(1).addCallIds(1);
            var task = request.getRequestBuilder()
                    .getEnqueueTasksBuilder()
                    .addTasksBuilder()
                    .setOrderingKey(orderingKey);
            if (!fairnessKey.equals("-")) task.setFairnessKey(fairnessKey);
        }
        var frame = new FieldWriter();
        frame.writeDelimitedMessage(request.build());
        enqueues.add(new Enqueue(
                decoder.decodeCalls(new FieldReader(frame.getArray(), 0, frame.size()), 1, null)
                        .get(0),
                null,
                0));
    }
}
