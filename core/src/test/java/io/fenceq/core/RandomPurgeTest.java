package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A purge leaves no earlier task and cancels no later one, while requests race with its pages and brokers restart. */
class RandomPurgeTest {
    private static final int TASK_COUNT = 40;
    private static final int MAX_PAGE_COUNT = 2_000;

    private final SingleBroker broker = new SingleBroker();
    private final List<LeasedTask> leases = new ArrayList<>();
    private final Random random = new Random(0);
    private int enqueueCount;

    static IntStream listSeeds() {
        return IntStream.range(0, 50);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void cancelsExactlyTheTasksThatPrecedeItsFirstPage(int seed) {
        random.setSeed(seed);
        broker.call("create_queue {queue: 'q' ordering_group: 'g' partition_count: 2"
                + " settings {lease_millis: 500 dead_letter: " + (seed % 2 == 0) + "}}");
        while (enqueueCount < TASK_COUNT) {
            enqueueTask();
            changeTasks();
        }

        String token = "";
        for (int pageIndex = 0; pageIndex == 0 || !token.isEmpty(); pageIndex++) {
            assertTrue(pageIndex < MAX_PAGE_COUNT, "the purge does not end");
            // An AWS SDK's retry begins at the first page.
            boolean isRetry = pageIndex < TASK_COUNT && random.nextInt(10) == 0;
            if (isRetry) broker.restart();
            List<Response> page = broker.submit("repair_tasks {queue: 'q' all_states: true request_id: 'r' page_size: 3"
                    + " action: CANCEL successors: RELEASE_SUCCESSORS page_token: '" + (isRetry ? "" : token) + "'}");
            changeTasks();
            Response response = broker.await(page);
            assertFalse(response.hasProblem(), response.toString());
            token = response.getRepairTasks().getNextPageToken();
            if (enqueueCount < 2 * TASK_COUNT) enqueueTask();
        }

        for (int index = 0; index < enqueueCount; index++) {
            TaskStatus task =
                    broker.call("get_task {" + formatTask(index) + "}").getGetTask();
            assertEquals(index < TASK_COUNT, task.getState() == TaskState.CANCELLED, task.toString());
        }
    }

    private void enqueueTask() {
        long delayMillis = random.nextInt(4_000);
        String timing = List.of(
                        "", "delay_millis: " + delayMillis, "schedule_at: " + (broker.getWallMillis() + delayMillis))
                .get(random.nextInt(3));
        broker.call("enqueue_task {" + formatTask(enqueueCount++) + " payload: '' " + timing + "}");
    }

    /** Moves tasks between states without finishing any. A request that does not fit its task is refused. */
    private void changeTasks() {
        for (String action : List.of("RETRY", "REDRIVE", "RUN_NOW"))
            broker.submit("repair_task {" + formatTask(random.nextInt(enqueueCount)) + " action: " + action + "}");
        if (!leases.isEmpty()) {
            String receipt = leases.remove(random.nextInt(leases.size())).getReceipt();
            broker.submit("fail_task {receipt: '" + receipt + "' permanent: " + random.nextBoolean() + "}");
        }
        leases.addAll(broker.call("lease_tasks {queues: 'q' max_tasks: 2}")
                .getLeaseTasks()
                .getTasksList());
        broker.advanceMillis(random.nextInt(200));
    }

    private static String formatTask(int index) {
        return "queue: 'q' task_key: 'task-" + index + "' ordering_key: 'key-" + index % 15 + "'";
    }
}
