package io.fenceq.core.shard.deadline;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Timers;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.operation.OperationScheduler;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.PagedIndex;
import io.fenceq.core.shard.storage.ShardStorage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A shard's tasks that await a wall-clock time. Unlike shard time, that also passes during an outage and between a
 * backup and its restore.
 */
final class WallTimers {
    private static final int MAX_BATCH_TASKS = 128;

    /** Bounds the time until a forward step of the wall clock is noticed. */
    private static final long MAX_WAIT_MILLIS = 1_000;

    private final ShardStorage storage;
    private final OperationScheduler operations;
    private final DeadlineHandler handler;
    private final Timers.Timer timer;

    /** The ordering groups whose due scheduled tasks were taken from {@link #index} without joining their keys. */
    private final Set<Long> deferredGroupIds = new HashSet<>();

    private PagedIndex index;
    private boolean isBatchRunning;
    private boolean isClosed;

    WallTimers(ShardStorage storage, OperationScheduler operations, DeadlineHandler handler) {
        this.storage = storage;
        this.operations = operations;
        this.handler = handler;
        timer = storage.context.timers.create(this::startDueBatch);
        index = createIndex(storage);
    }

    private static PagedIndex createIndex(ShardStorage storage) {
        return new PagedIndex(
                storage,
                storage.resources.timerBudget,
                pointer -> RowKeys.forPair(RowKeys.WALL_TIMER, pointer.dueMillis(), pointer.taskId()),
                0,
                false);
    }

    void start(boolean isEmpty) {
        if (isEmpty) index.markEmpty();
        startDueBatch();
    }

    void close() {
        isClosed = true;
        timer.cancel();
        index.discard();
    }

    /** Returns whether the task is among the next to become due. */
    boolean addTask(TaskRow task) {
        scheduleCheck(task.getWallDueMillis());
        return index.add(task.getTimerPointer());
    }

    void removeTask(TaskRow task) {
        index.remove(task.getTimerPointer());
    }

    void checkDeferredTasks() {
        if (!deferredGroupIds.isEmpty()) timer.scheduleWithin(0);
    }

    private void scheduleCheck(long wallMillis) {
        long waitMillis = Math.min(MAX_WAIT_MILLIS, wallMillis - storage.context.getWallMillis());
        timer.scheduleWithin(Math.max(0, waitMillis) * MILLISECOND);
    }

    private void startDueBatch() {
        if (isBatchRunning) return;
        if (!deferredGroupIds.isEmpty()) {
            if (handler.findGroupsAwaitingReplay().containsAll(deferredGroupIds)) {
                timer.scheduleWithin(MAX_WAIT_MILLIS * MILLISECOND);
            } else {
                restartIndex();
                return;
            }
        }
        List<IndexEntry> duePointers = new ArrayList<>();
        for (IndexEntry first; duePointers.size() < MAX_BATCH_TASKS && (first = index.peekFirst()) != null; ) {
            if (first.dueMillis() > storage.context.getWallMillis()) {
                scheduleCheck(first.dueMillis());
                break;
            }
            duePointers.add(first);
            index.takeFirst();
        }
        if (index.needsPage()) index.loadPage(() -> timer.scheduleWithin(0));
        if (duePointers.isEmpty()) return;
        isBatchRunning = true;
        operations.execute(new DueBatch(duePointers));
    }

    /** The new index reads its first page after a commit, so that page includes every change of the old one. */
    private void restartIndex() {
        deferredGroupIds.clear();
        index.discard();
        index = createIndex(storage);
        isBatchRunning = true;
        continueAfterCommit();
    }

    private void continueAfterCommit() {
        storage.tenure.afterCommit(() -> {
            isBatchRunning = false;
            if (!isClosed) timer.scheduleWithin(0);
        });
    }

    /** One runs at a time, so scheduled tasks join their keys in the order of the index, whichever read ends first. */
    private final class DueBatch extends Operation {
        private final List<IndexEntry> pointers;

        DueBatch(List<IndexEntry> pointers) {
            super(operations);
            this.pointers = pointers;
        }

        @Override
        public void run() {
            if (!requireMemory(pointers.stream()
                    .mapToLong(pointer -> TaskRow.estimateBytes(pointer))
                    .sum())) return;
            List<TaskRow> tasks = pointers.stream().map(this::requireTask).toList();
            if (isWaiting() || !requireKeys(tasks)) return;
            for (TaskRow task : tasks) {
                if (task.isScheduled()) handler.requireAppend(this, task);
            }
            if (isWaiting()) return;
            Set<Long> replayGroupIds = handler.findGroupsAwaitingReplay();
            for (int i = 0; i < tasks.size(); i++) {
                TaskRow task = tasks.get(i);
                if (!task.hasWallTimer()
                        || task.getWallDueMillis() != pointers.get(i).dueMillis()) continue;
                long groupId = handler.getGroupId(task);
                if (!task.isScheduled()) handler.endDelay(this, task);
                else if (replayGroupIds.contains(groupId)) deferredGroupIds.add(groupId);
                else if (!deferredGroupIds.contains(groupId)) handler.appendScheduledTask(task);
            }
            continueAfterCommit();
        }
    }
}
