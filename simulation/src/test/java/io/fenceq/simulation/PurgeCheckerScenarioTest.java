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

/** Plants defects, a broker that cancels a lease or ends a window unasked, and expects that no purge of the queue excuses them. */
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

    @Test
    void detectsTheEndOfAWindowThatNoPurgeSelected() {
        assertEquals("", purgePage(""));
        assertTrue(scenario.call(scenario.getOwner(), createDeduplicatedEnqueue("first"))
                .hasEnqueueTask());
        Request.Builder purge = createPurge("");
        purge.getRepairTasksBuilder().setRequestId("unobserved").clearPageSize();
        submitUnobserved(purge);
        scenario.runUntil(() -> scenario.getRecord("first").getState() == TaskState.CANCELLED);

        Violation violation = assertThrows(
                Violation.class, () -> scenario.call(scenario.getOwner(), createDeduplicatedEnqueue("second")));
        assertTrue(violation.getMessage().contains("within the deduplication window"), violation::toString);
    }

    private static Request.Builder createDeduplicatedEnqueue(String taskKey) {
        Request.Builder enqueue = Scenario.createEnqueue("account", taskKey);
        enqueue.getEnqueueTaskBuilder().getDeduplicationBuilder().setId("id").setWindowMillis(300_000);
        return enqueue;
    }

    /** The checkers do not observe a request that is passed to a gateway directly. */
    private void submitUnobserved(Request.Builder request) {
        SimulatedBroker owner = scenario.getOwner();
        owner.getNode().run(() -> owner.drawGateway().submit(Principal.ANONYMOUS, request.build(), response -> {}));
    }

    private void leaseNewTask(String taskKey) {
        scenario.enqueueTask(taskKey, taskKey);
        assertEquals(taskKey, scenario.leaseTask().getTaskKey());
    }

    /** Returns the next page token. */
    private String purgePage(String pageToken) {
        return scenario.call(scenario.getOwner(), createPurge(pageToken))
                .getRepairTasks()
                .getNextPageToken();
    }

    private static Request.Builder createPurge(String pageToken) {
        Request.Builder purge = Request.newBuilder();
        purge.getRepairTasksBuilder()
                .setQueue(Scenario.QUEUE)
                .setRequestId("purge")
                .setAllStates(true)
                .setAction(RepairAction.CANCEL)
                .setSuccessors(SuccessorAction.RELEASE_SUCCESSORS)
                .setPageSize(1)
                .setPageToken(pageToken);
        return purge;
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
        submitUnobserved(cancellation);

        Violation violation = assertThrows(Violation.class, () -> scenario.scheduler.runFor(SECOND));
        assertTrue(violation.getMessage().contains("ended before its deadline"), violation::toString);
    }
}
