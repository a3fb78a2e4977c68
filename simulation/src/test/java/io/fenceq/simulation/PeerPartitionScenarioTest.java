package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.simulation.cluster.SimulatedBroker;
import java.util.function.BiConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No broker reaches another, as after a firewall rule for the peer port. All of them reach the store. */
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

    private static void forEachLink(Scenario scenario, BiConsumer<String, String> action) {
        for (SimulatedBroker source : scenario.cluster.getBrokers()) {
            for (SimulatedBroker target : scenario.cluster.getBrokers()) {
                if (source != target)
                    action.accept(source.getNode().getName(), target.getNode().getName());
            }
        }
    }
}
