package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.client.ClientAssembly;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.WorkerOptions;
import io.fenceq.client.producer.Producer;
import io.fenceq.protocol.v1.BrokerInfo;
import io.fenceq.protocol.v1.Cluster;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.GetClusterRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.simulation.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shards and streams leave a broker that reports itself slow, and return to it. */
class SlowBrokerScenarioTest {
    private static final int SHARD_COUNT = 48;
    private static final long DELAY_NANOS = 50 * MILLI;

    private final List<String> handledTaskKeys = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"true, 64", "true, 4", "false, 4"})
    void movesShardsAndStreamsAwayWithoutEndingALease(boolean usesDirectRouting, int slotCount) {
        var scenario = new Scenario(3, SHARD_COUNT, 3);
        SimulatedBroker broker = scenario.cluster.getBroker("broker-1");
        var client = new SimulatedClient(scenario.cluster, "application");
        ClientOptions options = scenario.cluster
                .createClientOptions()
                .withPreferredAddress("broker-1:1")
                .withDirectRouting(usesDirectRouting);
        var producer = ClientAssembly.createProducer(client, options);
        var firstOutcome = new CompletableFuture<Void>();
        var worker = ClientAssembly.createWorkerSession(
                client,
                options,
                List.of(Scenario.QUEUE),
                WorkerOptions.getDefaults().withConcurrency(slotCount),
                task -> {
                    handledTaskKeys.add(task.taskKey());
                    return handledTaskKeys.size() == 1 ? firstOutcome : CompletableFuture.completedFuture(null);
                });
        client.execute(worker::start);
        scenario.cluster.getNetwork().setSendDelayNanos("broker-1", DELAY_NANOS);
        assertTrue(measureLongestDispatchNanos(scenario, client, producer) > DELAY_NANOS);
        List<Integer> shardCounts = listShardCounts(scenario);

        broker.reportSlowness("network_delay");
        scenario.scheduler.runFor(3 * SECOND);

        assertEquals(0, listShardCounts(scenario).get(1));
        long longestNanos = measureLongestDispatchNanos(scenario, client, producer);
        assertTrue(longestNanos < DELAY_NANOS, "longestNanos=" + longestNanos);
        Cluster cluster = describeCluster(scenario);
        assertEquals(List.of("broker broker-1 is slow (network_delay)"), cluster.getFaultsList());
        assertEquals(BrokerInfo.Status.SLOW, cluster.getBrokers(1).getStatus());

        scenario.cluster.getNetwork().setSendDelayNanos("broker-1", 0);
        broker.reportSlowness("");
        scenario.runUntil(() -> listShardCounts(scenario).equals(shardCounts) && scenario.cluster.isSettled());
        client.execute(() -> firstOutcome.complete(null));
        scenario.runUntil(scenario.cluster.getState()::isDrained);
        assertEquals(1, scenario.getRecord("task-0").getAttempt());
        assertEquals(Cluster.Health.HEALTHY, describeCluster(scenario).getHealth());
    }

    @Test
    void drainsBrokerTogetherWithItsHostsStoreNode() {
        var scenario = new Scenario(3, SHARD_COUNT, 3);

        scenario.store.setLocalSlowReason("broker-2", "slow_disk");
        scenario.runUntil(() -> listShardCounts(scenario).get(2) == 0 && scenario.cluster.isSettled());
        assertEquals("slow_disk", describeCluster(scenario).getBrokers(2).getSlowReason());

        scenario.store.setLocalSlowReason("broker-2", "");
        scenario.runUntil(() -> listShardCounts(scenario).equals(List.of(16, 16, 16)));
    }

    @Test
    void drainsAtMostAThirdOfTheBrokersInTheOrderOfTheirReports() {
        var scenario = new Scenario(6, SHARD_COUNT);
        List<SimulatedBroker> brokers = scenario.cluster.getBrokers();

        for (int index : List.of(4, 2, 5, 0, 1, 3)) {
            brokers.get(index).reportSlowness("cpu_starvation");
            scenario.scheduler.runFor(SECOND);
        }
        assertEquals(List.of("broker-2", "broker-4"), listBrokersWithoutShards(scenario));

        brokers.get(4).reportSlowness("");
        scenario.runUntil(() -> listBrokersWithoutShards(scenario).equals(List.of("broker-2", "broker-5")));
    }

    @Test
    void returnsShardsToSlowBrokerIfNoOtherRemains() {
        var scenario = new Scenario(2, SHARD_COUNT);
        scenario.cluster.getBroker("broker-0").reportSlowness("cpu_starvation");
        scenario.runUntil(() -> listShardCounts(scenario).equals(List.of(0, SHARD_COUNT)));

        scenario.cluster.getBroker("broker-1").getNode().kill();

        scenario.runUntil(() -> listShardCounts(scenario).get(0) == SHARD_COUNT);
    }

    private long measureLongestDispatchNanos(Scenario scenario, SimulatedClient client, Producer producer) {
        long longestNanos = 0;
        for (int count = 0; count < 30; count++) {
            String key = "task-" + handledTaskKeys.size();
            long startNanos = scenario.scheduler.getTimeNanos();
            var result = new CompletableFuture<EnqueueTaskResponse>();
            client.execute(
                    () -> producer.enqueueTask(Scenario.createEnqueue(key, key).getEnqueueTask(), result));
            scenario.runUntil(() -> result.isDone() && handledTaskKeys.contains(key));
            longestNanos = Math.max(longestNanos, scenario.scheduler.getTimeNanos() - startNanos);
        }
        return longestNanos;
    }

    private static Cluster describeCluster(Scenario scenario) {
        return scenario.call(
                        scenario.getOwner(), Request.newBuilder().setGetCluster(GetClusterRequest.getDefaultInstance()))
                .getGetCluster();
    }

    private static List<Integer> listShardCounts(Scenario scenario) {
        return scenario.cluster.getBrokers().stream()
                .map(broker -> broker.getCore().getStatus().ownedShardCount())
                .toList();
    }

    private static List<String> listBrokersWithoutShards(Scenario scenario) {
        return scenario.cluster.getBrokers().stream()
                .filter(broker -> broker.getCore().getStatus().ownedShardCount() == 0)
                .map(broker -> broker.getNode().getName())
                .toList();
    }
}
