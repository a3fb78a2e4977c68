package io.fenceq.verification.load;

import static io.fenceq.verification.history.ViolationType.MISSED_TURN;
import static io.fenceq.verification.history.ViolationType.REORDERED_TASK;
import static io.fenceq.verification.history.ViolationType.WRONG_STATUS;
import static io.fenceq.verification.load.ScenarioQueue.checkEqual;

import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import java.util.List;
import java.util.stream.IntStream;

/** The {@link OperatorScenarios scenarios} of the order in which ready tasks are leased. */
final class SchedulingScenarios {
    private static final List<String> BATCH_KEYS =
            IntStream.rangeClosed('a', 'z').mapToObj(Character::toString).toList();

    private SchedulingScenarios() {}

    static void alternateFairnessKeys(ScenarioQueue queue) throws InterruptedException {
        queue.createQueue(1);
        Request.Builder batch = queue.createBatch(BATCH_KEYS);
        for (EnqueueTaskRequest.Builder task : batch.getEnqueueTasksBuilder().getTasksBuilderList())
            task.setFairnessKey("batch");
        queue.call(batch);
        queue.enqueueTask(queue.createTask("0").setFairnessKey("other"));
        checkEqual(WRONG_STATUS, "the fairness key", "other", queue.getTask("0").getFairnessKey());
        checkLeasedWithin(queue, "0", 3);
        queue.drainTaskKeys();
    }

    static void inheritPriority(ScenarioQueue queue) throws InterruptedException {
        queue.createQueue(1);
        ScenarioQueue urgentQueue = queue.createSibling();
        urgentQueue.updateSettings(QueueSettings.newBuilder().setPriority(5));
        queue.enqueueTasks(BATCH_KEYS);
        urgentQueue.enqueueTasks(List.of("z1"));
        checkEqual(WRONG_STATUS, "the inherited priority", 5, queue.getTask("z").getInheritedPriority());
        checkEqual(REORDERED_TASK, "the hand-outs of a successor", List.of(), urgentQueue.leaseTasks(1));
        checkLeasedWithin(queue, "z", 1);
        queue.drainTaskKeys();
        urgentQueue.drainTaskKeys();
        urgentQueue.deleteQueue();
    }

    /** Requires a lease of {@code taskKey} among the next {@code leaseCount}. A fault may lose its hand-out. */
    private static void checkLeasedWithin(ScenarioQueue queue, String taskKey, int leaseCount)
            throws InterruptedException {
        for (int count = 0; count < leaseCount; ) {
            for (LeasedTask task : queue.leaseTasks(1)) {
                queue.completeTask(task);
                count++;
            }
        }
        checkEqual(
                MISSED_TURN,
                "whether " + taskKey + " was among the first " + leaseCount + " leases",
                true,
                queue.getTask(taskKey).getAttempt() > 0);
    }
}
