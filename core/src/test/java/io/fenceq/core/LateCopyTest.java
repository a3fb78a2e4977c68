package io.fenceq.core;

import static io.fenceq.protocol.v1.ErrorCode.STALE_ATTEMPT;
import static io.fenceq.protocol.v1.ErrorCode.UNAVAILABLE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.TextFormat;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.ServerFrame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of a client's request arrives after later requests. */
class LateCopyTest {
    private static final String ENQUEUE =
            "enqueue_task {queue: 'payouts' ordering_key: 'a' task_key: 'payout' payload: 'payload of payout'}";
    private static final String REPLACEMENT = "lease_millis: 60000 allow_shortening: true request_id: 'first'";
    private static final String POLL = "lease_tasks {queues: 'payouts' request_id: 'poll-1'}";

    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void enqueuePayout() {
        broker.createQueue("payouts", "lease_millis: 1000 task_key_retention_millis: 10000 dead_letter: true");
        broker.call(ENQUEUE);
    }

    @Test
    void extensionKeepsALaterDeadline() {
        LeasedTask task = broker.leaseTask("payout");
        extendLease(task, "lease_millis: 60000");
        extendLease(task, "lease_millis: 2000");
        extendLease(task, "");
        assertLeaseEndsAfter(60_000);
    }

    @Test
    void repeatedPollKeepsALaterDeadline() {
        LeasedTask task = broker.call(POLL).getLeaseTasks().getTasks(0);
        extendLease(task, "lease_millis: 60000");
        assertEquals(1, broker.call(POLL).getLeaseTasks().getTasksCount());
        assertLeaseEndsAfter(60_000);
    }

    @Test
    void shorteningAppliesOncePerRequestIdAcrossATakeover() {
        LeasedTask task = broker.leaseTask("payout");
        extendLease(task, "lease_millis: 2000 allow_shortening: true request_id: 'first'");
        extendLease(task, "lease_millis: 60000 allow_shortening: true request_id: 'second'");
        broker.restart();
        extendLease(task, "lease_millis: 2000 allow_shortening: true request_id: 'first'");
        broker.advanceMillis(30_000);
        assertEquals(List.of(), broker.leaseTasks());

        extendLease(task, "lease_millis: 9000 allow_shortening: true");
        extendLease(task, "lease_millis: 3000 allow_shortening: true");
        assertLeaseEndsAfter(3_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "release_task {receipt: '%s' keep_receipt: true}",
                "extend_lease {receipt: '%s' lease_millis: 100 allow_shortening: true}"
            })
    void copyOfAnExtensionDoesNotUndoALaterChange(String laterChange) {
        LeasedTask task = broker.leaseTask("payout");
        extendLease(task, REPLACEMENT);
        broker.call(laterChange.formatted(task.getReceipt()));
        extendLease(task, REPLACEMENT);
        broker.advanceMillis(200);
        assertEquals(1, broker.leaseTasks().size());
    }

    @Test
    void retryOfTheLatestExtensionCountsFromTheRetry() {
        LeasedTask task = broker.leaseTask("payout");
        extendLease(task, REPLACEMENT);
        broker.advanceMillis(5_000);
        extendLease(task, REPLACEMENT);
        assertLeaseEndsAfter(60_000);
    }

    @Test
    void repeatedReleaseThatKeepsItsReceiptSucceedsAfterATakeover() {
        String release = "release_task {receipt: '%s' keep_receipt: true request_id: 'release'}"
                .formatted(broker.leaseTask("payout").getReceipt());
        broker.call(release);
        broker.restart();
        broker.call(release);
        assertEquals(2, broker.leaseTask("payout").getAttempt());
    }

