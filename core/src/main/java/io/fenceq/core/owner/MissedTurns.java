package io.fenceq.core.owner;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.fenceq.core.shard.partition.QueuePartition;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that could not use their turn, because they had to wait for admission, an index page or a permit. None of
 * these lasts until the next turn, so a busy subscription would give every credit to its other partitions. It therefore
 * holds one credit for the partition that missed its turn first, until that wait ends. See docs/dispatch.md.
 *
 * <p>Invariant: a subscription's held pull is held for one of its missed turns.
 */
final class MissedTurns {
    /** The missed turns of one subscription. */
    static final class SubscriptionTurns {
        /** In the order of their first miss since their last lease. */
        private final Set<QueuePartition> partitions = new LinkedHashSet<>(2);

        /** The partition for which the subscription holds a pull. It is null once that partition's wait has ended. */
        private @Nullable QueuePartition awaitedPartition;

        /** Missed turns alternate with regular ones, so that many of them do not delay the other partitions. */
        boolean isRegularTurn;

        private boolean holdsWholePull;

        /** A pull has ended at a size limit or a poll's deadline, so the next one is held before it has any task. */
        void recordEarlyPullEnd() {
            holdsWholePull = !partitions.isEmpty();
        }
    }

    private final Dispatcher dispatcher;
    private final SetMultimap<QueuePartition, Subscription> subscriptionsByPartition = LinkedHashMultimap.create();

    /** The partitions that have not reported ready tasks since their last miss. */
    private final Set<QueuePartition> waitingPartitions = new HashSet<>();

    MissedTurns(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    void addTurn(Subscription subscription, QueuePartition partition) {
        subscription.missedTurns.partitions.add(partition);
        subscriptionsByPartition.put(partition, subscription);
        waitingPartitions.add(partition);
    }

    void endWait(QueuePartition partition) {
        if (waitingPartitions.isEmpty() || !waitingPartitions.remove(partition)) return;
        for (Subscription subscription : subscriptionsByPartition.get(partition)) {
            if (partition.equals(subscription.missedTurns.awaitedPartition)) stopAwaiting(subscription);
        }
    }

    /** {@code partition} has leased a task, or can lease none. */
    void removePartition(QueuePartition partition) {
        if (subscriptionsByPartition.isEmpty()) return;
        endWait(partition);
        for (Subscription subscription : subscriptionsByPartition.removeAll(partition)) {
            subscription.missedTurns.partitions.remove(partition);
            subscription.missedTurns.holdsWholePull = false;
        }
    }

    void removeSubscription(Subscription subscription) {
        for (QueuePartition partition : subscription.missedTurns.partitions) {
            subscriptionsByPartition.remove(partition, subscription);
            if (!subscriptionsByPartition.containsKey(partition)) waitingPartitions.remove(partition);
        }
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
        if (!pull.hasOneCredit() && !(turns.holdsWholePull && !pull.hasTasks())) return null;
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
