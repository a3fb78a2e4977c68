package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PollSizeTest {
    @Test
    void fillsOnePollBeforeItServesThePollOfAnotherGateway() {
        var broker = SingleBroker.createWithTwoGateways();
        broker.createQueue("q", "");
        String poll = "lease_tasks {queues: 'q' max_tasks: 10 wait_millis: 1000}";
        List<List<Response>> polls = new ArrayList<>(List.of(broker.submit(poll)));
        broker.runOnOtherGateway(() -> polls.add(broker.submit(poll)));
        broker.advanceMillis(100);

        broker.call(IntStream.range(0, 12)
                .mapToObj(index -> "tasks {queue: 'q' task_key: '%d' payload: 'p'}".formatted(index))
                .collect(Collectors.joining(" ", "enqueue_tasks {", "}")));

        assertEquals(
                List.of(2, 10),
                polls.stream()
                        .map(responses ->
                                broker.await(responses).getLeaseTasks().getTasksCount())
                        .sorted()
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsSignalsThatReachReadyStepsTowardTheSizeLimit(boolean restarts) {
        var broker = new SingleBroker(BrokerOptions.getDefaults());
        broker.createQueue("q", "");
        int taskCount = 300;
        for (int index = 0; index < taskCount; index++) broker.enqueueTasks("q", "key" + index, "task" + index);
        for (LeasedTask task : broker.leaseTasks()) {
            broker.call(
                    "complete_task {receipt: '%s' next_step {queue: 'q' payload: '' await_signal {name: 's' timeout_millis: 1000}}}"
                            .formatted(task.getReceipt()));
        }
        broker.advanceMillis(2_000);
        broker.call("get_queue {queue: 'q' include_age: true}");
        for (int index = 0; index < taskCount; index++)
            broker.call("send_signal {queue: 'q' task_key: 'task%d' name: 's' payload: '%s'}"
                    .formatted(index, "p".repeat(16_000)));
        if (restarts) broker.restart();

        int responseBytes =
                broker.call("lease_tasks {queues: '*' max_tasks: 1000}").getSerializedSize();

        assertTrue(responseBytes > 1_000_000 && responseBytes < 2_520_000, "responseBytes=" + responseBytes);
    }

    @Test
    void countsNamesAndKeysTowardTheSizeLimit() {
        var broker = new SingleBroker(BrokerOptions.getDefaults());
        String queue = "q".repeat(255);
        broker.createQueue(queue, "");
        for (int index = 0; index < 1_000; index++) {
            broker.call("enqueue_task {queue: '%s' ordering_key: '%0512d' task_key: '%0512d' payload: '%s'}"
                    .formatted(queue, index, index, "p".repeat(2_300)));
        }

        int responseBytes =
                broker.call("lease_tasks {queues: '*' max_tasks: 1000}").getSerializedSize();
        assertTrue(responseBytes > 1_000_000 && responseBytes < 2_510_000, "responseBytes=" + responseBytes);
    }
}
