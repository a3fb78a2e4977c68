package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.TaskRecords;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.Signal;
import io.fenceq.store.testing.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SignalTest {
    private static final Signal SETTLED = Signal.newBuilder()
            .setName("settled")
            .setPayload(ByteString.copyFromUtf8("ok"))
            .build();

    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void createQueue() {
        broker.createQueue("charges", "");
    }

    @Test
    void stepHoldsItsKeyUntilTheSignal() {
        broker.enqueueTasks("charges", "account", "a", "b");
        awaitSignal(broker.leaseTask("a"));
        broker.call(createSignal("a", "other", "ok"));
        broker.restart();
        assertEquals(List.of(), broker.leaseTasks());
        assertEquals("settled", broker.getTask("charges", "a").getAwaitedSignal());
        assertFalse(
                broker.call(createSignal("a", "settled", "ok")).getSendSignal().getDuplicate());
        LeasedTask step = leaseStep("a");
        assertEquals(SETTLED, step.getSignal());
        broker.completeTask(step);
        assertTrue(
                broker.call(createSignal("a", "settled", "ok")).getSendSignal().getDuplicate());
        broker.assertFails(ErrorCode.TASK_STATE_CONFLICT, createSignal("a", "settled", "declined"));
        broker.assertFails(ErrorCode.TASK_STATE_CONFLICT, createSignal("a", "third", "ok"));
        assertFalse(broker.leaseTask("b").hasSignal());
    }

    /** The indexes have copies of the records of ready tasks and successors, in the store and in memory. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void earlySignalIsKept(boolean restarts) {
        String[] taskKeys = {"a", "b", "c", "d", "e", "f", "g"};
        broker.enqueueTasks("charges", "account", taskKeys);
        broker.restart();
        broker.call("get_queue {queue: 'charges' include_age: true}");
        for (String taskKey : taskKeys) broker.call(createSignal(taskKey, "settled", "ok"));
        if (restarts) broker.restart();
        for (String taskKey : taskKeys) {
            awaitSignal(broker.leaseTask(taskKey));
            LeasedTask step = leaseStep(taskKey);
            assertEquals(SETTLED, step.getSignal());
            broker.completeTask(step);
        }
    }

    @Test
    void lateSignalReachesOnlyALaterStep() {
        broker.enqueueTasks("charges", "account", "a");
        awaitSignal(broker.leaseTask("a"));
        broker.advanceMillis(60_100);
        LeasedTask step = leaseStep("a");
        assertTrue(step.getSignal().getTimedOut());
        assertTrue(
                broker.call(createSignal("a", "settled", "ok")).getSendSignal().getLate());
        broker.failTask(step, "retry_delay_millis: 0");
        LeasedTask retry = leaseStep("a");
        assertEquals(step.getSignal(), retry.getSignal());
        awaitSignal(retry);
        assertEquals(SETTLED, broker.leaseTasks().get(0).getSignal());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "await_signal {name: 'reversed' timeout_millis: 1000}",
                "await_signal {name: 'settled' timeout_millis: 1000}"
            })
    void signalOfATimedOutStepIsLateInEveryNextStep(String stepFields) {
        broker.enqueueTasks("charges", "account", "a");
        awaitSignal(broker.leaseTask("a"));
        broker.advanceMillis(60_100);
        broker.call("complete_task {receipt: '" + leaseStep("a").getReceipt()
                + "' next_step {queue: 'charges' payload: '' " + stepFields + "}}");
        broker.restart();

        assertFalse(
                broker.call(createSignal("a", "other", "ok")).getSendSignal().getLate());
        for (int count = 0; count < 2; count++)
            assertTrue(broker.call(createSignal("a", "settled", "ok"))
                    .getSendSignal()
                    .getLate());
    }

    @Test
    void signalIsLateForATaskThatContinuedWithoutARecordOfItsTimeout() {
        broker.enqueueTasks("charges", "account", "a");
        awaitSignal(broker.leaseTask("a"));
        broker.advanceMillis(60_100);
        String receipt = leaseStep("a").getReceipt();
        broker.call("complete_task {receipt: '" + receipt + "' next_step {queue: 'charges' payload: ''}}");
        // Release 0.5.0 did not store timed_out_names.
        broker.restartWithWrites(broker.convertSnapshot((key, value) -> {
            if (key[0] != RowKeys.TASK) return value;
            var task = TaskRecords.parseRecord(value).toBuilder();
            if (task.hasSignals()) task.getSignalsBuilder().clearTimedOutNames();
            return task.build().toByteArray();
        }));

        boolean isLate =
                broker.call(createSignal("a", "settled", "ok")).getSendSignal().getLate();

        KnownIssue.expectFailure("the signal is timely", () -> assertTrue(isLate, "the signal is timely"));
    }

    @Test
    void missingTaskIsNoFinalAnswerWhileAnEarlierTryCanStillArrive() {
        Queue queue = broker.call("get_queue {queue: 'charges'}").getGetQueue();
        var signal = ShardRequest.newBuilder()
                .setShard(queue.getPartitions(0).getShard())
                .addQueueIds(queue.getQueueId())
                .addCallIds(7);
        signal.getRequestBuilder()
                .getSendSignalBuilder()
                .setQueue("charges")
                .setTaskKey("a")
                .setName("settled");
        ShardResponse secondTry = broker.callOwner(signal.clone().setIsInDoubt(true));
        broker.enqueueTasks("charges", "account", "a");
        ShardResponse delayedFirstTry = broker.callOwner(signal);

        assertTrue(delayedFirstTry.getResponse().hasSendSignal());
        assertEquals(
                ErrorCode.OUTCOME_UNKNOWN, secondTry.getResponse().getProblem().getCode());
    }

    @Test
    void restoreKeepsTheWaitAndEarlierSignals() {
        broker.enqueueTasks("charges", "account", "a", "b");
        awaitSignal(broker.leaseTask("a"));
        broker.call(createSignal("b", "settled", "ok"));
        var snapshot = broker.takeSnapshot();
        broker.call(createSignal("a", "settled", "ok"));
        broker.restoreShards(snapshot, shard -> true);
        assertEquals(List.of(), broker.leaseTasks());
        assertFalse(
                broker.call(createSignal("a", "settled", "ok")).getSendSignal().getDuplicate());
        broker.completeTask(leaseStep("a"));
        awaitSignal(broker.leaseTask("b"));
        broker.advanceMillis(1_100); // An attempt that follows skipped ones can be delayed by 1 s.
        assertEquals(SETTLED, leaseStep("b").getSignal());
    }

    @Test
    void signalDoesNotEndAPause() {
        broker.enqueueTasks("charges", "account", "a");
        LeasedTask task = broker.leaseTask("a");
        broker.call("update_ordering_key {queue: 'charges' ordering_key: 'account' paused: true}");
        awaitSignal(task);
        broker.call(createSignal("a", "settled", "ok"));
        assertEquals(List.of(), broker.leaseTasks());
        broker.call("update_ordering_key {queue: 'charges' ordering_key: 'account' paused: false}");
        assertEquals(SETTLED, leaseStep("a").getSignal());
    }

    @Test
    void refusesSignalsBeyondTheLimits() {
        broker.assertFails(ErrorCode.TASK_NOT_FOUND, createSignal("a", "settled", "ok"));
        broker.enqueueTasks("charges", "account", "a");
        broker.assertFails(ErrorCode.INVALID_ARGUMENT, createSignal("a", "a b", "ok"));
        broker.call(createSignal("a", "large", "x".repeat(16_384)));
        broker.assertFails(ErrorCode.PAYLOAD_TOO_LARGE, createSignal("a", "small", "x"));
        for (int index = 1; index < 16; index++) broker.call(createSignal("a", "empty" + index, ""));
        broker.assertFails(ErrorCode.PAYLOAD_TOO_LARGE, createSignal("a", "empty", ""));
    }

    private void awaitSignal(LeasedTask task) {
        broker.call("complete_task {receipt: '" + task.getReceipt()
                + "' next_step {queue: 'charges' payload: '' await_signal {name: 'settled' timeout_millis: 60000}}}");
    }

    private LeasedTask leaseStep(String taskKey) {
        return broker.leaseTask("fenceq:charges/step-2/charges/" + taskKey);
    }

    private static String createSignal(String taskKey, String name, String payload) {
        return "send_signal {queue: 'charges' task_key: '" + taskKey + "' name: '" + name + "' payload: '" + payload
                + "'}";
    }
}
