package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.ratelimit.TokenBucket;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.store.testing.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Polls of more queues without permits than their owner keeps in memory, or can examine between two retries. */
class EvictedRateLimitScenarioTest {
    private static final int QUEUE_COUNT = 150;
    private static final String UNLIMITED_QUEUE = "pay.unlimited";

    private Scenario scenario = new Scenario(2, 1, 1, /* limitFactor= */ 0.05);

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 500", "true, 0"})
    void returnsNothingSoonAfterTheWait(boolean isLimitShared, int waitMillis) {
        createQueuesWithoutPermits(isLimitShared);
        delayReads(30 * MILLI);

        for (int index = 0; index < 3; index++) {
            long startNanos = scenario.scheduler.getTimeNanos();
            assertEquals(List.of(), leaseTasks(waitMillis));
            long elapsedMillis = (scenario.scheduler.getTimeNanos() - startNanos) / MILLI;
            assertTrue(elapsedMillis < waitMillis + 1_100, "elapsedMillis=" + elapsedMillis);
        }
    }

    /** A credit that was held for each permit request would make them sequential. */
    @Test
    void requestsThePermitsOfResidentQueuesConcurrently() {
        scenario = new Scenario(2, 1);
        createQueuesWithoutPermits(false);
        scenario.store.setWriteInterceptor((nodeName, operations, delivery) -> {
            scenario.scheduler.schedule(10 * MILLI, delivery);
            return true;
        });

        for (int index = 0; index < 3; index++) {
            scenario.scheduler.runFor(2 * SECOND);
            long startNanos = scenario.scheduler.getTimeNanos();
            assertEquals(List.of(), leaseTasks(0));
            long elapsedMillis = (scenario.scheduler.getTimeNanos() - startNanos) / MILLI;
            assertTrue(elapsedMillis < 200, "elapsedMillis=" + elapsedMillis);
        }
    }

    /** No read is answered for 2 s, so the poll is overdue before the partition is loaded. */
    @Test
    void awaitsAnEvictedQueueWithoutALimit() {
        scenario.createQueueWithTasks(UNLIMITED_QUEUE, 1);
        createQueuesWithoutPermits(false);
        long resumeNanos = scenario.scheduler.getTimeNanos() + 2 * SECOND;
        scenario.store.setReadResultInterceptor(
                (nodeName, operations, delivery) -> scenario.scheduler.getTimeNanos() < resumeNanos);

        assertEquals(
                List.of(UNLIMITED_QUEUE),
                leaseTasks(0).stream().map(LeasedTask::getQueue).toList());
        assertTrue(scenario.scheduler.getTimeNanos() >= resumeNanos, "the task needed no read");
    }

    @Test
    void awaitsAnEvictedQueueThatHasAPermit() {
        scenario.createQueueWithTasks(
                "pay.limited", 1, QueueSettings.newBuilder().setMaxDispatchPerSecond(100), 1);
        createQueuesWithoutPermits(false);
        long resumeNanos = scenario.scheduler.getTimeNanos() + 2 * SECOND;
        scenario.store.setReadResultInterceptor(
                (nodeName, operations, delivery) -> scenario.scheduler.getTimeNanos() < resumeNanos);

        List<LeasedTask> tasks = leaseTasks(0);

        KnownIssue.expectFailure("the poll is empty", () -> assertFalse(tasks.isEmpty(), "the poll is empty"));
    }

    @Test
    void failsIfALeaseIsNotCommitted() {
        createQueuesWithoutPermits(false);
        scenario.createQueueWithTasks(UNLIMITED_QUEUE, 1);
        var unused = scenario.holdWrites(Integer.MAX_VALUE);

        assertEquals(ErrorCode.UNAVAILABLE, sendPoll(0).getProblem().getCode());
    }

    private void createQueuesWithoutPermits(boolean isLimitShared) {
        Request.Builder limit = Request.newBuilder();
        limit.getSetRateLimitBuilder().setRateLimit("bank").setMaxDispatchPerSecond(TokenBucket.MIN_RATE);
        callSuccessfully(limit);
        for (int index = 0; index < QUEUE_COUNT; index++) {
            String queue = "pay." + index;
            Request.Builder creation = Request.newBuilder();
            var settings = creation.getCreateQueueBuilder()
                    .setQueue(queue)
                    .setOrderingGroup(queue)
                    .getSettingsBuilder();
            if (isLimitShared) settings.setRateLimit("bank");
            else settings.setMaxDispatchPerSecond(TokenBucket.MIN_RATE);
            callSuccessfully(creation);
            scenario.enqueueToQueue(queue, 2);
            if (isLimitShared && index > 0) continue;
            Request.Builder poll = Request.newBuilder();
            poll.getLeaseTasksBuilder().addQueues(queue);
            callSuccessfully(Scenario.createCompletion(
                    scenario.call(scenario.getOwner(), poll).getLeaseTasks().getTasks(0)));
        }
        scenario.scheduler.runFor(SECOND);
    }

    private void delayReads(long delayNanos) {
        scenario.store.setReadResultInterceptor((nodeName, operations, delivery) -> {
            scenario.scheduler.schedule(delayNanos, delivery);
            return true;
        });
    }

    private List<LeasedTask> leaseTasks(int waitMillis) {
        Response response = sendPoll(waitMillis);
        assertTrue(response.hasLeaseTasks(), response::toString);
        return response.getLeaseTasks().getTasksList();
    }

    private Response sendPoll(int waitMillis) {
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues("pay.*").setWaitMillis(waitMillis);
        return scenario.call(scenario.getOtherBroker(), poll);
    }

    private void callSuccessfully(Request.Builder request) {
        Response response = scenario.call(scenario.getOwner(), request);
        assertFalse(response.hasProblem(), response::toString);
    }
}
