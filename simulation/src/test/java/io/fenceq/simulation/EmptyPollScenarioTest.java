package io.fenceq.simulation;

import static io.fenceq.simulation.Scenario.QUEUE;
import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.protocol.Partitioning;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.store.ReadOperation;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A poll returns nothing only if no task was ready. */
class EmptyPollScenarioTest {
    private static final int SHARD_COUNT = 8;

    private final Scenario scenario = new Scenario(SHARD_COUNT);
    private final SimulatedBroker operator = scenario.getOwner();
    private final SimulatedBroker consumer = scenario.getOtherBroker();
    private int nextShard;

    @Test
    void findsTheTaskOfAQueueThatWasCreatedAgainAtAnotherOwner() {
        for (int round = 0; round < 4; round++) {
            deleteQueue();
            createQueueAt(round % 2 == 0 ? consumer : operator);
            scenario.enqueueTask("a", "task-" + round);
            Response response = scenario.call(consumer, Scenario.createPoll());
            assertEquals(1, response.getLeaseTasks().getTasksCount(), "round=" + round);
            scenario.call(
                    consumer, Scenario.createCompletion(response.getLeaseTasks().getTasks(0)));
            scenario.scheduler.runFor(11 * SECOND); // The pool closes, and the route stays cached.
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsTheTaskOfAPartitionThatASplitHasAdded(boolean hasPool) {
        deleteQueue();
        createQueueAt(consumer);
        cacheRouteAtAllGateways(consumer);
        if (!hasPool) scenario.scheduler.runFor(11 * SECOND);
        splitGroup();
        scenario.enqueueTask(findKeyOfOperator(), "task");

        Response response = scenario.call(consumer, Scenario.createPoll());

        assertEquals(1, response.getLeaseTasks().getTasksCount(), response::toString);
    }

    @Test
    void findsTheTaskOfANewPartitionBeforeItsAncestorHasTheNewDescriptor() {
        deleteQueue();
        createQueueAt(consumer);
        Request.Builder creation = Request.newBuilder();
        creation.getCreateQueueBuilder().setQueue("refunds").setOrderingGroup(QUEUE);
        scenario.callSuccessfully(creation);
        splitGroup();
        String key = findKeyOfOperator();
        // These make the new partition load its ancestor's filters, so it can accept a task alone.
        for (int index = 0; index < 40; index++) {
            Request.Builder enqueue = Scenario.createEnqueue(key, "refund-" + index);
            enqueue.getEnqueueTaskBuilder().setQueue("refunds").clearOrderingKey();
            scenario.callSuccessfully(enqueue);
            scenario.scheduler.runFor(300 * MILLI);
        }
        cacheRouteAtAllGateways(consumer);
        scenario.scheduler.runFor(SECOND);
        cacheRouteAtAllGateways(consumer);

        var network = scenario.cluster.getNetwork();
        network.block(operator.getNode().getName(), consumer.getNode().getName());
        Request.Builder read = Request.newBuilder();
        read.getGetQueueBuilder().setQueue(QUEUE).setOmitPartitions(true);
        var adoption = scenario.submit(operator, read);
        scenario.scheduler.runFor(50 * MILLI);
        scenario.enqueueTask(key, "task");
        assertFalse(adoption.isDone());
        var poll = scenario.submit(consumer, Scenario.createPoll());
        scenario.scheduler.runFor(50 * MILLI);
        network.unblock(operator.getNode().getName(), consumer.getNode().getName());
        assertEquals(1, scenario.await(poll).getLeaseTasks().getTasksCount());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void findsTheTaskWhoseHandOutToItWasLost(int waitMillis) {
        deleteQueue();
        createQueueAt(operator);
        cacheRouteAtAllGateways(consumer);
        scenario.enqueueTask("a", "task");
        Request.Builder request = Scenario.createPoll();
        request.getLeaseTasksBuilder().setWaitMillis(waitMillis);
        var poll = scenario.submit(consumer, request);
        scenario.runUntil(() -> scenario.getRecord("task").getAttempt() == 1);
        var network = scenario.cluster.getNetwork();
        for (int index = 0; index < 100; index++) network.resetRandomConnection();

        Response response = scenario.await(poll);

        assertEquals(1, response.getLeaseTasks().getTasksCount(), response::toString);
        assertEquals(2, response.getLeaseTasks().getTasks(0).getAttempt());
    }

    @Test
    void refusesAPollOfAQueueThatAnotherBrokerHasDeleted() {
        cacheRouteAtAllGateways(consumer);
        deleteQueue();
        assertEquals(
                ErrorCode.QUEUE_NOT_FOUND,
                scenario.call(consumer, Scenario.createPoll()).getProblem().getCode());
    }

    @Test
    void servesAWaitingPollThatHasMissedTheReportOfADeletion() {
        deleteQueue();
        createQueueAt(operator);
        Request.Builder request = Scenario.createPoll();
        request.getLeaseTasksBuilder().setWaitMillis(10_000);
        var poll = scenario.submit(consumer, request);
        scenario.scheduler.runFor(2 * SECOND);
        var network = scenario.cluster.getNetwork();
        network.block(operator.getNode().getName(), consumer.getNode().getName());
        deleteQueue();
        for (int index = 0; index < 100; index++) network.resetRandomConnection();
        network.unblock(operator.getNode().getName(), consumer.getNode().getName());
        createQueueAt(consumer);
        scenario.enqueueTask("a", "task");
        assertTrue(scenario.scheduler.runUntil(poll::isDone, 2 * SECOND));
        assertEquals(1, poll.join().getLeaseTasks().getTasksCount());
    }

    @Test
    void awaitsAShardThatIsChangingItsOwner() {
        deleteQueue();
        createQueueAt(consumer);
        cacheRouteAtAllGateways(operator);
        scenario.enqueueTask("a", "task");
        consumer.getNode().kill();
        assertEquals(
                1,
                scenario.call(operator, Scenario.createPoll()).getLeaseTasks().getTasksCount());
    }

    @Test
    void awaitsAShardThatLosesItsOwnerBetweenProbeAndPull() {
        deleteQueue();
        createQueueAt(consumer);
        scenario.enqueueTask("a", "task");
        var hasPull = new AtomicBoolean();
        scenario.cluster.getNetwork().setFrameObserver((from, to, frame) -> {
            if (frame instanceof GatewayFrame gatewayFrame && gatewayFrame.getPullsCount() > 0) hasPull.set(true);
        });
        var poll = scenario.submit(operator, Scenario.createPoll());
        scenario.runUntil(hasPull::get);
        consumer.getNode().kill();
        assertEquals(1, scenario.await(poll).getLeaseTasks().getTasksCount());
    }

    @Test
    void refusesAPollWhileItsShardIsNotOpen() {
        cacheRouteAtAllGateways(operator);
        scenario.holdReadResults(ReadOperation.class, Integer.MAX_VALUE);
        consumer.getNode().kill();
        assertEquals(
                ErrorCode.UNAVAILABLE,
                scenario.call(operator, Scenario.createPoll()).getProblem().getCode());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 8})
    void returnsTheTaskOrAProblemDuringAStoreOutage(int outageSeconds) {
        cacheRouteAtAllGateways(operator);
        scenario.enqueueTask("a", "task");
        scenario.store.setGroupAvailable(0, false);
        var poll = scenario.submit(operator, Scenario.createPoll());
        scenario.scheduler.runFor(outageSeconds * SECOND);
        scenario.store.setGroupAvailable(0, true);
        Response response = scenario.await(poll);
        if (outageSeconds < 5) assertEquals(1, response.getLeaseTasks().getTasksCount());
        else assertEquals(ErrorCode.UNAVAILABLE, response.getProblem().getCode());
    }

    @Test
    void awaitsTheNextOwnerAfterASlowPullHasFailed() {
        deleteQueue();
        createQueueAt(consumer);
        cacheRouteAtAllGateways(operator);
        scenario.enqueueTask("a", "task");
        scenario.holdWritesOf(consumer);
        var poll = scenario.submit(operator, Scenario.createPoll());
        scenario.scheduler.runFor(3 * SECOND / 2);
        consumer.getNode().kill();
        assertEquals(1, scenario.await(poll).getLeaseTasks().getTasksCount());
    }

    /** Each call goes to a gateway that the seed selects. */
    private void cacheRouteAtAllGateways(SimulatedBroker broker) {
        for (int index = 0; index < 20; index++)
            assertTrue(scenario.call(broker, Scenario.createPoll()).hasLeaseTasks());
    }

    /** Groups take consecutive shards, so other queues fill those before the next one of {@code owner}. */
    private void createQueueAt(SimulatedBroker owner) {
        while (!isOwner(owner, nextShard++)) {
            Request.Builder request = Request.newBuilder();
            request.getCreateQueueBuilder().setQueue("other-" + nextShard).setOrderingGroup("other-" + nextShard);
            assertTrue(scenario.call(operator, request).hasCreateQueue());
        }
        scenario.createQueue(operator, 1);
    }

    private void splitGroup() {
        Request.Builder split = Request.newBuilder();
        split.getUpdateGroupBuilder().setGroup(QUEUE).setPartitionCount(SHARD_COUNT);
        scenario.callSuccessfully(split);
    }

    /** Returns an ordering key of a partition that {@link #splitGroup} adds at {@link #operator}. */
    private String findKeyOfOperator() {
        int operatorPartition = IntStream.range(1, SHARD_COUNT)
                .filter(index -> isOwner(operator, nextShard - 1 + index))
                .findFirst()
                .orElseThrow();
        return IntStream.range(0, 1_000)
                .mapToObj(index -> "account" + index)
                .filter(key -> Partitioning.getPartition(key, SHARD_COUNT) == operatorPartition)
                .findFirst()
                .orElseThrow();
    }

    private boolean isOwner(SimulatedBroker broker, int shard) {
        return scenario.store
                .getState()
                .getLease(shard % SHARD_COUNT)
                .ownerName()
                .equals(broker.getNode().getName());
    }

    private void deleteQueue() {
        Request.Builder request = Request.newBuilder();
        request.getDeleteQueueBuilder().setQueue(QUEUE);
        assertTrue(scenario.call(operator, request).hasDeleteQueue());
    }
}
