package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.simulation.runtime.Network;
import io.fenceq.simulation.runtime.SimulatedStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers do not reach each other, as after a firewall rule for the peer port. All of them reach the store. */
class PeerPartitionScenarioTest {
    private static final int TASK_COUNT = 50;

    /** With 40 brokers, each has more unreachable peers than its report can list. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5, 40})
    void servesAllShardsFromOneBrokerUntilTheLinksRecover(int brokerCount) {
        var scenario = new Scenario(brokerCount, 4 * brokerCount);
        forEachLink(scenario, scenario.cluster.getNetwork()::block);
        for (SimulatedBroker broker : scenario.cluster.getBrokers()) {
            var poll = Scenario.createPoll();
            poll.getLeaseTasksBuilder().setQueues(0, Scenario.QUEUE + "*");
            var unused = scenario.submit(broker, poll);
        }
        scenario.scheduler.runFor(6 * SECOND);

        assertEquals(
                4 * brokerCount,
                scenario.getOwner().getCore().getStatus().ownedShardCount(),
                "shards of the remaining owner");
        assertTrue(scenario.getOwner().getCore().isReady());
        for (int index = 0; index < TASK_COUNT; index++) scenario.enqueueTask("key" + index, "task" + index);
        assertEquals(TASK_COUNT, scenario.drainTaskKeys().size());

        forEachLink(scenario, scenario.cluster.getNetwork()::unblock);
        scenario.runUntil(scenario.cluster::isSettled);
    }

    /** As when a name server gives some brokers the previous address of a restarted one. No worker is connected. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void newBrokerIsNotReadyAndTakesNoShardUntilEveryOtherReachesIt(int blockedCount) {
        var scenario = new Scenario(2, 64);
        List<SimulatedBroker> oldBrokers = scenario.cluster.getBrokers();
        List<String> blockedNames = oldBrokers.stream()
                .limit(blockedCount)
                .map(broker -> broker.getNode().getName())
                .toList();
        blockedNames.forEach(name -> scenario.cluster.getNetwork().block(name, "new"));
        scenario.cluster.startBroker("new");
        var core = scenario.cluster.getBroker("new").getCore();

        assertFalse(scenario.scheduler.runUntil(
                () -> core.isReady()
                        || core.getStatus().assignedShardCount() > 0
                        || !oldBrokers.stream()
                                .allMatch(broker -> broker.getCore().isReady()),
                30 * SECOND));

        blockedNames.forEach(name -> scenario.cluster.getNetwork().unblock(name, "new"));
        scenario.runUntil(() -> core.isReady() && core.getStatus().ownedShardCount() > 0);
    }

    /** The only serving broker must not keep two others, which reach each other, from replacing it. */
    @Test
    void newBrokersReplaceOneThatReachesNoOther() {
        var scenario = new Scenario(1, 64);
        for (String name : List.of("new-0", "new-1")) {
            scenario.cluster.getNetwork().block("broker-0", name);
            scenario.cluster.startBroker(name);
        }

        scenario.runUntil(() -> scenario.cluster.getBroker("new-0").getCore().isReady()
                && scenario.cluster.getBroker("new-1").getCore().isReady());
        assertFalse(scenario.cluster.getBroker("broker-0").getCore().isReady());
    }

    /** A machine's connections return at different times, because each has its own backoff. */
    @ParameterizedTest
    @CsvSource({"broker-0, broker-1", "broker-1, broker-0", "broker-2, broker-0"})
    void brokerThatWasCutOffExcludesNoOtherAtItsReturn(String cutName, String lastReachedName) {
        var scenario = new Scenario(3, 64);
        Network network = scenario.cluster.getNetwork();
        SimulatedBroker cutBroker = scenario.cluster.getBroker(cutName);
        scenario.startWorker("worker", cutBroker, task -> CompletableFuture.completedFuture(null));
        scenario.scheduler.runFor(SECOND);
        List<String> otherNames = Stream.of(SimulatedStore.NAME, "broker-0", "broker-1", "broker-2")
                .filter(name -> !name.equals(cutName))
                .toList();
        for (String name : otherNames) {
            network.block(cutName, name);
            network.block(name, cutName);
        }
        scenario.scheduler.runFor(20 * SECOND);

        for (String name : otherNames) {
            network.unblock(name, cutName);
            if (!name.equals(lastReachedName)) network.unblock(cutName, name);
        }
        scenario.scheduler.schedule(SECOND, () -> network.unblock(cutName, lastReachedName));

        var core = scenario.cluster.getBroker(lastReachedName).getCore();
        assertFalse(scenario.scheduler.runUntil(() -> core.getStatus().assignedShardCount() == 0, 10 * SECOND));
        assertTrue(cutBroker.getCore().isReady());
    }

    private static void forEachLink(Scenario scenario, BiConsumer<String, String> action) {
        for (SimulatedBroker source : scenario.cluster.getBrokers()) {
            for (SimulatedBroker target : scenario.cluster.getBrokers()) {
                if (source != target)
                    action.accept(source.getNode().getName(), target.getNode().getName());
            }
        }
    }
}
