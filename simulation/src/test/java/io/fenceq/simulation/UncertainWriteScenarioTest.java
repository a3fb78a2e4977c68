package io.fenceq.simulation;

import static io.fenceq.simulation.Scenario.createEnqueue;
import static io.fenceq.simulation.Scenario.createPoll;
import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetQueueRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.simulation.runtime.SimulatedStore;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.WriteOperation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Races between a write whose outcome is unknown, and what its owner or the next one does meanwhile. */
class UncertainWriteScenarioTest {
    private final Scenario scenario = new Scenario(1);
    private final SimulatedBroker firstOwner = scenario.getOwner();

    @Test
    void stopsResendingLargeCommitsToAStoreThatHasNotAnswered() {
        List<Runnable> heldWrites = scenario.holdWritesOf(scenario.getOwner());
        var enqueue = Scenario.createEnqueue("key", "large");
        enqueue.getEnqueueTaskBuilder().setPayload(ByteString.copyFrom(new byte[200_000]));
        var response = scenario.submit(scenario.getOwner(), enqueue);
        scenario.scheduler.runFor(500 * MILLI);
        assertEquals(2, heldWrites.size());

        scenario.holdWrites(0);
        heldWrites.forEach(Runnable::run);
        assertTrue(scenario.await(response).hasEnqueueTask());
    }

    /** The store applies writes in order, at a rate at which these take longer than its client's timeout. */
    @ParameterizedTest
    @CsvSource({"1, 1, 1048576", "16, 30, 30000"})
    void resumesAfterCommitsThatOutlastTheStoreTimeout(int shardCount, int taskCount, int payloadBytes) {
        var slowScenario = new Scenario(1, shardCount, 1, /* limitFactor= */ 8);
        var scheduler = slowScenario.scheduler;
        var queueEndNanos = new AtomicLong();
        slowScenario.store.setWriteInterceptor((nodeName, operations, delivery) -> {
            long byteCount = operations.stream()
                    .mapToLong(operation -> operation instanceof WriteOperation.Commit commit
                            ? commit.mutations().getEncoded().length
                            : 0)
                    .sum();
            long nowNanos = scheduler.getTimeNanos();
            queueEndNanos.set(Math.max(queueEndNanos.get(), nowNanos) + MILLI + byteCount * SECOND / 250_000);
            scheduler.schedule(queueEndNanos.get() - nowNanos, delivery);
            return true;
        });
        for (int index = 0; index < taskCount; index++) {
            var enqueue = createEnqueue("key" + index, "large" + index);
            enqueue.getEnqueueTaskBuilder().setPayload(ByteString.copyFrom(new byte[payloadBytes]));
            var unused = slowScenario.submit(slowScenario.getOwner(), enqueue);
        }

        scheduler.runFor(15 * SECOND);

        for (int index = 0; index < taskCount; index++) slowScenario.enqueueTask("key" + index, "small" + index);
        assertEquals(2 * taskCount, slowScenario.cluster.getState().countTasks());
    }

    @Test
    void rejectsLateWriteOfPreviousTenureAndPreservesKeyOrder() {
        List<Runnable> writes = scenario.holdWritesOf(firstOwner);
        var unused = scenario.submit(firstOwner, createEnqueue("account", "charge"));
        scenario.runUntil(() -> !writes.isEmpty());
        scenario.crashOwner();
        assertFalse(scenario.enqueueTask("account", "charge").getDuplicate());
        scenario.enqueueTask("account", "refund");

        LeaseRecord before = scenario.getLease();
        writes.forEach(Runnable::run);
        assertEquals(before, scenario.getLease());
        assertEquals(List.of("charge", "refund"), scenario.drainTaskKeys());
    }

    /** With deduplication, a reader that had passed the late task's ID would lose it permanently. */
    @Test
    void deliversWriteThatLandsAfterItsTimeoutAndItsSendersExit() {
        List<Runnable> writes = scenario.holdWritesOf(firstOwner);
        Response timeout = scenario.call(firstOwner, createEnqueue("account", "charge"));
        assertEquals(ErrorCode.OUTCOME_UNKNOWN, timeout.getProblem().getCode());
        firstOwner.getNode().kill();
        writes.forEach(Runnable::run);
        scenario.awaitTakeover(firstOwner);

        assertTrue(scenario.enqueueTask("account", "charge").getDuplicate());
        assertEquals(List.of("charge"), scenario.drainTaskKeys());
    }

    @Test
    void gatewayRetryOfAppliedEnqueueIsNoDuplicate() {
        Request.Builder enqueue = createEnqueue("account", "charge");
        SimulatedBroker gateway = scenario.getOtherBroker();
        scenario.call(gateway, createEnqueue("other", "resolves the queue"));

        assertFalse(callAcrossCrash(gateway, enqueue).getEnqueueTask().getDuplicate());
        assertTrue(scenario.call(gateway, enqueue).getEnqueueTask().getDuplicate());
    }

    @Test
    void gatewayRetryOfAppliedCompletionIsNoDuplicate() {
        scenario.enqueueTask("account", "charge");
        Request.Builder completion = Scenario.createCompletion(scenario.leaseTask());
        SimulatedBroker gateway = scenario.getOtherBroker();

        assertFalse(callAcrossCrash(gateway, completion).getCompleteTask().getDuplicate());
        assertTrue(scenario.call(gateway, completion).getCompleteTask().getDuplicate());
    }

