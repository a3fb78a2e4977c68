package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import io.fenceq.protocol.v1.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PoolLookUpTest {
    private static final int QUEUE_COUNT = 200;

    /** A look-up after the subscription finds a queue that was created again before it. The closed pools' turns take 40 s. */
    @Test
    void repeatsALookUpWithoutAwaitingTheTurnsOfClosedPools() {
        var broker = new SingleBroker();
        List<String> queues = IntStream.range(0, QUEUE_COUNT)
                .mapToObj(index -> "queue-" + index)
                .toList();
        for (String queue : queues) broker.createQueue(queue, "");
        for (String omittedQueue : queues) {
            Request.Builder poll = Request.newBuilder();
            poll.getLeaseTasksBuilder().addAllQueues(Iterables.filter(queues, queue -> !queue.equals(omittedQueue)));
            assertTrue(broker.await(broker.submit(poll.build())).hasLeaseTasks());
        }
        broker.advanceMillis(12_000);

        var unused = broker.submit("lease_tasks {queues: 'queue-0' wait_millis: 20000}");
        broker.advanceMillis(100);
        assertFalse(broker.takeReads().isEmpty());
        broker.advanceMillis(1_000);

        assertFalse(broker.takeReads().isEmpty(), "the catalog was not read again");
    }
}
