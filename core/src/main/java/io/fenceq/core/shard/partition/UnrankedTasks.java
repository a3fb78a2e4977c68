package io.fenceq.core.shard.partition;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.PagedIndex;
import java.util.List;

/**
 * The turns of the ready tasks without a rank, beside ranked ones. They were ready before the first fairness key arrived, and are
 * the first tasks of the empty key, so each of the next rounds belongs to one of them. Their only index has all ready tasks. Once
 * that gives their turn to a ranked task, a scan finds the next page of them, and ranks those.
 */
final class UnrankedTasks {
    private static final IndexEntry START = IndexEntry.createPosition(0, 0);

    private final QueuePartition partition;
    private final ReadyIndex allTasks;
    private final FairTasks fairTasks;

    /** The last round in which one of these tasks has had a turn, or has been ranked. */
    private long lastRound;

    /** No unranked task is before it. */
    private IndexEntry scanPosition = START;

    private boolean isScanning;

    UnrankedTasks(QueuePartition partition, ReadyIndex allTasks, FairTasks fairTasks) {
        this.partition = partition;
        this.allTasks = allTasks;
        this.fairTasks = fairTasks;
    }

    /** Returns the round that belongs to the last of {@code taskCount} unranked tasks. */
    long getLastRound(long taskCount) {
        return Math.max(lastRound, fairTasks.getCurrentRound()) + taskCount;
    }

    /** Returns whether the next turn is theirs, while the fair index has tasks too. */
    boolean hasTurn() {
        return !isScanning && getNextRound() < Math.max(fairTasks.getCurrentRound() + 1, getFirstRankedRound());
    }

    void recordTurn() {
        lastRound = getNextRound();
        fairTasks.advanceRound(lastRound);
    }

    /** The tasks that were ranked after {@code round} have left. */
    void lowerLastRound(long round) {
        lastRound = Math.min(lastRound, round);
    }

    void recordNewTask() {
        scanPosition = START;
    }

    void rankNextPage() {
        if (isScanning || !allTasks.canScan()) return;
        isScanning = true;
        scanPosition =
                requireNonNull(Comparators.max(scanPosition, allTasks.findMinPosition(), IndexEntry::comparePositions));
        IndexEntry position = scanPosition;
        allTasks.scanPage(
                position,
                pointer -> true,
                /* includesKeys= */ false,
                (tasks, nextPosition) -> {
                    isScanning = false;
                    boolean isLastPage = nextPosition.equals(PagedIndex.END);
                    if (scanPosition.equals(position)) scanPosition = isLastPage ? START : nextPosition;
                    List<TaskRow> unranked = tasks.stream()
                            .filter(task -> task.record.getRank() == 0)
                            .toList();
                    unranked.forEach(this::rankTask);
                    if (unranked.isEmpty() && !isLastPage && partition.readyTasks.countUnrankedTasks() > 0)
                        rankNextPage();
                });
    }

    private void rankTask(TaskRow task) {
        lastRound = getLastRound(1);
        task.markChanged();
        fairTasks.rankTask(task, lastRound);
        partition.readyTasks.replacePointers(task);
    }

    private long getNextRound() {
        return Math.max(lastRound + 1, fairTasks.getCurrentRound());
    }

    private long getFirstRankedRound() {
        return fairTasks.index.getEntries().getMinPosition().dueMillis();
    }
}
