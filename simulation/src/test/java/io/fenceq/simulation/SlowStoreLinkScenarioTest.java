package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowKeys;
import io.fenceq.protocol.v1.Request;
import io.fenceq.simulation.runtime.SimulatedStore;
import io.fenceq.store.ReadOperation;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The results of reads share one link, on which a payload takes a third of the store's timeout. */
class SlowStoreLinkScenarioTest {
    private static final int TASK_COUNT = 20;

    private final Scenario scenario = new Scenario(1, 1, 1, /* limitFactor= */ 32);
    private final Set<String> receivedTaskKeys = new HashSet<>();
    private long linkIdleNanos;

    @Test
    void deliversLargePayloadsToOnePoller() {
        assertBacklogIsDelivered(1);
    }

    @Test
    void deliversLargePayloadsToManyPollers() {
        assertBacklogIsDelivered(12);
    }

    private void assertBacklogIsDelivered(int pollerCount) {
        for (int index = 0; index < TASK_COUNT; index++) {
            Request.Builder enqueue = Scenario.createEnqueue("key" + index, "task" + index);
            enqueue.getEnqueueTaskBuilder().setPayload(ByteString.copyFrom(new byte[1_000_000]));
            assertEquals(
                    "", scenario.call(scenario.getOwner(), enqueue).getProblem().getDetail());
        }
        scenario.store.setReadResultInterceptor((nodeName, operations, delivery) -> {
            long payloadCount = operations.stream()
                    .filter(ReadOperation.Get.class::isInstance)
                    .flatMap(operation -> ((ReadOperation.Get) operation).keys().stream())
                    .filter(key -> key[0] == RowKeys.BODY)
                    .count();
            long nowNanos = scenario.scheduler.getTimeNanos();
            linkIdleNanos = Math.max(linkIdleNanos, nowNanos) + payloadCount * SimulatedStore.TIMEOUT_NANOS / 3;
            scenario.scheduler.schedule(linkIdleNanos - nowNanos, delivery);
            return true;
        });
        for (int index = 0; index < pollerCount; index++) pollRepeatedly();

        scenario.scheduler.runFor(40 * SECOND);

        assertEquals(TASK_COUNT, receivedTaskKeys.size(), "received tasks");
    }

    private void pollRepeatedly() {
        Request.Builder poll = Scenario.createPoll();
        poll.getLeaseTasksBuilder().setWaitMillis(10_000).setLeaseMillis(3_600_000);
        var unused = scenario.submit(scenario.getOwner(), poll).thenAccept(response -> {
            response.getLeaseTasks().getTasksList().forEach(task -> receivedTaskKeys.add(task.getTaskKey()));
            scenario.scheduler.schedule(SECOND / 100, this::pollRepeatedly);
        });
    }
}
