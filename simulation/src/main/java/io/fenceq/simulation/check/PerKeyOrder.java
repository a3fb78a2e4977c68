package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;

import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.TaskState;
import java.util.HashMap;
import java.util.Map;

/** G2: a task starts an attempt, or is in any state but WAITING, only if every earlier task of its key is finished. */
final class PerKeyOrder implements Invariant {
    private final CommittedState state;
    private final Map<CommittedTask.KeyId, Integer> shardsByKey = new HashMap<>();

    PerKeyOrder(CommittedState state) {
        this.state = state;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        for (AppliedCommit.TaskChange change : commit.changes()) {
            CommittedTask task = change.task();
            if (task.key == null) continue;
            checkInvariant(
                    shardsByKey.computeIfAbsent(task.key, key -> task.shard.id) == task.shard.id
                            || state.isSplit(task.queue),
                    "the key of %s lives in two shards",
                    task);
            // A task that failed and was redriven in one commit ran at its earlier position.
            boolean hasRun = change.hasNewAttempt() && (change.before().getTaskId() == 0 || !change.hasNewId());
            boolean isActive = task.isUnfinished() && task.record.getState() != TaskState.WAITING;
            if (hasRun || isActive) checkNoPredecessor(task, task.record.getTaskId());
        }
    }

    @Override
    public void checkHandOut(String clientName, LeasedTask handOut, boolean isPush) {
        checkNoPredecessor(state.getHandedOutTask(handOut), handOut.getTaskId());
    }

    private static void checkNoPredecessor(CommittedTask task, long taskId) {
        if (task.key == null) return;
        for (CommittedTask other : task.shard.liveTasks) {
            checkInvariant(
                    !task.key.equals(other.key) || !other.isUnfinished() || other.record.getTaskId() >= taskId,
                    "%s overtook %s",
                    task,
                    other);
        }
    }
}
