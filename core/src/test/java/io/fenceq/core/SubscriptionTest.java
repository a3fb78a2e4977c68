package io.fenceq.core;

import static io.fenceq.core.Allocations.measureAllocatedBytes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.access.Principal;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.Subscription;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Workers whose lists of selectors overlap, but differ. */
class SubscriptionTest {
    private static final int QUEUE_COUNT = 200;

    private final SingleBroker broker = new SingleBroker();
    private final List<Worker> workers = new ArrayList<>();
    private int enqueuedCount;
    private int handOutCount;

    @Test
    void allocatesNoMorePerTaskWithAThousandDistinctSubscriptionsThanWithTen() {
        for (int index = 0; index < QUEUE_COUNT; index++) broker.createQueue("tenant." + index, "");
        startWorkers(10);
        handleTaskOfEachQueue();
        long baselineBytes = measureAllocatedBytes(this::handleTaskOfEachQueue);

        startWorkers(1_000);
        long allocatedBytes = measureAllocatedBytes(this::handleTaskOfEachQueue);

        assertTrue(allocatedBytes < 2 * baselineBytes, allocatedBytes + " bytes against " + baselineBytes);
    }

    @Test
    void findsTheOnlyFreeSlotAmongDistinctSubscriptions() {
        broker.createQueue("tenant.0", "");
        startWorkers(300);
        for (int index = 0; index < workers.size(); index++) enqueueTask("tenant.0");
        broker.advanceMillis(200);
        assertEquals(enqueuedCount, handOutCount);

        for (int index = 0; index < workers.size(); index += 60) {
            workers.get(index).completeTasks();
            enqueueTask("tenant.0");
            broker.advanceMillis(100);
            assertEquals(enqueuedCount, handOutCount);
        }
    }

    @Test
    void pollFindsATaskThatWasAnnouncedToOtherSubscriptions() {
        broker.createQueue("tenant.0", "");
        for (int index = 0; index < 100; index++) workers.add(new Worker(0));
        enqueueTask("tenant.0");

        broker.leaseTask("task-0");
    }

    @Test
    void servesAWorkersOwnQueueBesideABacklogOfASharedPrefix() {
        broker.createQueue("tenant.0", "");
        broker.createQueue("host-0.commands", "");
        for (int index = 0; index < 50; index++) enqueueTask("tenant.0");
        startWorkers(1);
        enqueueTask("host-0.commands");

        List<String> queues = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            workers.get(0).completeTasks();
            broker.advanceMillis(1);
            queues.add(workers.get(0).tasks.get(0).getQueue());
        }

        assertTrue(queues.contains("host-0.commands"), queues::toString);
    }

    @Test
    void closesUnusedPoolsBeyondTheMemoryLimitAndRefusesFurtherUsedOnes() {
        int longListCount = 300;
        for (int index = 0; index < longListCount; index++) {
            assertTrue(broker.await(submitPollOfLongList(index, 0)).hasLeaseTasks());
        }

        for (int index = 0; index < longListCount; index++) submitPollOfLongList(index, 1_000);

        assertEquals(
                ErrorCode.OVERLOADED,
                broker.await(submitPollOfLongList(longListCount, 0))
                        .getProblem()
                        .getCode());
        assertTrue(broker.await(submitPollOfLongList(0, 0)).hasLeaseTasks());
        broker.advanceMillis(1_100);
        assertTrue(broker.await(submitPollOfLongList(longListCount, 0)).hasLeaseTasks());
    }

    @CanIgnoreReturnValue
    private List<Response> submitPollOfLongList(int listIndex, long waitMillis) {
        Request.Builder request = Request.newBuilder();
        var poll = request.getLeaseTasksBuilder().setWaitMillis(waitMillis);
        for (int index = 0; index < 1_000; index++) poll.addQueues(listIndex + "." + index + ".*");
        return broker.submit(request.build());
    }

    private void startWorkers(int totalCount) {
        while (workers.size() < totalCount) workers.add(new Worker(1));
        broker.advanceMillis(20);
    }

    private void enqueueTask(String queue) {
        broker.enqueueTasks(queue, "key-" + enqueuedCount, "task-" + enqueuedCount++);
    }

    private void handleTaskOfEachQueue() {
        for (int index = 0; index < QUEUE_COUNT; index++) {
            enqueueTask("tenant." + index);
            assertEquals(enqueuedCount, handOutCount);
            workers.forEach(Worker::completeTasks);
        }
    }

    /** Subscribes to "tenant.*", and to a prefix of its own. */
    private final class Worker implements Link<ServerFrame> {
        final List<LeasedTask> tasks = new ArrayList<>();
        private final LinkListener<ClientFrame> stream;

        Worker(int slotCount) {
            stream = broker.getGateway().acceptClient(Principal.ANONYMOUS, this);
            stream.onFrame(ClientFrame.newBuilder()
                    .setSubscription(Subscription.newBuilder()
                            .addQueues("tenant.*")
                            .addQueues("host-" + workers.size() + ".*")
                            .setSessionId(workers.size() + 1))
                    .setCredits(slotCount)
                    .build());
        }

        void completeTasks() {
            if (tasks.isEmpty()) return;
            var frame = ClientFrame.newBuilder().setCredits(tasks.size());
            for (LeasedTask task : tasks)
                frame.addRequestsBuilder().getCompleteTaskBuilder().setReceipt(task.getReceipt());
            tasks.clear();
            stream.onFrame(frame.build());
        }

        @Override
        public void send(ServerFrame frame) {
            tasks.addAll(frame.getTasksList());
            handOutCount += frame.getTasksCount();
        }

        @Override
        public void close() {
            throw new AssertionError("the broker closed the worker's stream");
        }
    }
}
