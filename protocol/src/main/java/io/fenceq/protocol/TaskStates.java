package io.fenceq.protocol;

import io.fenceq.protocol.v1.TaskState;
import java.util.List;
import java.util.Set;

public final class TaskStates {
    /** The states that have an index, so that their tasks can be listed and repaired by filter. WAITING is first. */
    public static final List<TaskState> LISTABLE = List.of(
            TaskState.WAITING,
            TaskState.READY,
            TaskState.LEASED,
            TaskState.DELAYED,
            TaskState.BLOCKED,
            TaskState.DEAD_LETTERED,
            TaskState.SCHEDULED);

    /** The states that end a wait for a task. */
    public static final Set<TaskState> FINISHED =
            Set.of(TaskState.COMPLETED, TaskState.CANCELLED, TaskState.DEAD_LETTERED);

    private TaskStates() {}
}
