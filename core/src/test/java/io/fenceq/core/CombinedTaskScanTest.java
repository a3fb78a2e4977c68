package io.fenceq.core;

import static io.fenceq.core.Allocations.measureAllocatedBytes;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.environment.BrokerOptions;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CombinedTaskScanTest {
    private static final int KEY_COUNT = 100;

    private final SingleBroker broker = new SingleBroker(BrokerOptions.getDefaults());
    private int taskCount;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "get_ordering_key {queue: 'payouts' ordering_key: 'account-7' page_size: 1}",
                "list_tasks {queue: 'payouts' state: WAITING page_size: 1}",
                "list_tasks {queue: 'payouts' state: READY page_size: 1}"
            })
    void readCostsNoMoreBesideManyCombinedTasks(String request) {
        broker.createQueue("payouts", "");
        enqueueTasks(10 * KEY_COUNT);
        long baselineBytes = measureMinAllocatedBytes(request);

        enqueueTasks(100 * KEY_COUNT);
        long allocatedBytes = measureMinAllocatedBytes(request);

        assertTrue(allocatedBytes < 2 * baselineBytes, allocatedBytes + " bytes against " + baselineBytes);
    }

    /** A single call can include the growth of a list in the test's store. */
    private long measureMinAllocatedBytes(String request) {
        return LongStream.generate(() -> measureAllocatedBytes(() -> broker.call(request)))
                .limit(10)
                .min()
                .orElseThrow();
    }

    private void enqueueTasks(int count) {
        for (int endCount = taskCount + count; taskCount < endCount; taskCount++)
            broker.enqueueTasks("payouts", "account-" + taskCount % KEY_COUNT, "payout-" + taskCount);
    }
}
