package io.fenceq.core.owner;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.fenceq.core.shard.partition.QueuePartition;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that could not use their turn, because they had to wait for admission, an index page or a permit. None of
 * these need last until the next turn, so a busy subscription would give every credit to its other partitions. From a
 * partition's second miss on, it is therefore owed a credit, which is held until that wait ends. A first miss holds none, so
 * the waits of many partitions overlap. See docs/dispatch.md.
 *
 * <p>Invariant: a subscription's held pull is held for one of its missed turns.
 */
final class MissedTurns {
    /** The missed turns of one subscription. */
    static final class SubscriptionTurns {
        /** The partitions that are owed a credit, oldest first. */
        private final Set<QueuePartition> partitions = new LinkedHashSet<>(2);

        /** The partition for which the subscription holds a pull. It is null once that partition's wait has ended. */
        private @Nullable QueuePartition awaitedPartition;

        /** Missed turns alternate with regular ones, so that many of them do not delay the other partitions. */
        boolean isRegularTurn;

        private boolean holdsWholePull;

        boolean isOwed(QueuePartition partition) {
            return !partitions.isEmpty() && partitions.contains(partition);
        }

        /** A pull has ended at a size limit or a poll's deadline, so the next one is held before it has any task. */
        void recordEarlyPullEnd() {
            holdsWholePull = !partitions.isEmpty();
        }
    }

    private final Dispatcher dispatcher;
    private final SetMultimap<QueuePartition, Subscription> subscriptionsByPartition = LinkedHashMultimap.create();

    /** The partitions that have missed a turn, and have been dispatchable without a lease in a regular turn since. */
    private final Set<QueuePartition> delayedPartitions = new HashSet<>();

    /** The rate-limited ones among those whose wait has just ended, possibly without a permit. */
    private final ArrayDeque<QueuePartition> wokenPartitions = new ArrayDeque<>();

    /** The partitions that have not reported ready tasks since their last miss. */
    private final Set<QueuePartition> waitingPartitions = new HashSet<>();

    MissedTurns(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    void addTurn(Subscription subscription, QueuePartition partition) {
        waitingPartitions.add(partition);
        if (delayedPartitions.add(partition) && !partition.readyTasks.needsHeldCredit()) return;
        subscription.missedTurns.partitions.add(partition);
        subscriptionsByPartition.put(partition, subscription);
    }

    /** If {@code partition} misses the turn that it is about to get, it is owed a credit at once. */
    void skipFirstMiss(QueuePartition partition) {
        delayedPartitions.add(partition);
    }

    void endWait(QueuePartition partition) {
        if (waitingPartitions.isEmpty() || !waitingPartitions.remove(partition)) return;
        if (partition.hasRateLimit()) wokenPartitions.add(partition);
        for (Subscription subscription : subscriptionsByPartition.get(partition)) {
            if (partition.equals(subscription.missedTurns.awaitedPartition)) stopAwaiting(subscription);
        }
    }

    /** Forgets the misses of the partitions that got no permit, before their limits become available again. */
    void removeThrottledPartitions() {
        while (!wokenPartitions.isEmpty()) {
            QueuePartition partition = wokenPartitions.remove();
            if (delayedPartitions.contains(partition) && !partition.readyTasks.isDispatchable())
                dispatcher.index.suspendPartition(partition);
        }
    }

    /** {@code partition} has leased a task in a regular turn, or can lease none. */
    void removePartition(QueuePartition partition) {
        if (!delayedPartitions.isEmpty() && delayedPartitions.remove(partition)) endTurn(partition);
    }

    /** {@code partition} is owed no credit until its next miss. */
    void endTurn(QueuePartition partition) {
        endWait(partition);
        for (Subscription subscription : subscriptionsByPartition.removeAll(partition)) {
            subscription.missedTurns.partitions.remove(partition);
            subscription.missedTurns.holdsWholePull = false;
        }
    }

    void removeSubscription(Subscription subscription) {
        for (QueuePartition partition : subscription.missedTurns.partitions)
            subscriptionsByPartition.remove(partition, subscription);
        subscription.missedTurns.partitions.clear();
    }

    /** Call when the slow store groups have changed, because a held pull may exclude those. */
    void reviewHeldPulls() {
        subscriptionsByPartition.values().forEach(this::stopAwaiting);
    }

    /** Returns the pull that {@code subscription} held, if its partition no longer waits. */
    @Nullable
    PendingPull releasePull(Subscription subscription) {
        return subscription.missedTurns.awaitedPartition == null ? subscription.releasePull() : null;
    }

    /** Returns the partition that is owed the next credit of {@code pull}, or null if that is for a regular turn. */
    @Nullable
    QueuePartition findPartition(PendingPull pull) {
        Subscription subscription = pull.subscriber.subscription;
        SubscriptionTurns turns = subscription.missedTurns;
        if (turns.partitions.isEmpty() || turns.isRegularTurn || subscription.hasHeldPull()) return null;
        // The last credits of a pull cover the missed turns, and the regular ones between them.
        if (!pull.hasFewCredits(2 * turns.partitions.size() - 1) && !(turns.holdsWholePull && !pull.hasTasks()))
            return null;
        for (QueuePartition partition : turns.partitions) {
            if (!dispatcher.isSlow(partition) || pull.acceptsMissedSlowTurn()) return partition;
        }
        return null;
    }

    boolean isWaiting(QueuePartition partition) {
        return waitingPartitions.contains(partition);
    }

    void holdPull(PendingPull pull, QueuePartition partition) {
        Subscription subscription = pull.subscriber.subscription;
        checkState(
                isWaiting(partition) && subscriptionsByPartition.containsEntry(partition, subscription),
                "queueId=%s does not wait for a missed turn",
                partition.getQueueId());
        subscription.missedTurns.awaitedPartition = partition;
        subscription.holdPull(pull);
    }

    private void stopAwaiting(Subscription subscription) {
        subscription.missedTurns.awaitedPartition = null;
        dispatcher.markChanged(subscription);
    }
}
