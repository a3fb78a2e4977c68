package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes tasks while the filters load, and then repeats every enqueue. The simulation repeats few enqueues, and so rarely
 * meets the one key that a race has lost. The in-memory store also checks each skipped read.
 */
class RandomKeyFilterTest {
    private static final long SHORT_RETENTION_MILLIS = 60_000;

    private final SingleBroker broker = SingleBroker.createWithPageRows(4);
    private final List<String> longEnqueues = new ArrayList<>();
    private final List<LeasedTask> leasedTasks = new ArrayList<>();
    private final List<List<Response>> pendingResponses = new ArrayList<>();
    private int taskCount;

    static IntStream listSeeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void skipsOnlyTheReadsOfAbsentRows(int seed) {
        var random = new SplittableRandom(seed);
        broker.createQueue("short", "lease_millis: 3600000 task_key_retention_millis: " + SHORT_RETENTION_MILLIS);
        broker.createQueue("long", "lease_millis: 3600000");
        for (int round = 0; round < 6; round++) {
            for (int step = 0; step < 250; step++) runRandomStep(random);
            broker.setWritesFailing(false);
            do {
                while (!leasedTasks.isEmpty()) endAttempt(random);
                pendingResponses.add(broker.submit("lease_tasks {queues: '*' max_tasks: 100}"));
                pendingResponses.forEach(broker::await);
                collectResponses();
            } while (!leasedTasks.isEmpty());
            broker.advanceMillis(2_000);
            for (String enqueue : longEnqueues)
                assertTrue(broker.call(enqueue).getEnqueueTask().getDuplicate(), enqueue);

            if (round == 4) broker.advanceMillis(2 * SHORT_RETENTION_MILLIS);
            broker.restart();
        }
    }

    private void runRandomStep(SplittableRandom random) {
        switch (random.nextInt(10)) {
            case 0, 1, 2 -> submitEnqueue(random.nextInt(4) == 0 ? "short" : "long");
            case 3, 4 -> pendingResponses.add(broker.submit("lease_tasks {queues: '*' max_tasks: 2}"));
            case 5, 6, 7, 8 -> endAttempt(random);
            default -> broker.setWritesFailing(random.nextInt(8) == 0);
        }
        // A filter loads one page in 2 ms.
        broker.advanceMillis(random.nextInt(4) == 0 ? 1 : 0);
        collectResponses();
    }

    private void collectResponses() {
        pendingResponses.removeIf(responses -> {
            responses.forEach(
                    response -> leasedTasks.addAll(response.getLeaseTasks().getTasksList()));
            return !responses.isEmpty();
        });
    }

    private void submitEnqueue(String queue) {
        taskCount++;
        String enqueue = "enqueue_task {queue: '" + queue + "' task_key: 'task-" + taskCount
                + "' ordering_key: 'account-" + taskCount + "' payload: ''}";
        if (queue.equals("long")) longEnqueues.add(enqueue);
        pendingResponses.add(broker.submit(enqueue));
    }

    private void endAttempt(SplittableRandom random) {
        if (leasedTasks.isEmpty()) return;
        LeasedTask task = leasedTasks.remove(random.nextInt(leasedTasks.size()));
        String operation = random.nextInt(4) == 0 ? "release_task" : "complete_task";
        pendingResponses.add(broker.submit(operation + " {receipt: '" + task.getReceipt() + "'}"));
    }
}
