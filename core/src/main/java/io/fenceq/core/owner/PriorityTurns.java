package io.fenceq.core.owner;

import static io.fenceq.core.common.Context.MILLISECOND;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.fenceq.core.common.PriorityShare;
import io.fenceq.core.common.Timers;
import io.fenceq.core.owner.TurnOrder.Choice;
import io.fenceq.core.proto.Announcement.Waits;
import io.fenceq.core.proto.Pull;
import io.fenceq.core.shard.partition.QueuePartition;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the partition that gets a subscription's next credit: first the share of the highest priority or that of the lower ones,
 * and within it alternately the longest wait for a turn and the oldest tasks. See docs/dispatch.md.
 *
 * <p>A backlog misses its turn again and again, while it waits briefly for admission or an index page. Lower priorities would take all
 * credits meanwhile, so they wait with it. They do not wait for a permit, which takes a commit and may be refused. See journal/priorities.md.
 */
final class PriorityTurns {
    /** Bounds the time for which one missed turn keeps credits from lower priorities. */
    private static final long MAX_WAIT_NANOS = 20 * MILLISECOND;

    private static final int LEASES_PER_MEAN_WAIT = 8;

    /** The partitions of one selector that have {@code priority}. */
    record Level(Selector selector, int priority) {}

    /** {@code isLower} is set in the share of the lower priorities. */
    record Turn(Level level, QueuePartition partition, Choice choice, boolean isLower) {}

    private static final class Share {
        boolean isAgeTurn;

        // Moving averages over the leases.
        long meanWaitNanos;
        long meanAgeNanos;
    }

    final PriorityShare share = new PriorityShare();

    private final Dispatcher dispatcher;
    private final Subscription subscription;

    /** Has every level of the active selectors. Any other is suspended once it is chosen, and so keeps its position. */
    private final TurnOrder<Level> levels;

    private final Share highestShare = new Share();
    private final Share lowerShare = new Share();
    private final Timers.Timer waitTimer;
    private @Nullable QueuePartition awaitedPartition;
    private int awaitedPriority;

    PriorityTurns(Dispatcher dispatcher, Subscription subscription) {
        this.dispatcher = dispatcher;
        this.subscription = subscription;
        levels = new TurnOrder<>(dispatcher.context::getNanos);
        waitTimer = dispatcher.context.timers.create(() -> {
            awaitedPartition = null;
            dispatcher.markChanged(subscription);
        });
    }

    void addLevel(Selector selector, int priority) {
        levels.add(new Level(selector, priority), priority);
    }

    /** Returns the highest priority of a partition that is dispatchable or awaited. */
    int findMaxPriority() {
        if (awaitedPartition != null && !dispatcher.missedTurns.isWaiting(awaitedPartition)) {
            awaitedPartition = null;
            waitTimer.cancel();
        }
        int priority = levels.getMaxPriority();
        while (priority > 0 && findLevel(Choice.ofPriority(priority)) == null) priority = levels.getMaxPriority();
        return Math.max(priority, awaitedPartition == null ? 0 : awaitedPriority);
    }

    boolean hasLowerPriorities(int maxPriority) {
        return maxPriority > 0 && findLevel(Choice.ofPrioritiesBelow(maxPriority)) != null;
    }

    boolean isPriorityTurn(Pull.Turn turn) {
        return turn == Pull.Turn.UNDECIDED ? share.isPriorityTurn() : turn == Pull.Turn.HIGHEST_PRIORITY;
    }

    /** Returns null if no partition of {@code priorities} is dispatchable. */
    @Nullable
    Turn findTurn(Choice priorities, boolean isLower) {
        Choice choice = priorities.withAge(getShare(isLower).isAgeTurn);
        for (Level level; (level = findLevel(choice)) != null; ) {
            QueuePartition partition = level.selector.findPartition(choice, false);
            if (partition != null) return new Turn(level, partition, choice, isLower);
        }
        return null;
    }

    /** Slow store groups have neither priorities nor ages. {@code selector} has a dispatchable partition in one. */
    Turn findSlowTurn(Selector selector) {
        return new Turn(new Level(selector, 0), requireNonNull(selector.findReadyPartition(true)), Choice.ANY, false);
    }

    /** Returns the turn that {@code partition} has missed. */
    Turn createMissedTurn(QueuePartition partition) {
        Selector selector = dispatcher.index.getSelectors(partition).stream()
                .filter(subscription.selectors::contains)
                .findFirst()
                .orElseThrow();
        int priority = partition.readyTasks.getPriority();
        return new Turn(
                new Level(selector, priority),
                partition,
                Choice.ofPriority(priority),
                priority < levels.getMaxPriority());
    }

    /** {@code turn} has leased a task or is owed a credit, so the other rule has the next one. */
    void alternateRule(Turn turn) {
        getShare(turn.isLower).isAgeTurn = !turn.choice.isByAge();
    }

    /** The partition of {@code turn} has leased a task. */
    void recordLease(Turn turn) {
        Selector selector = turn.level.selector;
        long ageNanos = selector.findAgeNanos(turn.partition);
        long waitNanos = selector.recordTurn(turn.partition, ageNanos);
        if (dispatcher.isSlow(turn.partition)) return;
        levels.recordTurn(turn.level, selector.findMinReadyNanos(turn.choice));
        Share turnShare = getShare(turn.isLower);
        turnShare.meanWaitNanos += (waitNanos - turnShare.meanWaitNanos) / LEASES_PER_MEAN_WAIT;
        turnShare.meanAgeNanos += (ageNanos - turnShare.meanAgeNanos) / LEASES_PER_MEAN_WAIT;
    }

    Waits describeWaits(int maxPriority, boolean isLower) {
        Choice choice = isLower ? Choice.ofPrioritiesBelow(maxPriority) : Choice.ofPriority(maxPriority);
        Level level = levels.findNext(choice);
        if (level == null) return Waits.getDefaultInstance();
        long waitNanos = Math.max(getShare(isLower).meanWaitNanos, level.selector.findMaxWaitNanos(choice));
        return Waits.newBuilder()
                .setTurnWaitMillis(Ints.saturatedCast(waitNanos / MILLISECOND))
                .setTaskAgeMillis((int) (getShare(isLower).meanAgeNanos / MILLISECOND))
                .build();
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

    private Share getShare(boolean isLower) {
        return isLower ? lowerShare : highestShare;
    }

    /** Returns the next level that has a dispatchable partition. */
    private @Nullable Level findLevel(Choice choice) {
        for (Level level; (level = levels.findNext(choice)) != null; levels.suspend(level)) {
            if (subscription.activeSelectors.contains(level.selector)
                    && level.selector.findPartition(Choice.ofPriority(level.priority), false) != null) return level;
        }
        return null;
    }
}
