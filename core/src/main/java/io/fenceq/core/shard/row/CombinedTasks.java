package io.fenceq.core.shard.row;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.core.shard.storage.ShardStorage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of one shard that are stored as one {@code CombinedTask} row instead of four rows. A task qualifies if it is leased
 * in the commit that creates it, and is the only task of its ordering key. Its next change, which is nearly always its
 * completion, or a change of its key, splits it into the ordinary rows. So does the next owner, before it opens the shard. See
 * journal/combined-rows.md.
 *
 * <p>Invariant: a combined task, its body and its ordering key are pinned in memory and unchanged, so no read needs their rows.
 * Whatever reads those four tables without the row cache must ask this class.
 */
public final class CombinedTasks {
    /** A leased task keeps a body up to this size in memory. */
    public static final int MAX_BODY_BYTES = 2_560;

    static final int NO_SLOT = -1;

    /** Bounds a takeover's delay. A saturated shard has leased several pages of tasks, and then needs the cheap rows most. */
    private static final int MAX_PAGE_COUNT = 8;

    private final ShardStorage storage;
    private final List<@Nullable TaskRow> tasksBySlot = new ArrayList<>();
    private final IntArrayList freeSlots = new IntArrayList();
    /** No further task of this commit is combined. */
    private long excludedSequence;

    public CombinedTasks(ShardStorage storage) {
        this.storage = storage;
    }

    /** Call after the last change of the operation that has leased {@code task}. */
    public void combineIfEligible(TaskRow task) {
        KeyRow key = task.leasedKey;
        if (!task.isNewInOpenCommit()
                || task.leaseIndex < 0
                || task.record.bodyId != 0
                || task.record.bodyBytes > MAX_BODY_BYTES
                || (task.hasOrderingKey() && (key == null || !key.isImpliedByCurrentTask()))
                || tasksBySlot.size() - freeSlots.size() >= MAX_PAGE_COUNT * storage.context.options.maxPageRows()
                || excludedSequence == storage.tenure.getOpenSequence()) return;
        checkState(task.combinedSlot == NO_SLOT, "taskId=%s is already combined", task.record.taskId);
        if (freeSlots.isEmpty()) {
            freeSlots.add(tasksBySlot.size());
            tasksBySlot.add(null);
        }
        task.combinedSlot = freeSlots.popInt();
        tasksBySlot.set(task.combinedSlot, task);
        task.combinedTasks = this;
        storage.rows.pin(task);
        if (key == null) return;
        task.combinedKey = key;
        key.combinedTask = task;
        storage.rows.pin(key);
    }

    /** Gives every task that is leased by now its ordinary rows with the next commit. */
    public void splitAll() {
        for (int slot = 0; slot < tasksBySlot.size(); slot++) {
            TaskRow task = tasksBySlot.get(slot);
            if (task != null) split(task);
        }
    }

    /**
     * Returns the lowest ID of the queue's combined tasks, or {@link Long#MAX_VALUE}. Every other task that exists by now has a
     * body row from the next commit on.
     */
    public long findMinTaskId(long queueId) {
        excludedSequence = storage.tenure.getOpenSequence();
        long minTaskId = Long.MAX_VALUE;
        for (TaskRow task : tasksBySlot) {
            if (task != null && task.record.queueId == queueId) minTaskId = Math.min(minTaskId, task.record.taskId);
        }
        return minTaskId;
    }

    /** Reports whether the store has the row of a task or an ordering key, or one that stands for it, without loading it. */
    public void probeRow(ByteString key, Consumer<Boolean> onResult) {
        Row row = storage.rows.findRow(key.byteAt(0), RowDigest.fromRowKey(key));
        Runnable readRow =
                () -> storage.reader.readRow(key.toByteArray(), key.size(), value -> onResult.accept(value != null));
        if ((row instanceof TaskRow task && task.combinedTasks != null)
                || (row instanceof KeyRow keyRow && keyRow.combinedTask != null)) {
            storage.tenure.afterCommit(() -> onResult.accept(true));
        } else if (row != null && row.writeSequence > storage.tenure.getConfirmedSequence()) {
            // That commit may be a split.
            storage.tenure.afterCommit(readRow::run);
        } else {
            readRow.run();
        }
    }

    void split(TaskRow task) {
        checkState(
                task.equals(tasksBySlot.set(task.combinedSlot, null)),
                "taskId=%s has a wrong slot",
                task.record.taskId);
        freeSlots.add(task.combinedSlot);
        task.combinedSlot = NO_SLOT;
        task.combinedTasks = null;
        task.markChanged();
        storage.tenure.requestCommit(task.record.bodyBytes);
        storage.rows.unpin(task);
        KeyRow key = task.combinedKey;
        if (key == null) return;
        task.combinedKey = null;
        key.combinedTask = null;
        key.markChanged();
        storage.rows.unpin(key);
    }
}
