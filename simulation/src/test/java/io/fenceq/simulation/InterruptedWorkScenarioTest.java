package io.fenceq.simulation;

import static io.fenceq.simulation.Scenario.QUEUE;
import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.TextFormat;
import com.google.protobuf.TextFormat.ParseException;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.store.ReadOperation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work that spans several reads or commits is delayed, or loses its broker. */
class InterruptedWorkScenarioTest {
    @Test
    void reschedulingDoesNotOverwriteThePartitionThatWasLoadedMeanwhile() throws ParseException {
        var scenario = new Scenario(1);
        call(scenario, "enqueue_task {queue: '%s' task_key: 'delayed' payload: '' delay_millis: 60000}");
        List<Runnable> scans = scenario.holdReadResults(ReadOperation.Scan.class, Integer.MAX_VALUE);
        call(scenario, "update_queue {queue: '%s' settings {shared_delay_millis: 1}}");
        call(scenario, "repair_task {queue: '%s' task_key: 'delayed' action: CANCEL successors: RELEASE_SUCCESSORS}");
        call(scenario, "update_queue {queue: '%s' settings {shared_delay_millis: 2}}");
        scenario.scheduler.runFor(1_500 * MILLI);
        scenario.enqueueTask("account", "payout");

        scenario.holdReadResults(ReadOperation.Scan.class, 0);
        scans.forEach(Runnable::run);
        scenario.scheduler.runFor(2 * SECOND);
        scenario.crashOwner();
        assertEquals(List.of("payout"), scenario.drainTaskKeys());
    }

    @Test
    void listingsOfAStalledStoreGroupDoNotDelayTheTimersOfAnother() throws ParseException {
        var scenario = new Scenario(1, 2, 2);
        call(scenario, "create_queue {queue: 'healthy' ordering_group: 'healthy'}");
        call(scenario, "create_queue {queue: 'stalled' ordering_group: 'stalled'}");
        call(scenario, "enqueue_task {queue: 'stalled' task_key: 'fee' payload: ''}");
        scenario.store.setWriteInterceptor(
                (nodeName, operations, delivery) -> operations.get(0).shard() == 1);
        var unused = scenario.submit(scenario.getOwner(), parseRequest("list_tasks {queue: 'stalled' state: READY}"));
        scenario.scheduler.runFor(100 * MILLI);

        call(scenario, "enqueue_task {queue: 'healthy' task_key: 'payout' payload: '' delay_millis: 200}");
        assertEquals(
                1,
                call(scenario, "lease_tasks {queues: 'healthy' wait_millis: 1000}")
                        .getLeaseTasks()
                        .getTasksCount());
    }

    @Test
    void queueThatIsReportedAsPausedHandsOutNothing() throws ParseException {
        var scenario = new Scenario(2);
        for (int index = 0; index < 8; index++) scenario.enqueueTask("account-" + index, "payout-" + index);
        var unused = scenario.submit(
                scenario.getOwner(), parseRequest("update_queue {queue: '%s' settings {paused: true}}"));
        scenario.runUntil(() ->
                scenario.cluster.getState().getQueues().get(0).getSettings().getPaused());
        scenario.crashOwner();

        assertTrue(call(scenario, "get_queue {queue: '%s' omit_partitions: true}")
                .getGetQueue()
                .getSettings()
                .getPaused());
        assertNull(scenario.leaseTask());
    }

    @Test
    void pollDoesNotHoldItsLeasesWhileAnotherOwnerIsSilent() throws ParseException {
        var scenario = new Scenario(2);
        for (int index = 0; index < 8; index++) scenario.enqueueTask("account-" + index, "payout-" + index);
        var poll = scenario.submit(
                scenario.getOwner(), parseRequest("lease_tasks {queues: '%s' max_tasks: 10 lease_millis: 400}"));
        scenario.runUntil(() -> IntStream.range(0, 8)
                .anyMatch(index -> scenario.getRecord("payout-" + index).getAttempt() > 0));
        var unused = scenario.holdWrites(Integer.MAX_VALUE);

        scenario.scheduler.runFor(200 * MILLI);
        assertTrue(poll.isDone(), "the poll still holds its tasks after half of their lease");
        assertTrue(poll.join().getLeaseTasks().getTasksCount() > 0);
    }

    @CanIgnoreReturnValue
    private static Response call(Scenario scenario, String request) throws ParseException {
        Response response = scenario.call(scenario.getOwner(), parseRequest(request));
        assertFalse(response.hasProblem(), response::toString);
        return response;
    }

    private static Request.Builder parseRequest(String text) throws ParseException {
        return TextFormat.parse(text.replace("%s", QUEUE), Request.class).toBuilder();
    }
}
