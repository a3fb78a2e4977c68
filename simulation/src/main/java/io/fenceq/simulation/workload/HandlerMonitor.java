package io.fenceq.simulation.workload;

import static io.fenceq.simulation.check.Violation.checkInvariant;

import com.google.common.base.Splitter;
import io.fenceq.client.AttemptId;
import io.fenceq.client.Task;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.simulation.check.CommittedState;
import io.fenceq.simulation.check.CommittedTask;
import io.fenceq.simulation.runtime.Node;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Checks what handlers can rely on: an attempt runs once, and an ordering key has one handler that is not cancelled. */
final class HandlerMonitor {
    /** The reason of exactly those cancellations that set allowLeased. */
    static final String ALLOW_LEASED_REASON = "allowLeased";

    private record Run(Node node, Task task) {}

    private final Set<AttemptId> startedAttempts = new HashSet<>();
    private final List<Run> runs = new ArrayList<>();
    private final CommittedState state;
    private final boolean areClocksAccurate;

    /** A lease excludes other handlers only while the clocks of its worker and its owner run at the same rate. */
    HandlerMonitor(CommittedState state, boolean areClocksAccurate) {
        this.state = state;
        this.areClocksAccurate = areClocksAccurate;
    }

    void recordStart(Node node, Task task) {
        checkInvariant(startedAttempts.add(task.attemptId()), "%s ran twice", task);
        for (Run other : runs) {
            if (wasOvertaken(task, other.task) || wasOvertaken(other.task, task)) continue;
            boolean isActive = areClocksAccurate && other.node.isRunning() && !other.task.isCancelled();
            checkInvariant(
                    !isActive || !isExclusive(task, other.task), "%s started while %s was running", task, other.task);
        }
        runs.add(new Run(node, task));
    }

    void recordEnd(Node node, Task task) {
        runs.remove(new Run(node, task));
    }

    /**
     * The one overlap that the API allows: a cancellation with allowLeased ended the open attempt {@code task}, and {@code
     * successor} is a later task. The worker of that attempt learns of the cancellation only at its next call.
     */
    private boolean wasOvertaken(Task task, Task successor) {
        // Task IDs of a re-created queue are not comparable with those of the deleted queue.
        boolean isRecreated = task.queue().equals(successor.queue())
                && task.attemptId().queueId() != successor.attemptId().queueId();
        boolean isLater = isRecreated
                ? task.attemptId().queueId() < successor.attemptId().queueId()
                : task.taskId() < successor.taskId();
        return isLater
                && state.getTasks(task.taskKey()).stream()
                        .map(CommittedTask::getRecord)
                        .anyMatch(record -> record.getTaskId() == task.taskId()
                                && record.getAttempt() == task.attempt()
                                && record.getState() == TaskState.CANCELLED
                                && record.getOutcome() == TaskRecord.Outcome.CLOSED
                                && record.getHistory(record.getHistoryCount() - 1)
                                        .getDetail()
                                        .equals(ALLOW_LEASED_REASON));
    }

    private static boolean isExclusive(Task task, Task other) {
        boolean isSameKey = task.orderingKey() != null && Objects.equals(task.orderingKey(), other.orderingKey());
        if (task.queue().equals(other.queue()))
            return isSameKey || task.taskKey().equals(other.taskKey());
        return isSameKey && getGroup(task).equals(getGroup(other));
    }

    private static String getGroup(Task task) {
        return Splitter.on('.').splitToList(task.queue()).get(0);
    }
}
