package io.fenceq.verification.load;

import static io.fenceq.verification.history.ViolationType.EXCEEDED_LEASE_LIMIT;
import static io.fenceq.verification.history.ViolationType.MISSED_TURN;
import static io.fenceq.verification.history.ViolationType.REORDERED_TASK;
import static io.fenceq.verification.history.ViolationType.WRONG_STATUS;
import static io.fenceq.verification.load.ScenarioQueue.checkEqual;

import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import io.fenceq.verification.history.ServerTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The {@link OperatorScenarios scenarios} of the order in which ready tasks are leased, and of the limits on their number. */
final class SchedulingScenarios {
    private static final List<String> BATCH_KEYS =
            IntStream.rangeClosed('a', 'z').mapToObj(Character::toString).toList();

    private static final int PARTITION_COUNT = 3;
    private static final int MAX_LEASED = 3;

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

    static void limitLeases(ScenarioQueue queue) throws InterruptedException {
        queue.createQueue(PARTITION_COUNT);
        queue.updateSettings(QueueSettings.newBuilder().setMaxLeased(MAX_LEASED));
        checkLeaseLimit(List.of(queue));
    }

    static void shareLeaseLimit(ScenarioQueue queue) throws InterruptedException {
        Request.Builder request = Request.newBuilder();
        request.getSetRateLimitBuilder().setRateLimit(queue.name).setMaxLeased(MAX_LEASED);
        queue.call(request);
        queue.createQueue(PARTITION_COUNT);
        List<ScenarioQueue> queues = List.of(queue, queue.createSibling());
        for (ScenarioQueue member : queues)
            member.updateSettings(QueueSettings.newBuilder().setRateLimit(queue.name));
        checkLeaseLimit(queues);
        queues.get(1).deleteQueue();
        queue.updateSettings(QueueSettings.newBuilder().setRateLimit(""));
        request.getDeleteRateLimitBuilder().setRateLimit(queue.name);
        queue.call(request, ErrorCode.RATE_LIMIT_NOT_FOUND);
    }

    /** Lets the leases expire. Each lasts at least from its hand-out until its duration after the start of its poll. */
    private static void checkLeaseLimit(List<ScenarioQueue> queues) throws InterruptedException {
        for (int index = 0; index < queues.size(); index++)
            queues.get(index).enqueueTasks(BATCH_KEYS.subList(8 * index, 8 * (index + 1)));
        List<Long> endNanosOfLeases = new ArrayList<>();
        int leaseCount = 0;
        for (int pollIndex = 0; leaseCount < 2 * MAX_LEASED; pollIndex++) {
            long sentNanos = System.nanoTime();
            for (LeasedTask task : queues.get(pollIndex % queues.size()).leaseTasks(100)) {
                endNanosOfLeases.add(ServerTime.addMillis(sentNanos, task.getLeaseMillis()));
                leaseCount++;
            }
            long receivedNanos = System.nanoTime();
            endNanosOfLeases.removeIf(endNanos -> endNanos <= receivedNanos);
            checkEqual(
                    EXCEEDED_LEASE_LIMIT,
                    "whether " + endNanosOfLeases.size() + " leases comply with maxLeased=" + MAX_LEASED,
                    true,
                    endNanosOfLeases.size() <= MAX_LEASED);
        }
        for (ScenarioQueue queue : queues) queue.drainTaskKeys();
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
