package io.fenceq.verification.history;

import static io.fenceq.verification.history.ViolationType.WRONG_STATUS;

import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.TaskCounts;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/** The rules for the answers to GetQueue and GetTask. Thread-safe. */
public final class ReadChecker {
    /** A pending GetQueue request. */
    public static final class WatermarkRequest {
        private final int queueIndex;
        private final long sentNanos;
        private final List<PartitionHistory.Floor> floors;

        private WatermarkRequest(int queueIndex, long sentNanos, List<PartitionHistory.Floor> floors) {
            this.queueIndex = queueIndex;
            this.sentNanos = sentNanos;
            this.floors = floors;
        }
    }

    private static final Set<TaskState> FINISHED_STATES =
            Set.of(TaskState.COMPLETED, TaskState.CANCELLED, TaskState.DEAD_LETTERED);

    private final TaskTable tasks;
    private final ViolationLog violations;
    private final LongSupplier clock;

    ReadChecker(TaskTable tasks, ViolationLog violations, LongSupplier clock) {
        this.tasks = tasks;
        this.violations = violations;
        this.clock = clock;
    }

    public WatermarkRequest recordWatermarksRequested(int queueIndex) {
        List<PartitionHistory.Floor> floors = Arrays.stream(tasks.getPartitions(queueIndex))
                .map(PartitionHistory::getFloor)
                .toList();
        return new WatermarkRequest(queueIndex, clock.getAsLong(), floors);
    }

    public void recordWatermarks(WatermarkRequest request, Queue queue) {
        PartitionHistory[] partitions = tasks.getPartitions(request.queueIndex);
        int count = queue.getPartitionsCount();
        PartitionCounts allowedCounts = tasks.getPartitionCounts(request.queueIndex);
        // After a split, a sample has at least the partitions that had a task when it was requested.
        if (!allowedCounts.containsCount(count)
                || request.floors.stream().skip(count).anyMatch(floor -> floor.readWatermark() > 0)) {
            violations.addViolation(
                    ViolationType.UNEXPECTED_ERROR,
                    count + " partitions instead of one of " + allowedCounts
                            + " that includes every partition with a task",
                    queue.getQueue());
            return;
        }
        checkCounts(queue);
        for (int index = 0; index < count; index++) {
            partitions[index].recordSample(
                    queue.getPartitions(index),
                    request.floors.get(index),
                    request.sentNanos,
                    clock.getAsLong(),
                    "queue " + queue.getQueue() + ", partition " + index,
                    violations);
        }
    }

    private void checkCounts(Queue queue) {
        TaskCounts counts = queue.getCounts();
        List<Long> unfinishedCounts = List.of(
                counts.getWaiting(), counts.getReady(), counts.getLeased(), counts.getDelayed(), counts.getBlocked());
        boolean isEmpty = unfinishedCounts.stream().allMatch(count -> count == 0);
        if (unfinishedCounts.stream().anyMatch(count -> count < 0) || (isDrained(queue) && !isEmpty)) {
            violations.addViolation(
                    WRONG_STATUS,
                    "the counts of unfinished tasks are " + unfinishedCounts
                            + (isDrained(queue) ? " at equal watermarks" : ""),
                    queue.getQueue());
        }
    }

    /** True if the watermarks of each partition of {@code queue} are equal. */
    public static boolean isDrained(Queue queue) {
        return queue.getPartitionsList().stream()
                .allMatch(partition -> partition.getAckWatermark() == partition.getReadWatermark());
    }

    /** Records the answer to a GetTask request that was sent at {@code sentNanos}, after the task was acknowledged. */
    public void recordTaskStatus(TaskHistory originalTask, long sentNanos, TaskStatus status) {
        synchronized (originalTask.lock) {
            TaskHistory task = originalTask.selectByTaskId(status.getTaskId());
            if (!tasks.recordTaskId(task, status.getPartition(), status.getTaskId())) {
                return;
            }
            boolean isFinished = FINISHED_STATES.contains(status.getState());
            boolean isStateWrong =
                    isFinished ? !task.mayHaveFinishedAs(status.getState()) : task.finishedNanos < sentNanos;
            if (isStateWrong || task.findSupersededNanos(status.getAttempt()) < sentNanos) {
                violations.addViolation(
                        WRONG_STATUS,
                        "GetTask returned " + status.getState() + " at attempt " + status.getAttempt(),
                        task);
            } else if (isFinished) {
                tasks.finishTask(task, clock.getAsLong());
            }
        }
    }
}
