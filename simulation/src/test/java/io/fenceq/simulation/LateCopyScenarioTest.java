package io.fenceq.simulation;

import static io.fenceq.simulation.Scenario.QUEUE;
import static io.fenceq.simulation.Scenario.createEnqueue;
import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.simulation.runtime.Network;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The link between a gateway and an owner delays a request or its response. */
class LateCopyScenarioTest {
    /** One end of a broken link gives up its shards, so both ends send a copy. */
    @Test
    void enqueueThatArrivesAfterTheRetentionCreatesNoTask() {
        var scenario = new Scenario(3, 6);
        List<SimulatedBroker> brokers = scenario.cluster.getBrokers();
        Request.Builder change = Request.newBuilder();
        change.getDeleteQueueBuilder().setQueue(QUEUE);
        assertTrue(scenario.call(brokers.get(0), change).hasDeleteQueue());
        change.getCreateQueueBuilder()
                .setQueue(QUEUE)
                .setOrderingGroup(QUEUE)
                .setPartitionCount(6)
                .getSettingsBuilder()
                .setTaskKeyRetentionMillis(10_000);
        // Gives every gateway of each broker its links and the route.
        for (int count = 0; count < 60; count++)
            assertTrue(scenario.call(brokers.get(count % 3), change).hasCreateQueue());

        Network network = scenario.cluster.getNetwork();
        for (int index = 0; index < 2; index++)
            network.block(getName(brokers.get(index)), getName(brokers.get(1 - index)));
        for (int index = 0; index < 20; index++) {
            Request.Builder enqueue = createEnqueue("account-" + index, "payout-" + index);
            for (SimulatedBroker broker : brokers.subList(0, 2)) {
                var unused = scenario.submit(broker, enqueue);
            }
            assertTrue(scenario.call(brokers.get(2), enqueue).hasEnqueueTask());
            LeasedTask task = scenario.call(brokers.get(2), Scenario.createPoll())
                    .getLeaseTasks()
                    .getTasks(0);
            assertTrue(scenario.call(brokers.get(2), Scenario.createCompletion(task))
                    .hasCompleteTask());
        }
        scenario.scheduler.runFor(18 * SECOND);
        for (int index = 0; index < 2; index++)
            network.unblock(getName(brokers.get(index)), getName(brokers.get(1 - index)));
        scenario.scheduler.runFor(SECOND);

        assertTrue(scenario.cluster.getState().isDrained(), "a completed task was created again");
    }

    @ParameterizedTest
    @CsvSource({
        "true, 0, ERROR_CODE_UNSPECIFIED",
        "false, 0, ERROR_CODE_UNSPECIFIED",
        "true, 1, OUTCOME_UNKNOWN",
        "false, 20, OUTCOME_UNKNOWN"
    })
    void appliedOutcomeIsNotRejectedAfterTheNextLease(
            boolean isFailure, int laterOutcomeCount, ErrorCode expectedCode) {
        var scenario = new Scenario(1);
        SimulatedBroker owner = scenario.getOwner();
        SimulatedBroker gateway = scenario.getOtherBroker();
        scenario.enqueueTask("account", "payout");
        LeasedTask task = scenario.leaseTask();
        scenario.cluster.getNetwork().block(getName(owner), getName(gateway));
        var outcome = scenario.submit(gateway, createOutcome(isFailure, task));
        scenario.scheduler.runFor(100 * MILLI);
        for (int count = 0; count < laterOutcomeCount; count++)
            scenario.call(owner, createOutcome(isFailure, scenario.leaseTask()));
        assertEquals(2 + laterOutcomeCount, scenario.leaseTask().getAttempt());
        scenario.crashOwner();

        assertEquals(expectedCode, scenario.await(outcome).getProblem().getCode());
    }

    private static String getName(SimulatedBroker broker) {
        return broker.getNode().getName();
    }

    private static Request.Builder createOutcome(boolean isFailure, LeasedTask task) {
        Request.Builder request = Request.newBuilder();
        if (isFailure)
            request.getFailTaskBuilder().setReceipt(task.getReceipt()).setRetryDelayMillis(0);
        else request.getReleaseTaskBuilder().setReceipt(task.getReceipt());
        return request;
    }
}
