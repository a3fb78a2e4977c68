package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.fenceq.client.WorkerOptions;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the leases of backlogged queues with a model: the highest priority gets seven in eight, and the queues of each share take
 * turns. The seed determines the brokers and their threads, the queues, the kind of worker, and whether an owner is replaced.
 */
class PriorityModelTest {
    private static final int LEASE_COUNT = 480;
    private static final int HIGHEST_PRIORITY = 9;

    private record Queue(String name, int priority, int partitionCount) {}

    private final List<Queue> queues = new ArrayList<>();
    private final Multiset<String> leasedQueues = TreeMultiset.create();
    private Scenario scenario;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("fenceq.seedCount", 24));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void givesEachQueueItsShare(long seed) {
        var random = new Random(new Random(seed).nextLong());
        int brokerCount = random.nextInt(1, 4);
        scenario = new Scenario(seed, new SimulatedCluster.Topology(brokerCount, 6, 1, BrokerOptions.getDefaults()));
        int highestCount = random.nextInt(1, 4);
        for (int index = random.nextInt(1, 5) + highestCount - 1; index >= 0; index--) {
            int priority = index < highestCount ? HIGHEST_PRIORITY : random.nextInt(2);
            createBacklog(new Queue("bank.queue" + index, priority, random.nextInt(1, 4)));
        }
        boolean hasTakeover = brokerCount > 1 && random.nextBoolean();
        if (hasTakeover) scenario.crashOwner();
        scenario.scheduler.runFor(3 * SECOND);
        scenario.cluster.getCheckers().startStarvationCheck();
        int slotCount = List.of(1, 3, 8).get(random.nextInt(3));
        boolean isPolling = random.nextBoolean();

        if (isPolling) pollTasks(scenario.getOwner(), slotCount, random.nextInt(2) * 1_000);
        else runWorker(scenario.getOwner(), slotCount);

        String description = "brokerCount=%s, hasTakeover=%s, slotCount=%s, isPolling=%s, queues=%s, leases=%s"
                .formatted(brokerCount, hasTakeover, slotCount, isPolling, queues, leasedQueues);
        checkShare(queues.stream().filter(PriorityModelTest::isHighest).toList(), 7.0 / 8, description);
        checkShare(queues.stream().filter(queue -> !isHighest(queue)).toList(), 1.0 / 8, description);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void servesMiddlePriorityBesideLowerOne(long seed) {
        scenario = new Scenario(seed, new SimulatedCluster.Topology(2, 6, 1, BrokerOptions.getDefaults()));
        var random = new Random(new Random(seed).nextLong());
        for (int priority : List.of(HIGHEST_PRIORITY, 5, 0)) {
            // The empty queues vary the shard of the next backlog.
            for (int index = random.nextInt(6); index > 0; index--)
                scenario.createQueueWithTasks("empty" + priority + "-" + index, 1, QueueSettings.newBuilder(), 0);
            createBacklog(new Queue("bank.queue" + priority, priority, 1));
        }
        scenario.scheduler.runFor(3 * SECOND);

        runWorker(scenario.getOwner(), 4);

        checkShare(queues.subList(1, 3), 1.0 / 8, "leases=" + leasedQueues);
    }

    /**
     * The turns go to owners, and there to partitions. So a queue gets at least a turn of an owner that it shares with all other partitions,
     * among as many owners as there are partitions, which is least if half of them have an owner of their own.
     */
    private void checkShare(List<Queue> members, double share, String description) {
        double expectedCount = share * leasedQueues.size();
        int leaseCount = members.stream()
                .mapToInt(queue -> leasedQueues.count(queue.name))
                .sum();
        assertTrue(Math.abs(leaseCount - expectedCount) <= LEASE_COUNT / 32.0, description);
        double half = (members.stream().mapToInt(Queue::partitionCount).sum() + 1) / 2.0;
        for (Queue queue : members) {
            double minCount = Math.floor(0.75 * expectedCount * queue.partitionCount / (half * half));
            assertTrue(leasedQueues.count(queue.name) >= minCount, queue.name + ": " + description);
        }
    }

    private static boolean isHighest(Queue queue) {
        return queue.priority == HIGHEST_PRIORITY;
    }

    /** No partition runs out of tasks, and each has enough to need admission. */
    private void createBacklog(Queue queue) {
        queues.add(queue);
        scenario.createQueueWithTasks(
                queue.name, queue.partitionCount, QueueSettings.newBuilder().setPriority(queue.priority), 0);
        Request.Builder batch = Request.newBuilder();
        for (int index = isHighest(queue) ? LEASE_COUNT + 100 : 100 * queue.partitionCount + 50; index > 0; index--) {
            batch.getEnqueueTasksBuilder()
                    .addTasks(Scenario.createEnqueue("account" + index, queue.name + index)
                            .getEnqueueTaskBuilder()
                            .setQueue(queue.name));
        }
        scenario.callSuccessfully(batch);
    }

    private void pollTasks(SimulatedBroker broker, int maxTasks, int waitMillis) {
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder()
                .addAllQueues(queues.stream().map(Queue::name).toList())
                .setMaxTasks(maxTasks)
                .setWaitMillis(waitMillis)
                .setLeaseMillis(3_600_000);
        while (leasedQueues.size() < LEASE_COUNT) {
            List<LeasedTask> tasks = scenario.call(broker, poll).getLeaseTasks().getTasksList();
            assertTrue(tasks.size() > 0, "a poll of backlogs was empty");
            tasks.forEach(task -> leasedQueues.add(task.getQueue()));
        }
    }

    private void runWorker(SimulatedBroker broker, int slotCount) {
        WorkerOptions options = WorkerOptions.getDefaults().withConcurrency(slotCount);
        scenario.startWorker("worker", broker, "bank.*", options, task -> {
            var result = new CompletableFuture<Void>();
            leasedQueues.add(task.queue());
            scenario.scheduler.schedule(scenario.scheduler.drawNanos(MILLI, 20 * MILLI), () -> result.complete(null));
            return result;
        });
        scenario.runUntil(() -> leasedQueues.size() >= LEASE_COUNT);
    }
}
