package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.client.Task;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.simulation.runtime.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;

/** Races between SDK workers and the brokers. */
class WorkerScenarioTest {
    private final List<Task> handledTasks = new ArrayList<>();

    @Test
    void recoversHandOutLostInOwnersCrashWithoutNewAttempt() {
        var scenario = new Scenario(1);
        SimulatedBroker owner = scenario.getOwner();
        scenario.startWorker("worker", scenario.getOtherBroker(), this::completeAtOnce);
        var unused = scenario.submit(owner, Scenario.createEnqueue("account", "charge"));
        scenario.runUntil(() -> scenario.cluster.getState().countTasks() == 1
                && scenario.getRecord("charge").getAttempt() == 1);
        scenario.crashOwner();
        scenario.runUntil(scenario.cluster.getState()::isDrained);

        assertEquals(List.of(1), getHandledAttempts());
    }

    @Test
    void completesAcrossTakeoverWithoutRepeatingTheHandler() {
        var scenario = new Scenario(1);
        var result = new CompletableFuture<Void>();
        scenario.startWorker("worker", scenario.getOwner(), task -> {
            handledTasks.add(task);
            return result;
        });
        scenario.enqueueTask("account", "charge");
        scenario.runUntil(() -> !handledTasks.isEmpty());
        scenario.crashOwner();
        scenario.scheduler.runFor(100 * MILLI);
        result.complete(null);
        scenario.runUntil(scenario.cluster.getState()::isDrained);

        assertEquals(List.of(1), getHandledAttempts());
    }

    @Test
    void doesNotRunHandOutThatArrivesAfterItsLease() {
        var scenario = new Scenario(1);
        Node worker = scenario.startWorker("worker", scenario.getOwner(), this::completeAtOnce);
        worker.pause();
        scenario.enqueueTask("account", "charge");
        scenario.runUntil(() -> scenario.getRecord("charge").getFailureCount() == 1);
        assertEquals(List.of("charge"), scenario.drainTaskKeys());
        worker.resume();
        scenario.enqueueTask("account", "refund");
        scenario.runUntil(scenario.cluster.getState()::isDrained);

        assertEquals(List.of("refund"), handledTasks.stream().map(Task::taskKey).toList());
    }

    /** The gateway must not recall the credit from one owner because the other also has tasks. */
    @Test
    void drainsTwoOwnersWithOneCredit() {
        var scenario = new Scenario(2);
        for (int index = 0; index < 20; index++) scenario.enqueueTask("key" + index, "task" + index);
        scenario.startWorker("worker", scenario.getOwner(), this::completeAtOnce);
        scenario.runUntil(scenario.cluster.getState()::isDrained);

        assertEquals(20, handledTasks.size());
        assertEquals(2, handledTasks.stream().map(Task::partition).distinct().count());
    }

    private CompletionStage<?> completeAtOnce(Task task) {
        handledTasks.add(task);
        return CompletableFuture.completedFuture(null);
    }

    private List<Integer> getHandledAttempts() {
        return handledTasks.stream().map(Task::attempt).toList();
    }
}
