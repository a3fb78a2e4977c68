package io.fenceq.core.shard;

import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.ReadResult;
import java.util.List;

/**
 * Up to row format 2, a task awaited its {@code runAt} as a shard time. This moves such tasks of one page of the timer
 * index to {@code WallTimers}, and continues with the next page. An owner starts it unless an earlier one has finished.
 */
final class TimerMigration extends Operation {
    /** Small, because all shards of a broker migrate at once. */
    private static final int MAX_PAGE_ROWS = 32;

    private final Shard shard;
    private final byte[] fromKey;

    TimerMigration(Shard shard, byte[] fromKey) {
        super(shard.operations);
        this.shard = shard;
        this.fromKey = fromKey;
    }

    @Override
    public void run() {
        ReadResult.Rows page = requireScan(fromKey, RowKeys.forTable(RowKeys.TIMER + 1), MAX_PAGE_ROWS);
        if (page == null) return;
        List<TaskRow> tasks =
                requireTasks(page).stream().filter(TimerMigration::awaitsRunAt).toList();
        if (isWaiting() || !requireKeys(tasks)) return;
        for (TaskRow task : tasks) shard.lifecycle.endDelay(this, task);
        byte[] nextKey = RowKeys.getNextPageKey(page);
        if (nextKey != null) {
            shard.operations.execute(new TimerMigration(shard, nextKey));
        } else {
            shard.format.finishTimerMigration();
        }
    }

    /** A task with a history has run, so its delay is that of a retry. */
    private static boolean awaitsRunAt(TaskRow task) {
        return task.getState() == TaskState.DELAYED && task.record.runAt != 0 && task.record.history.isEmpty();
    }
}
