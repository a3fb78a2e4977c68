package io.fenceq.broker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.store.memory.InMemoryCluster;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SqsListingTest {
    private static final int QUEUE_COUNT = 200;

    @Test
    void listsCatalogThatExceedsTheOutputBudget() throws Exception {
        String labels = IntStream.range(0, 100)
                .mapToObj(index -> "'sqs:tag:" + index + "': '" + "v".repeat(240) + "'")
                .collect(Collectors.joining(","));
        try (var broker = TestBroker.start("broker-0", new InMemoryCluster(TestBroker.SHARD_COUNT), 2 << 20)) {
            for (int index = 0; index < QUEUE_COUNT; index++)
                broker.call(
                        "PUT", "/v1/queues/" + index + ".fifo", "{'orderingGroup': 'g', 'labels': {" + labels + "}}");

            String output = broker.sendSqsAction("ListQueues", "{}").body();

            assertEquals(
                    QUEUE_COUNT,
                    TestBroker.JSON.readTree(output).path("QueueUrls").size(),
                    output);
        }
    }
}
