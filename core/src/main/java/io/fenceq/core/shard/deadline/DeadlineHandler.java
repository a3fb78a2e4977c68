package io.fenceq.core.shard.deadline;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.row.TaskRow;
import java.util.Set;

/** The transitions that are due at a task's deadline. If {@code operation} is waiting afterwards, nothing has changed. */
public interface DeadlineHandler {
    void expireLease(Operation operation, TaskRow task);

    void endDelay(Operation operation, TaskRow task);

    /** The caller has required the task's ordering key. */
    void appendScheduledTask(TaskRow task);

    long getGroupId(TaskRow task);

    /** Returns the ordering groups in which a queue has scheduled tasks and awaits the replay after a restore. */
    Set<Long> findGroupsAwaitingReplay();

    /** Requires the rows that change when {@code task} joins its key's order. Returns whether all are in memory. */
    @CanIgnoreReturnValue
    boolean requireAppend(Operation operation, TaskRow task);
}