    @Test
    void repeatedPollOmitsAnExpiredLease() {
        LeasedTask task = broker.call(POLL).getLeaseTasks().getTasks(0);
        broker.advanceMillis(2_000);

        assertEquals(List.of(), broker.call(POLL).getLeaseTasks().getTasksList());
        broker.completeTask(task);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "update_queue {queue: 'payouts' settings {paused: %s}}",
                "update_ordering_key {queue: 'payouts' ordering_key: 'a' paused: %s}"
            })
    void claimRestoresNoLeaseDuringAPause(String update) {
        LeasedTask task = broker.leaseTask("payout");
        broker.advanceMillis(2_000);
        broker.call(update.formatted(true));

        broker.assertFails(STALE_ATTEMPT, "extend_lease {receipt: '" + task.getReceipt() + "' return_task: true}");
        broker.call(update.formatted(false));
        assertEquals(2, broker.leaseTask("payout").getAttempt());
    }

    @Test
    void undeliveredTaskRegainsItsLeaseOnlyWithoutAPause() {
        LeasedTask task = broker.leaseTask("payout");
        String extension = "extend_lease {receipt: '" + task.getReceipt() + "' undelivered: true}";
        broker.advanceMillis(2_000);
        assertFalse(broker.call(extension).getExtendLease().hasTask());
        broker.advanceMillis(2_000);
        broker.call("update_queue {queue: 'payouts' settings {paused: true}}");

        broker.assertFails(STALE_ATTEMPT, extension);
    }

    @Test
    void changeWithAnotherTimeoutIsACopy() {
        String resumption = "update_queue {queue: 'payouts' request_id: 'first' settings {paused: false}}";
        broker.call("timeout_millis: 5000 " + resumption);
        broker.call("update_queue {queue: 'payouts' settings {paused: true}}");

        broker.call("timeout_millis: 4000 " + resumption);
        broker.call(resumption);
        assertEquals(List.of(), broker.leaseTasks());
    }

    @Test
    void repeatedFailureSucceedsAfterARedriveUntilTheNextLease() {
        LeasedTask task = failAndRedriveTask();

        broker.failTask(task, "permanent: true");
        broker.assertFails(STALE_ATTEMPT, "release_task {receipt: '" + task.getReceipt() + "'}");
        broker.leaseTask("payout");
        broker.assertFails(STALE_ATTEMPT, "fail_task {receipt: '" + task.getReceipt() + "'}");
    }

    @Test
    void repeatedEnqueueReturnsTheFirstTaskIdAfterRedrives() {
        long firstTaskId = failAndRedriveTask().getTaskId();
        failAndRedriveTask();
        assertEquals(firstTaskId, broker.call(ENQUEUE).getEnqueueTask().getTaskId());

        broker.drainTasks();
        broker.restart();
        assertEquals(firstTaskId, broker.call(ENQUEUE).getEnqueueTask().getTaskId());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAnEnqueueThatAStreamDelayedBeyondTheRetention(boolean isFirstFrame) throws TextFormat.ParseException {
        List<ServerFrame> frames = new ArrayList<>();
        LinkListener<ClientFrame> stream = broker.openStream(frames);
        broker.createQueue("charges", "");
        if (!isFirstFrame) stream.onFrame(TextFormat.parse("worker_time_millis: 500", ClientFrame.class));
        broker.drainTasks();
        broker.advanceMillis(18_000);

        String frame = "worker_time_millis: 501 requests {" + ENQUEUE + "}";
        stream.onFrame(TextFormat.parse(frame.replace("payout", "charge"), ClientFrame.class));
        broker.advanceMillis(10);
        assertFalse(frames.stream().anyMatch(ServerFrame::getGoAway));
        stream.onFrame(TextFormat.parse(frame, ClientFrame.class));
        broker.advanceMillis(10);

        assertEquals(List.of("charge"), broker.drainTasks());
        assertTrue(frames.stream().anyMatch(ServerFrame::getGoAway));
    }

    @Test
    void refusesAnEnqueueThatMayHaveWaitedDuringAPauseOfTheBroker() {
        broker.drainTasks();
        broker.pauseMillis(18_000);
        broker.assertFails(UNAVAILABLE, ENQUEUE);

        broker.advanceMillis(2_000);
        assertFalse(broker.call(ENQUEUE).getEnqueueTask().getDuplicate());
    }

    @Test
    void receiptOfALostTaskIsStale() {
        broker.drainTasks();
        var backup = broker.takeSnapshot();
        broker.enqueueTasks("payouts", "b", "lost");
        LeasedTask task = broker.leaseTask("lost");
        broker.restoreShards(backup, shard -> true);

        broker.assertFails(STALE_ATTEMPT, "complete_task {receipt: '" + task.getReceipt() + "'}");
    }

    private LeasedTask failAndRedriveTask() {
        LeasedTask task = broker.leaseTask("payout");
        broker.failTask(task, "permanent: true");
        broker.call("repair_task {queue: 'payouts' task_key: 'payout' action: REDRIVE}");
        return task;
    }

    private void extendLease(LeasedTask task, String fields) {
        broker.call("extend_lease {receipt: '" + task.getReceipt() + "' " + fields + "}");
    }

    private void assertLeaseEndsAfter(long millis) {
        broker.advanceMillis(millis - 1);
        assertEquals(List.of(), broker.leaseTasks());
        broker.advanceMillis(3);
        assertEquals(2, broker.leaseTask("payout").getAttempt());
    }
}
