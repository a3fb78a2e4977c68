package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.core.membership.BrokerLocation;
import io.fenceq.protocol.v1.Request;
import io.fenceq.simulation.cluster.SimulatedBroker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Placement under load. Shard i holds the only partition of queue "load-i". */
class PlacementScenarioTest {
    private static final int SHARD_COUNT = 96;
    private static final int TICK_MILLIS = 10;

    private final Scenario scenario = new Scenario(3, SHARD_COUNT);

    PlacementScenarioTest() {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            Request.Builder request = Request.newBuilder();
            request.getCreateQueueBuilder()
                    .setQueue("load-" + shard)
                    .setOrderingGroup("load-" + shard)
                    .setPartitionCount(1);
            assertTrue(scenario.call(scenario.getOwner(), request).hasCreateQueue());
        }
    }

    @Test
    void spreadsTheHotShardsOfOneBrokerAndThenMovesNone() {
        List<Integer> hotShards = listShards("broker-0").subList(0, 6);

        applyLoad(hotShards, 12_000);
        Multiset<String> owners = HashMultiset.create();
        hotShards.forEach(shard -> owners.add(getOwnerName(shard)));
        assertEquals(
                List.of(2, 2, 2),
                owners.entrySet().stream().map(Multiset.Entry::getCount).toList());

        List<Long> tenures = listTenureEpochs();
        applyLoad(hotShards, 8_000);
        assertEquals(tenures, listTenureEpochs());
    }

    /** The brokers have equal loads, but each has its hot shards on one of its two threads. */
    @Test
    void spreadsTheHotShardsOfOneThread() {
        for (String name : List.of("broker-0", "broker-1", "broker-2")) {
            while (scenario.cluster.getBroker(name).getCore().getOwners().size() != 2) {
                scenario.cluster.getBroker(name).getNode().kill();
                scenario.cluster.startBroker(name);
            }
        }
        applyLoad(List.of(), 10_000);
        List<Integer> hotShards = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            int threadIndex = index == 0 ? 0 : 1;
            listShards("broker-" + index).stream()
                    .filter(shard -> shard % 2 == threadIndex)
                    .limit(6)
                    .forEach(hotShards::add);
        }

        applyLoad(hotShards, 25_000);

        Multiset<String> threads = HashMultiset.create();
        hotShards.forEach(shard -> threads.add(getOwnerName(shard) + "/" + shard % 2));
        assertEquals(
                List.of(2, 2, 2, 4, 4, 4),
                threads.entrySet().stream()
                        .map(Multiset.Entry::getCount)
                        .sorted()
                        .toList());
    }

    @Test
    void spreadsHotShardsInProportionToCapacity() {
        scenario.cluster.getBroker("broker-2").getNode().kill();
        scenario.cluster.startBroker("broker-2", new BrokerLocation("", 0, 1, /* coreCount= */ 2));
        applyLoad(List.of(), 10_000);
        List<Integer> hotShards = listShards("broker-0").subList(0, 8);

        applyLoad(hotShards, 25_000);

        Multiset<String> owners = HashMultiset.create();
        hotShards.forEach(shard -> owners.add(getOwnerName(shard)));
        assertEquals(
                List.of(2, 2, 4),
                List.of(owners.count("broker-0"), owners.count("broker-1"), owners.count("broker-2")));
    }

    @Test
    void leavesAShardInPlaceThatWouldOverloadAnyBroker() {
        List<Long> tenures = listTenureEpochs();
        int shard = listShards("broker-0").get(0);
        applyLoad(List.of(shard, shard, shard, shard, shard, shard), 8_000);
        assertEquals(tenures, listTenureEpochs());
    }

    @Test
    void movesShardsInStepsAtAStopAndAJoinUnderLoad() {
        List<Integer> shards = listShards("broker-0");
        // The shard that moves last, and one that stays.
        List<Integer> hotShards = List.of(
                Collections.max(shards, Comparator.comparing(shard -> shard % 16)),
                listShards("broker-1").get(0));
        applyLoad(hotShards, 2_500);

        SimulatedBroker stopping = scenario.cluster.getBroker("broker-0");
        stopping.stopGracefully();
        assertTrue(findLargestStep(hotShards, 0) <= SHARD_COUNT / 16);
        scenario.runUntil(() -> !stopping.getNode().isAlive());

        scenario.cluster.startBroker("broker-0");
        assertTrue(findLargestStep(hotShards, shards.size()) <= SHARD_COUNT / 16);
        assertEquals(shards, listShards("broker-0"));
    }

    @Test
    void returnsShardsInStepsAfterARemovalFromTheViewUnderLoad() {
        List<Integer> shards = listShards("broker-0");
        List<Integer> hotShards =
                List.of(listShards("broker-1").get(0), listShards("broker-2").get(0));
        applyLoad(hotShards, 2_500);

        scenario.store.setMemberEvicted("broker-0", true);
        applyLoad(hotShards, 500);
        assertEquals(List.of(), listShards("broker-0"));

        scenario.store.setMemberEvicted("broker-0", false);
        assertTrue(findLargestStep(hotShards, shards.size()) <= SHARD_COUNT / 16);
        assertEquals(shards, listShards("broker-0"));
    }

    @Test
    void movesTheShardsOfABrokerThatGatewaysCannotReachAndReturnsThem() {
        List<Integer> shards = listShards("broker-0");
        for (String gateway : List.of("broker-1", "broker-2"))
            scenario.cluster.getNetwork().block(gateway, "broker-0");

        Request.Builder enqueue = Scenario.createEnqueue("key", "task");
        enqueue.getEnqueueTaskBuilder().setQueue("load-" + shards.get(0));
        var response = scenario.call(scenario.cluster.getBroker("broker-1"), enqueue);
        assertTrue(response.hasEnqueueTask(), response::toString);
        scenario.runUntil(() -> listShards("broker-0").isEmpty());
        assertFalse(scenario.cluster.getBroker("broker-0").getCore().isReady());

        for (String gateway : List.of("broker-1", "broker-2"))
            scenario.cluster.getNetwork().unblock(gateway, "broker-0");
        scenario.runUntil(() -> listShards("broker-0").equals(shards));
    }

    @Test
    void movesTheWorkersOfABrokerThatReachesNoOwner() {
        List<String> handledTaskKeys = new ArrayList<>();
        SimulatedBroker cutOff = scenario.cluster.getBroker("broker-0");
        scenario.startWorker(
                "worker", cutOff, task -> CompletableFuture.completedFuture(handledTaskKeys.add(task.taskKey())));
        for (String owner : List.of("broker-1", "broker-2"))
            scenario.cluster.getNetwork().block("broker-0", owner);
        scenario.runUntil(() -> listShards("broker-0").isEmpty());

        assertTrue(scenario.call(scenario.cluster.getBroker("broker-1"), Scenario.createEnqueue("key", "task"))
                .hasEnqueueTask());
        scenario.runUntil(scenario.cluster.getState()::isDrained);
        assertEquals(List.of("task"), handledTaskKeys);
    }

    /** Returns the most shards that broker-0 gains or loses in one tick, until it has {@code finalCount}. */
    private int findLargestStep(List<Integer> hotShards, int finalCount) {
        List<Integer> steps = new ArrayList<>();
        for (int count = listShards("broker-0").size(); count != finalCount; ) {
            assertTrue(steps.size() < 1_000, "timeout");
            applyLoad(hotShards, TICK_MILLIS);
            int newCount = listShards("broker-0").size();
            steps.add(Math.abs(newCount - count));
            count = newCount;
        }
        return steps.stream().max(Integer::compare).orElseThrow();
    }

    /** Sends 100 requests/s per element of {@code shards}. */
    private void applyLoad(List<Integer> shards, int millis) {
        for (int tick = 0; tick < millis / TICK_MILLIS; tick++) {
            for (int shard : shards) {
                Request.Builder request = Request.newBuilder();
                request.getGetTaskBuilder().setQueue("load-" + shard).setTaskKey("absent");
                var unused = scenario.submit(scenario.cluster.getBroker("broker-2"), request);
            }
            scenario.scheduler.runFor(TICK_MILLIS * MILLI);
        }
    }

    private String getOwnerName(int shard) {
        return scenario.store.getState().getLease(shard).ownerName();
    }

    private List<Integer> listShards(String brokerName) {
        return IntStream.range(0, SHARD_COUNT)
                .filter(shard -> getOwnerName(shard).equals(brokerName))
                .boxed()
                .toList();
    }

    private List<Long> listTenureEpochs() {
        return IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> scenario.store.getState().getLease(shard).tenureEpoch())
                .toList();
    }
}
