package io.fenceq.simulation;

import static io.fenceq.simulation.Scenario.QUEUE;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.simulation.cluster.SimulatedBroker;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A copy of a retried change arrives after a later change. */
class DelayedChangeScenarioTest {
    private final Scenario scenario = new Scenario(2);

    @Test
    void ignoresTheCopyThatAGatewaySentBeforeItsRetry() {
        SimulatedBroker owner = scenario.getOwner();
        SimulatedBroker gateway = scenario.getOtherBroker();
        String ownerName = owner.getNode().getName();
        assertTrue(scenario.call(gateway, createQueuePause(false, "")).hasUpdateQueue());
        scenario.cluster.getNetwork().block(gateway.getNode().getName(), ownerName);
        var pause = scenario.submit(gateway, createQueuePause(true, ""));
        scenario.replaceOwnerSilently();
        assertTrue(scenario.await(pause).hasUpdateQueue());
        assertTrue(scenario.call(gateway, createQueuePause(false, "")).hasUpdateQueue());
        scenario.store.setMemberEvicted(ownerName, false);
        scenario.awaitTakeover(gateway);

        scenario.cluster.getNetwork().unblock(gateway.getNode().getName(), ownerName);
        scenario.scheduler.runFor(SECOND);
        assertFalse(scenario.cluster.getState().getQueues().get(0).getSettings().getPaused());
    }

    @Test
    void ignoresCopiesOfPausesAfterATakeover() {
        assertTrue(call(createQueuePause(true, "first")).hasUpdateQueue());
        assertTrue(call(createKeyPause(true, "second")).hasUpdateOrderingKey());
        assertTrue(call(createQueuePause(false, "third")).hasUpdateQueue());
        assertTrue(call(createKeyPause(false, "fourth")).hasUpdateOrderingKey());
        scenario.crashOwner();

        assertFalse(call(createQueuePause(true, "first"))
                .getUpdateQueue()
                .getSettings()
                .getPaused());
        assertTrue(call(createKeyPause(true, "second")).hasUpdateOrderingKey());
        scenario.enqueueTask("account", "charge");
        assertEquals(List.of("charge"), scenario.drainTaskKeys());
    }

    @Test
    void appliesNoCopyToARecreatedQueue() {
        assertTrue(call(createQueuePause(true, "first")).hasUpdateQueue());
        assertTrue(call(createKeyPause(true, "second")).hasUpdateOrderingKey());
        assertTrue(call(createDeletion("third")).hasDeleteQueue());
        scenario.createQueue(scenario.getOwner(), 1);

        for (Request.Builder copy : List.of(createQueuePause(true, "first"), createKeyPause(true, "second"))) {
            assertEquals(ErrorCode.QUEUE_NOT_FOUND, call(copy).getProblem().getCode());
        }
        assertTrue(call(createDeletion("third")).hasDeleteQueue());
        scenario.enqueueTask("account", "charge");
        assertEquals(List.of("charge"), scenario.drainTaskKeys());
    }

    @Test
    void refusesTheCopyOfARefusedDeletionAfterTheDrain() {
        scenario.enqueueTask("account", "charge");
        assertEquals(
                ErrorCode.QUEUE_CONFLICT,
                call(createDeletion("first")).getProblem().getCode());
        scenario.drainTaskKeys();

        assertEquals(
                ErrorCode.QUEUE_CONFLICT,
                call(createDeletion("first")).getProblem().getCode());
        assertTrue(call(createDeletion("second")).hasDeleteQueue());
    }

    @Test
    void doesNotRecreateADeletedQueue() {
        assertTrue(call(createDeletion("first")).hasDeleteQueue());
        Request.Builder creation = Request.newBuilder();
        creation.getCreateQueueBuilder().setQueue(QUEUE).setOrderingGroup(QUEUE).setRequestId("second");
        assertTrue(call(creation).hasCreateQueue());
        assertTrue(call(createDeletion("third")).hasDeleteQueue());

        assertEquals(ErrorCode.QUEUE_CONFLICT, call(creation).getProblem().getCode());
        assertEquals(List.of(), scenario.cluster.getState().getQueues());
    }

    private Response call(Request.Builder request) {
        return scenario.call(scenario.getOwner(), request);
    }

    private static Request.Builder createQueuePause(boolean isPaused, String requestId) {
        Request.Builder request = Request.newBuilder();
        request.getUpdateQueueBuilder()
                .setQueue(QUEUE)
                .setRequestId(requestId)
                .getSettingsBuilder()
                .setPaused(isPaused);
        return request;
    }

    private static Request.Builder createKeyPause(boolean isPaused, String requestId) {
        Request.Builder request = Request.newBuilder();
        request.getUpdateOrderingKeyBuilder()
                .setQueue(QUEUE)
                .setOrderingKey("account")
                .setPaused(isPaused)
                .setRequestId(requestId);
        return request;
    }

    private static Request.Builder createDeletion(String requestId) {
        Request.Builder request = Request.newBuilder();
        request.getDeleteQueueBuilder().setQueue(QUEUE).setRequestId(requestId);
        return request;
    }
}
