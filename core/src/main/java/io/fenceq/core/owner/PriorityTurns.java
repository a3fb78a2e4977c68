package io.fenceq.core.owner;

import static io.fenceq.core.common.Context.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.PriorityLevels;
import io.fenceq.core.common.PriorityShare;
import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.Pull;
import io.fenceq.core.shard.partition.QueuePartition;
import org.jspecify.annotations.Nullable;

/**
 * The turns that one subscription gives to its highest priority, ahead of its regular round-robin. A backlog misses its turn
 * again and again, while it waits briefly for admission or an index page. Lower priorities would take all credits
 * meanwhile, so they wait with it. They do not wait for a permit, which takes a commit and may be refused. See journal/priorities.md.
 */
final class PriorityTurns {
    /** Bounds the time for which one missed turn keeps credits from lower priorities. */
    private static final long MAX_WAIT_NANOS = 20 * MILLISECOND;

    /** Bounds the work for one turn. The next turn continues the search. */
    private static final int MAX_SKIPPED_PARTITIONS = 64;

    final PriorityShare share = new PriorityShare();

    private final Dispatcher dispatcher;
    private final Subscription subscription;

    /** The active selectors. Their priorities may have fallen since. */
    private final PriorityLevels<Selector> selectors = new PriorityLevels<>();

    private final Timers.Timer waitTimer;
    private @Nullable QueuePartition awaitedPartition;
    private int awaitedPriority;

    PriorityTurns(Dispatcher dispatcher, Subscription subscription) {
        this.dispatcher = dispatcher;
        this.subscription = subscription;
        waitTimer = dispatcher.context.timers.create(() -> {
            awaitedPartition = null;
            dispatcher.markChanged(subscription);
        });
    }

    void setPriority(Selector selector, int priority) {
        selectors.setPriority(selector, priority);
    }

    /** Returns the highest priority of a partition that is dispatchable or awaited. */
    int findMaxPriority() {
        if (awaitedPartition != null && !dispatcher.missedTurns.isWaiting(awaitedPartition)) {
            awaitedPartition = null;
            waitTimer.cancel();
        }
        for (Selector selector; (selector = selectors.getFirst()) != null; ) {
            int priority = selector.findMaxPriority();
            if (priority == selectors.getMaxPriority()) break;
            selectors.setPriority(selector, priority);
        }
        return Math.max(selectors.getMaxPriority(), awaitedPartition == null ? 0 : awaitedPriority);
    }

    /** {@code nextSelector} has the next regular turn, and {@code maxPriority} is from {@link #findMaxPriority}. */
    boolean hasLowerPriorities(Selector nextSelector, int maxPriority) {
        return maxPriority > 0
                && (isOutranked(nextSelector, maxPriority) || subscription.hasLowerPriorities(maxPriority));
    }

    boolean isPriorityTurn(Pull.Turn turn) {
        return turn == Pull.Turn.UNDECIDED ? share.isPriorityTurn() : turn == Pull.Turn.HIGHEST_PRIORITY;
    }

    /** Advances the regular round-robin to a partition below {@code maxPriority}, and returns its selector or null. */
    @Nullable
    Selector skipHighestPriority(int maxPriority) {
        for (int count = 0; count < MAX_SKIPPED_PARTITIONS; count++) {
            Selector selector = subscription.findReadySelector(false);
            if (selector == null || isOutranked(selector, maxPriority)) return selector;
            if (selector.hasPartitionBelow(maxPriority)) selector.rotatePartitions(false);
            else subscription.rotateSelector(selector);
        }
        return null;
    }

    private static boolean isOutranked(Selector selector, int maxPriority) {
        return requireNonNull(selector.findReadyPartition(false)).readyTasks.getPriority() < maxPriority;
    }

    /** Returns the next partition of {@code priority}, from {@link #findMaxPriority}, or null if that is only awaited. */
    @Nullable
    QueuePartition rotatePartitions(int priority) {
        return selectors.getMaxPriority() == priority
                ? selectors.rotateFirst().priorityPartitions.rotateFirst()
                : null;
    }

    void recordMissedTurn(QueuePartition partition) {
        int priority = partition.readyTasks.getPriority();
        if (priority == 0
                || partition.readyTasks.hasRequestedPermit()
                || dispatcher.isSlow(partition)
                || (awaitedPartition != null && priority <= awaitedPriority)) return;
        awaitedPartition = partition;
        awaitedPriority = priority;
        waitTimer.scheduleWithin(MAX_WAIT_NANOS);
        // The end of the wait then marks the subscription as changed.
        subscription.awaitPages(false);
    }
}
