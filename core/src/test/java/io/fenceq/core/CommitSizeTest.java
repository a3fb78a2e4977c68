package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.core.common.StepKey;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.WriteOperation.Commit;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Many tasks with large records change at the same time. */
class CommitSizeTest {
    private static final int TASK_COUNT = 1_000;
    private static final int STEP_COUNT = 70;
    private static final String LONG_TEXT = Character.toString(0x20BB7).repeat(512);
    private static final BrokerOptions OPTIONS = BrokerOptions.getDefaults();

    private final SingleBroker broker = new SingleBroker(OPTIONS);

    @Test
    void sealsACommitByTheSizeOfItsRecords() {
        broker.createQueue("payouts", "");
        for (int index = 0; index < TASK_COUNT; index++)
            broker.enqueueTasks("payouts", "key-" + index, "task-" + index);
        for (int attempt = 0; attempt < 8; attempt++) {
            submitConcurrently(
                    leaseAllTasks(),
                    (task, request) -> request.getFailTaskBuilder()
                            .setReceipt(task.getReceipt())
                            .setError(LONG_TEXT)
                            .setRetryDelayMillis(0));
        }
        assertEquals(TASK_COUNT, leaseAllTasks().size());
        broker.advanceMillis(31_000);

        int maxCommitBytes = broker.takeSnapshot().stream()
                .mapToInt(write ->
                        write instanceof Commit commit ? commit.mutations().getByteCount() : 0)
                .max()
                .orElseThrow();
        assertTrue(maxCommitBytes < 2 * OPTIONS.maxBatchBytes(), "maxCommitBytes=" + maxCommitBytes);
    }

    @Test
    void refusesToCancelSuccessorsThatExceedOneCommit() {
        String stepQueue = "q".repeat(255);
        broker.createQueue("payouts", "");
        broker.createQueue(stepQueue, "dead_letter: true max_attempts: 7");
        for (int index = 0; index < TASK_COUNT; index++) {
            broker.enqueueTasks("payouts", "account", String.valueOf(index));
            for (int attempt = 0; attempt < STEP_COUNT + 7; attempt++) {
                String receipt = broker.leaseTasks().get(0).getReceipt();
                Request.Builder outcome = Request.newBuilder();
                if (attempt < STEP_COUNT) {
                    outcome.getCompleteTaskBuilder()
                            .setReceipt(receipt)
                            .getNextStepBuilder()
                            .setQueue(stepQueue)
                            .setPayload(ByteString.EMPTY);
                } else {
                    outcome.getFailTaskBuilder()
                            .setReceipt(receipt)
                            .setError(LONG_TEXT)
                            .setRetryDelayMillis(0);
                }
                assertFalse(broker.await(broker.submit(outcome.build())).hasProblem());
            }
            broker.discardRecordedOperations();
        }
        broker.enqueueTasks("payouts", "account", "first");
        for (int index = 0; index < TASK_COUNT; index++)
            broker.call("repair_task {queue: '%s' task_key: '%s' action: REDRIVE}"
                    .formatted(
                            stepQueue,
                            new StepKey(stepQueue, STEP_COUNT + 1, "payouts", String.valueOf(index)).format()));

        String detail = broker.assertFails(
                ErrorCode.TASK_STATE_CONFLICT,
                "repair_task {queue: 'payouts' task_key: 'first' action: CANCEL successors: CANCEL_SUCCESSORS}");
        assertTrue(detail.contains("by filter"), detail);
        assertEquals(TaskState.WAITING, broker.getTask("payouts", "0").getState());
    }

    private List<LeasedTask> leaseAllTasks() {
        return Stream.generate(broker::leaseTasks)
                .takeWhile(tasks -> !tasks.isEmpty())
                .flatMap(List::stream)
                .toList();
    }

    private void submitConcurrently(List<LeasedTask> tasks, BiConsumer<LeasedTask, Request.Builder> fillRequest) {
        assertEquals(TASK_COUNT, tasks.size());
        tasks.stream()
                .map(task -> {
                    Request.Builder request = Request.newBuilder();
                    fillRequest.accept(task, request);
                    return broker.submit(request.build());
                })
                .toList()
                .forEach(responses -> assertFalse(broker.await(responses).hasProblem()));
    }
}
