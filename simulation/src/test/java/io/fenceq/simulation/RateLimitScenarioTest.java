package io.fenceq.simulation;

import static com.google.common.collect.ImmutableMultiset.toImmutableMultiset;
import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Multiset;
import io.fenceq.client.Task;
import io.fenceq.client.WorkerOptions;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.simulation.cluster.SimulatedBroker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rate limits, as the workers' handlers see them. */
class RateLimitScenarioTest {
    private final List<Task> handledTasks = new ArrayList<>();
    private final List<Long> startNanos = new ArrayList<>();
    private Scenario scenario;

    @ParameterizedTest(name = "rate={0}, partitionCount={1}, keyCount={2}")
    @CsvSource({"10, 256, 300", "20, 64, 1", "0.5, 8, 20", "1, 8, 20", "1.5, 8, 20", "100, 16, 300"})
    void usesTheWholeRateAndNoMore(double rate, int partitionCount, int keyCount) {
        scenario = new Scenario(3, partitionCount);
        setQueueRate(rate);
        enqueueTasks(Math.max(keyCount, (int) (12 * rate)), keyCount);
        scenario.cluster.getBrokers().forEach(this::startWorker);
        scenario.scheduler.runFor(10 * SECOND);

        assertLimitHeld(rate);
        assertTrue(startNanos.size() >= 10 * rate, startNanos.size() + " leases");
    }

    @Test
    void servesEveryPartitionOfEveryOwner() {
        scenario = new Scenario(3, 6);
        setQueueRate(2);
        enqueueTasks(300, 300);
        startWorker(scenario.getOwner());
        scenario.scheduler.runFor(10 * SECOND);

        assertEquals(6, handledTasks.stream().map(Task::partition).distinct().count());
    }

    @Test
    void holdsAcrossTakeoversWithUnsynchronizedClocks() {
        scenario = new Scenario(3, 16);
        setQueueRate(10);
        enqueueTasks(300, 300);
        scenario.cluster.getBrokers().forEach(this::startWorker);
        for (int round = 1; round <= 6; round++) {
            scenario.scheduler.runFor(700 * MILLI);
            String name = scenario.getOwner().getNode().getName();
            scenario.crashOwner();
            scenario.cluster.startBroker(name);
            scenario.cluster.getBroker(name).getNode().shiftWallClock(round * 3_600_000L);
        }
        scenario.replaceOwnerSilently();
        scenario.scheduler.runFor(5 * SECOND);

        assertLimitHeld(10);
        assertTrue(startNanos.size() >= 80, startNanos.size() + " leases");
    }

    @Test
    void takeoverGrantsNoNewPermit() {
        scenario = new Scenario(4);
        setQueueRate(0.001);
        enqueueTasks(20, 20);
        assertNotNull(scenario.leaseTask());
        scenario.crashOwner();
        scenario.scheduler.runFor(10 * SECOND);
        assertNull(scenario.leaseTask());

        setQueueRate(1_000);
        assertNotNull(scenario.leaseTask());
    }

    @Test
    void leasesThatWaitForReadsDoNotStartTogether() {
        scenario = new Scenario(3, 16);
        setQueueRate(5);
        enqueueTasks(200, 200);
        scenario.cluster.getBrokers().forEach(this::startWorker);
        String slowBroker = scenario.getOtherBroker().getNode().getName();
        List<Runnable> results = new ArrayList<>();
        scenario.store.setReadResultInterceptor(
                (nodeName, operations, delivery) -> nodeName.equals(slowBroker) && results.add(delivery));
        scenario.scheduler.runFor(10 * SECOND);
        scenario.store.setReadResultInterceptor((nodeName, operations, delivery) -> false);
        results.forEach(Runnable::run);
        scenario.scheduler.runFor(2 * SECOND);

        assertFalse(results.isEmpty());
        assertLimitHeld(5);
    }

    @Test
    void ownerThatCannotCommitDoesNotStopTheOthers() {
        scenario = new Scenario(3, 16);
        setQueueRate(2);
        enqueueTasks(200, 200);
        List<Runnable> writes = scenario.holdWritesOf(scenario.getOtherBroker());
        startWorker(scenario.getOwner());
        scenario.scheduler.runFor(30 * SECOND);
        startNanos.clear();
        scenario.scheduler.runFor(10 * SECOND);

        assertFalse(writes.isEmpty());
        assertTrue(startNanos.size() >= 19, startNanos.size() + " leases");
    }

    @Test
    void handOutsKeepTheLimitAfterStoreOutage() {
        scenario = new Scenario(3, 16);
        setQueueRate(20);
        enqueueTasks(200, 200);
        scenario.cluster.getBrokers().forEach(this::startWorker);
        for (int round = 0; round < 6; round++) {
            scenario.scheduler.runFor(1_234 * MILLI);
            scenario.store.setGroupAvailable(0, round % 2 == 1);
        }

        assertLimitHeld(20);
        assertTrue(startNanos.size() >= 80, startNanos.size() + " leases");
    }

