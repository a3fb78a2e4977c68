package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.access.Principal;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.simulation.check.Violation;
import io.fenceq.simulation.cluster.SimulatedBroker;
import org.junit.jupiter.api.Test;

/** Plants a defect, a broker that cancels a lease unasked, and expects that no purge of its queue excuses it. */
class PurgeCheckerScenarioTest {
    private final Scenario scenario = new Scenario(1);

    @Test
    void detectsCancellationAfterThePurge() {
        leaseNewTask("earlier");
        String pageToken = "";
        do {
            pageToken = purgePage(pageToken);
        } while (!pageToken.isEmpty());
        assertEquals(TaskState.CANCELLED, scenario.getRecord("earlier").getState());

        assertCancellationOfNewLeaseIsViolation();
    }

    @Test
    void detectsCancellationOfALaterTaskDuringThePurge() {
        for (int index = 0; index < 3; index++) leaseNewTask("earlier" + index);
        assertTrue(purgePage("").length() > 0);

        assertCancellationOfNewLeaseIsViolation();
    }

    private void leaseNewTask(String taskKey) {
        scenario.enqueueTask(taskKey, taskKey);
        assertEquals(taskKey, scenario.leaseTask().getTaskKey());
    }

    /** Returns the next page token. */
    private String purgePage(String pageToken) {
        Request.Builder purge = Request.newBuilder();
        purge.getRepairTasksBuilder()
                .setQueue(Scenario.QUEUE)
                .setRequestId("purge")
                .setAllStates(true)
                .setAction(RepairAction.CANCEL)
                .setSuccessors(SuccessorAction.RELEASE_SUCCESSORS)
                .setPageSize(1)
                .setPageToken(pageToken);
        return scenario.call(scenario.getOwner(), purge).getRepairTasks().getNextPageToken();
    }

    private void assertCancellationOfNewLeaseIsViolation() {
        leaseNewTask("later");
        Request.Builder cancellation = Request.newBuilder();
        cancellation
                .getRepairTaskBuilder()
                .setQueue(Scenario.QUEUE)
                .setTaskKey("later")
                .setAction(RepairAction.CANCEL)
                .setSuccessors(SuccessorAction.RELEASE_SUCCESSORS)
                .setAllowLeased(true);
        SimulatedBroker owner = scenario.getOwner();
        // The checkers do not observe a request that is passed to a gateway directly.
        owner.getNode()
                .run(() -> owner.drawGateway().submit(Principal.ANONYMOUS, cancellation.build(), response -> {}));

        Violation violation = assertThrows(Violation.class, () -> scenario.scheduler.runFor(SECOND));
        assertTrue(violation.getMessage().contains("ended before its deadline"), violation::toString);
    }
}
