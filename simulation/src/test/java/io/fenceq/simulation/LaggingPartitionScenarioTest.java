package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.client.WorkerOptions;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import io.fenceq.simulation.cluster.SimulatedBroker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Backlogs get equal shares, also with unequal limits, workers or numbers of partitions per owner. */
class LaggingPartitionScenarioTest {
    private static final String LIMITED = "bank.limited";
    private static final String UNLIMITED = "bank.unlimited";
    private static final int LEASE_COUNT = 240;

    private final Scenario scenario = new Scenario(2, 6, 1, BrokerOptions.getDefaults());
    private final Multiset<String> leasedQueues = HashMultiset.create();
    private final Multiset<Integer> leasedPartitions = HashMultiset.create();

    @Test
    void servesQueueWithFewerPermitsThanPartitionsBesideABusyWorker() {
        scenario.createQueueWithTasks(LIMITED, 6, QueueSettings.newBuilder().setMaxLeased(2), 150);
        scenario.createQueueWithTasks(UNLIMITED, 6, QueueSettings.newBuilder(), 300);
        startWorker("worker", scenario.getOwner(), 1, 30);

        scenario.runUntil(() -> leasedQueues.size() >= LEASE_COUNT);

        assertFairShare(leasedQueues, LIMITED, 2);
    }

    @Test
    void servesOwnerWhoseBrokerHasOnlyASlowWorker() {
        scenario.createQueueWithTasks(UNLIMITED, 6, QueueSettings.newBuilder(), 600);
        startWorker("slow", scenario.getOtherBroker(), 1, 1_000);
        startWorker("fast", scenario.getOwner(), 4, 30);

        scenario.runUntil(() -> leasedQueues.size() >= LEASE_COUNT);

        int partition = IntStream.range(0, 6)
                .boxed()
                .min(Comparator.comparing(leasedPartitions::count))
                .orElseThrow();
        assertFairShare(leasedPartitions, partition, 6);
    }

    @Test
    void servesManyPartitionsOfOneOwnerBesideAnOwnerWithOne() {
        List<String> crowdedQueues = new ArrayList<>();
        boolean hasSingleQueue = false;
        for (int index = 0; crowdedQueues.size() < 15 || !hasSingleQueue; index++) {
            String queue = "bank.queue" + index;
            scenario.createQueueWithTasks(queue, 0);
            Request.Builder query = Request.newBuilder();
            query.getGetQueueBuilder().setQueue(queue);
            String owner = scenario.callSuccessfully(query)
                    .getGetQueue()
                    .getPartitions(0)
                    .getOwner();
            if (!owner.equals(scenario.getLease().ownerName())) {
                crowdedQueues.add(queue);
                scenario.enqueueToQueue(queue, 20);
            } else if (!hasSingleQueue) {
                hasSingleQueue = true;
                scenario.enqueueToQueue(queue, LEASE_COUNT);
            }
        }
        startWorker("worker", scenario.getOwner(), 1, 30);

        scenario.runUntil(() -> leasedQueues.size() >= LEASE_COUNT);

        assertFairShare(
                leasedQueues,
                Collections.min(crowdedQueues, Comparator.comparing(leasedQueues::count)),
                crowdedQueues.size() + 1);
    }

    /** {@code member} should get at least two thirds of an equal share. */
    private static <T> void assertFairShare(Multiset<T> leases, T member, int memberCount) {
        assertTrue(
                3 * memberCount * leases.count(member) >= 2 * leases.size(),
                member + " is behind its turns: " + leases);
    }

    private void startWorker(String name, SimulatedBroker broker, int slotCount, long handlerMillis) {
        scenario.startWorker(name, broker, "bank.*", WorkerOptions.getDefaults().withConcurrency(slotCount), task -> {
            var result = new CompletableFuture<Void>();
            leasedQueues.add(task.queue());
            leasedPartitions.add(task.partition());
            scenario.scheduler.schedule(handlerMillis * MILLI, () -> result.complete(null));
            return result;
        });
    }
}