    @Test
    void queuesShareOneLimitAcrossTakeoverAndKeepTheirOwn() {
        scenario = new Scenario(3, 4);
        setBankRate(20);
        for (int index = 0; index < 8; index++) createBankQueue("wires" + index, 1, 0);
        createBankQueue("limited", 4, 0.5);
        createBankQueue("unserved", 4, 0);
        for (int index = 0; index < 8; index++) startWorker(scenario.getOtherBroker(), "wires" + index);
        startWorker(scenario.getOtherBroker(), "limited");
        scenario.scheduler.runFor(5 * SECOND);
        scenario.crashOwner();
        scenario.scheduler.runFor(5 * SECOND);

        assertLimitHeld(20);
        Multiset<String> queues = handledTasks.stream().map(Task::queue).collect(toImmutableMultiset());
        assertTrue(queues.size() >= 200, queues::toString);
        assertTrue(queues.count("limited") >= 3 && queues.count("limited") <= 6, queues::toString);
        for (int index = 0; index < 8; index++) assertTrue(queues.count("wires" + index) >= 10, queues::toString);
    }

    @ParameterizedTest(name = "rate={0}, partitionCount={1}")
    @CsvSource({"1, 1", "20, 1", "1, 8"})
    void usesTheWholeRateBeyondTheLimitOnPartitions(double rate, int partitionCount) {
        scenario = Scenario.createBeyondPartitionLimit(partitionCount);
        setQueueRate(rate);
        enqueueTasks(300, 300);
        startWorker(scenario.getOwner());
        scenario.scheduler.runFor(10 * SECOND);

        assertLimitHeld(rate);
        assertTrue(startNanos.size() >= 10 * rate, startNanos.size() + " leases");
    }

    /** The lease of queue "pinned" keeps its partition in memory. */
    @Test
    void evictedQueuesGetTheirTurnsAtASharedLimit() {
        scenario = Scenario.createBeyondPartitionLimit(1);
        setBankRate(2);
        for (int index = 0; index < 12; index++) createBankQueue("wires" + index, 1, 0);
        createBankQueue("pinned", 1, 0);
        scenario.leaseTaskForAnHour("pinned");
        startWorker(scenario.getOwner(), "pinned");
        for (int index = 0; index < 12; index++) startWorker(scenario.getOwner(), "wires" + index);
        scenario.scheduler.runFor(26 * SECOND);

        assertLimitHeld(2);
        Multiset<String> queues = handledTasks.stream().map(Task::queue).collect(toImmutableMultiset());
        for (int index = 0; index < 12; index++) assertTrue(queues.count("wires" + index) >= 2, queues::toString);
    }

    private void setBankRate(double rate) {
        Request.Builder request = Request.newBuilder();
        request.getSetRateLimitBuilder().setRateLimit("bank").setMaxDispatchPerSecond(rate);
        callSuccessfully(request);
    }

    private void createBankQueue(String queue, int partitionCount, double ownRate) {
        Request.Builder request = Request.newBuilder();
        request.getCreateQueueBuilder()
                .setQueue(queue)
                .setOrderingGroup(queue)
                .setPartitionCount(partitionCount)
                .getSettingsBuilder()
                .setRateLimit("bank")
                .setMaxDispatchPerSecond(ownRate);
        callSuccessfully(request);
        scenario.enqueueToQueue(queue, 100);
    }

    private void setQueueRate(double rate) {
        Request.Builder request = Request.newBuilder();
        request.getUpdateQueueBuilder()
                .setQueue(Scenario.QUEUE)
                .getSettingsBuilder()
                .setMaxDispatchPerSecond(rate);
        callSuccessfully(request);
    }

    private void enqueueTasks(int taskCount, int keyCount) {
        for (int index = 0; index < taskCount; index++)
            scenario.enqueueTask("account" + index % keyCount, "task" + index);
    }

    private void callSuccessfully(Request.Builder request) {
        Response response = scenario.call(scenario.getOwner(), request);
        assertFalse(response.hasProblem(), response::toString);
    }

    private void startWorker(SimulatedBroker broker) {
        startWorker(broker, Scenario.QUEUE);
    }

    private void startWorker(SimulatedBroker broker, String queue) {
        scenario.startWorker(
                queue + "-worker-of-" + broker.getNode().getName(),
                broker,
                queue,
                WorkerOptions.getDefaults().withConcurrency(100),
                task -> {
                    handledTasks.add(task);
                    startNanos.add(scenario.scheduler.getTimeNanos());
                    return CompletableFuture.completedFuture(null);
                });
    }

    private void assertLimitHeld(double rate) {
        long maxDeliveryNanos = 5 * MILLI;
        for (int first = 0; first < startNanos.size(); first++) {
            for (int last = first; last < startNanos.size(); last++) {
                double seconds = (startNanos.get(last) - startNanos.get(first) + maxDeliveryNanos) / (double) SECOND;
                int leaseCount = last - first + 1;
                assertTrue(
                        leaseCount <= rate * seconds + Math.max(1, rate),
                        () -> leaseCount + " handlers started within " + seconds + " s");
            }
        }
    }
}
