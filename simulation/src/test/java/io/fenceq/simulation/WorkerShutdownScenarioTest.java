package io.fenceq.simulation;

import static io.fenceq.simulation.Scenario.QUEUE;
import static io.fenceq.simulation.Scenario.createEnqueue;
import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.client.ClientAssembly;
import io.fenceq.client.WorkerOptions;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.simulation.cluster.SimulatedClient;
import io.fenceq.simulation.runtime.SimulatedStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerShutdownScenarioTest {
    private final Scenario scenario = new Scenario(1);

    @ParameterizedTest
    @ValueSource(longs = {20, 10_000})
    void releasesALeaseThatItsOwnerCommittedButNeverHandedOut(long takeoverDelayMillis) {
        SimulatedBroker owner = scenario.getOwner();
        String gatewayName = scenario.getOtherBroker().getNode().getName();
        var client = new SimulatedClient(scenario.cluster, "worker");
        var options = scenario.cluster.createClientOptions().withPreferredAddress(gatewayName + ":1");
        var session = ClientAssembly.createWorkerSession(
                client, options, List.of(QUEUE), WorkerOptions.getDefaults(), task -> new CompletableFuture<Void>());
        client.execute(session::start);
        scenario.scheduler.runFor(20 * MILLI);
        var unused = scenario.submit(owner, createEnqueue("account", "charge"));
        scenario.runUntil(() -> scenario.cluster.getState().countTasks() == 1
                && scenario.getRecord("charge").getState() == TaskState.LEASED);

        // The takeover, and with it the notice of the lease, comes after the worker has unsubscribed.
        scenario.cluster.getNetwork().block(gatewayName, SimulatedStore.NAME);
        owner.getNode().kill();
        scenario.scheduler.runFor(20 * MILLI);
        client.execute(session::shutdown);
        scenario.scheduler.runFor(takeoverDelayMillis * MILLI);
        scenario.cluster.getNetwork().unblock(gatewayName, SimulatedStore.NAME);
        scenario.runUntil(session.whenTerminated()::isDone);

        assertEquals(TaskRecord.Outcome.RELEASED, scenario.getRecord("charge").getOutcome());
    }
}
