package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.environment.BrokerOptions;
import org.junit.jupiter.api.Test;

class PollSizeTest {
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
