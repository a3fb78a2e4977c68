package io.fenceq.core.shard.request;

import io.fenceq.core.format.MutableTaskRecord;
import io.fenceq.core.proto.TaskSelection;

/** Decides whether a task belongs to a repair by filter. */
final class TaskSelections {
    private TaskSelections() {}

    static boolean includesTask(TaskSelection selection, MutableTaskRecord task) {
        long snapshotId = selection.getSnapshotId();
        if (task.queueId != selection.getQueueId() || task.getEntryId() > snapshotId) return false;
        return !selection.hasState()
                || (task.state == selection.getState() && task.taskId < snapshotId && task.stateChangeId <= snapshotId);
    }
}
