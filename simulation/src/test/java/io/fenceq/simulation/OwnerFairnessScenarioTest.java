package io.fenceq.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.protocol.v1.GetQueueRequest;
import io.fenceq.protocol.v1.Partition;
import io.fenceq.protocol.v1.Request;
import io.fenceq.simulation.cluster.SimulatedBroker;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Backlogs at several owners, which one worker serves. */
class OwnerFairnessScenarioTest {
    private static final int BROKER_COUNT = 3;
    private static final int BACKLOG_TASK_COUNT = 600;
    private static final int MEASURED_TASK_COUNT = 150;

    @Test
    void dividesAWorkerEquallyAmongThePartitionsOfAllOwners() {
        var scenario = new Scenario(BROKER_COUNT, 8 * BROKER_COUNT);
        for (int index = 0; index < BACKLOG_TASK_COUNT; index++) scenario.enqueueTask("key" + index, "task" + index);

        Request.Builder query =
                Request.newBuilder().setGetQueue(GetQueueRequest.newBuilder().setQueue(Scenario.QUEUE));
        List<Partition> partitions =
                scenario.call(scenario.getOwner(), query).getGetQueue().getPartitionsList();
        Multiset<String> ownerNames = HashMultiset.create();
        scenario.startWorker("worker", scenario.getOwner(), task -> {
            ownerNames.add(partitions.get(task.partition()).getOwner());
            return CompletableFuture.completedFuture(null);
        });
        scenario.runUntil(() -> ownerNames.size() >= MEASURED_TASK_COUNT);

        for (SimulatedBroker broker : scenario.cluster.getBrokers()) {
            double share = (double) ownerNames.count(broker.getNode().getName()) / ownerNames.size();
            long partitionCount = partitions.stream()
                    .filter(partition ->
                            partition.getOwner().equals(broker.getNode().getName()))
                    .count();
            assertEquals((double) partitionCount / partitions.size(), share, 0.05, ownerNames::toString);
        }
    }
}