    /** The owner crashes before its commit of {@code request} is applied, so the gateway repeats the request. */
    private Response callAcrossCrash(SimulatedBroker gateway, Request.Builder request) {
        List<Runnable> writes = scenario.holdWritesOf(firstOwner);
        CompletableFuture<Response> pendingResponse = scenario.submit(gateway, request);
        scenario.runUntil(() -> !writes.isEmpty());
        firstOwner.getNode().kill();
        writes.forEach(Runnable::run);
        Response response = scenario.await(pendingResponse);
        assertFalse(response.hasProblem(), response.toString());
        return response;
    }

    @Test
    void resendsLostWriteUnderNextEpochAndIgnoresItsLateCopy() {
        LeaseRecord before = scenario.getLease();
        List<Runnable> writes = scenario.holdWrites(1);
        long startNanos = scenario.scheduler.getTimeNanos();
        scenario.enqueueTask("account", "charge");
        assertTrue(
                scenario.scheduler.getTimeNanos() - startNanos < SimulatedStore.TIMEOUT_NANOS,
                "the owner awaited the store's timeout");
        assertTrue(scenario.getLease().epoch() > before.epoch());

        writes.get(0).run();
        assertEquals(List.of("charge"), scenario.drainTaskKeys());
        assertEquals(before.tenureEpoch(), scenario.getLease().tenureEpoch());
    }

    @Test
    void appliesWriteOnceIfOnlyItsReplyWasLost() {
        List<Runnable> writes = scenario.holdWrites(1);
        var enqueue = scenario.submit(firstOwner, createEnqueue("account", "charge"));
        scenario.runUntil(() -> !writes.isEmpty());
        scenario.deliverWithoutReply(writes.get(0), firstOwner);

        assertEquals(
                scenario.getRecord("charge").getTaskId(),
                scenario.await(enqueue).getEnqueueTask().getTaskId());
        assertEquals(List.of("charge"), scenario.drainTaskKeys());
    }

    /** The ID block holds two IDs, so the pipelined commits also span several epochs. */
    @Test
    void keepsCommitOrderIfPipelinedWritesArriveInReverse() {
        List<Runnable> writes = scenario.holdWritesOf(firstOwner);
        List<String> taskKeys = List.of("first", "second", "third", "fourth", "fifth");
        for (String taskKey : taskKeys) {
            var unused = scenario.submit(firstOwner, createEnqueue("account", taskKey));
            scenario.scheduler.runFor(3 * MILLI);
        }
        scenario.holdWrites(0);
        Collections.reverse(writes);
        writes.forEach(Runnable::run);
        scenario.runUntil(() -> scenario.cluster.getState().countTasks() == taskKeys.size());

        assertEquals(taskKeys, scenario.drainTaskKeys());
    }

    /** A task key that is remembered before its commit would make a retry succeed although no task exists. */
    @Test
    void revealsNothingOfUnresolvedWrite() {
        List<Runnable> writes = scenario.holdWritesOf(firstOwner);
        List<CompletableFuture<Response>> responses = new ArrayList<>();
        responses.add(scenario.submit(firstOwner, createEnqueue("account", "charge")));
        scenario.runUntil(() -> !writes.isEmpty());
        responses.add(scenario.submit(firstOwner, createEnqueue("account", "charge")));
        responses.add(scenario.submit(firstOwner, createPoll()));
        responses.add(scenario.submit(
                firstOwner,
                Request.newBuilder().setGetQueue(GetQueueRequest.newBuilder().setQueue(Scenario.QUEUE))));
        scenario.scheduler.runFor(2 * SECOND);
        assertTrue(responses.stream().noneMatch(CompletableFuture::isDone));

        scenario.crashOwner();
        assertFalse(scenario.enqueueTask("account", "charge").getDuplicate());
    }

    /** An owner that took its own acquisition for a rival's would give the shard up. */
    @Test
    void recognizesOwnAcquisitionWhoseReplyWasLost() {
        SimulatedBroker nextOwner = scenario.getOtherBroker();
        scenario.store.setWriteInterceptor((nodeName, operations, delivery) -> {
            boolean isWinning = operations.get(0) instanceof WriteOperation.AcquireLease acquisition
                    && acquisition.expectedEpoch() == scenario.getLease().epoch();
            if (isWinning) scenario.deliverWithoutReply(delivery, nextOwner);
            return isWinning;
        });
        long epoch = scenario.getLease().epoch();
        scenario.crashOwner();

        assertEquals(epoch + 1, scenario.getLease().tenureEpoch());
    }

    /** The first read says that the task key is unknown, and arrives after the task has come and gone. */
    @Test
    void createsOneTaskIfOutdatedReadArrivesAfterRowWasEvicted() {
        List<Runnable> reads = scenario.holdReadResults(ReadOperation.Get.class, 1);
        var first = scenario.submit(firstOwner, createEnqueue("account", "charge"));
        scenario.runUntil(() -> !reads.isEmpty());
        scenario.enqueueTask("account", "charge");
        assertEquals(List.of("charge"), scenario.drainTaskKeys());
        var retry = scenario.submit(firstOwner, createEnqueue("account", "charge"));
        reads.get(0).run();

        assertFalse(scenario.await(first).getEnqueueTask().getDuplicate());
        assertTrue(scenario.await(retry).getEnqueueTask().getDuplicate());
        assertEquals(List.of(), scenario.drainTaskKeys());
    }

    @Test
    void keepsArrivalOrderOfEnqueuesWhoseReadsFinishInReverse() {
        List<Runnable> reads = scenario.holdReadResults(ReadOperation.Get.class, 1);
        var unused = scenario.submit(firstOwner, createEnqueue("account", "charge"));
        scenario.runUntil(() -> !reads.isEmpty());
        scenario.enqueueTask("account", "refund");

        assertEquals(List.of("charge", "refund"), scenario.drainTaskKeys());
    }
}
